//! Whether a new backup may replace an earlier one. It is judged key by key, however the keys are divided now.
//!
//! A missing key is known to have been deleted only if it has been in safe hands ever since. Any other must be in the
//! new file as it was, unless it has a deadline, and so was meant to go.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{bail, ensure};
use viewsync::{Epoch, Name};
use viewsync_engine::Piece;

use crate::coverage::Entries;
use crate::file::{Copies, Header, Held};
use crate::layout::{are_within, contains, overlap};

/// How far this machine's clock may be ahead of a server's.
const CLOCKS_DIFFER_MS: u64 = 3_600_000;

type Groups = BTreeMap<Name, Held>;

/// `epochs` are those in which the new copies were taken. The `new` pieces may have begun, empty, since the earlier file.
pub fn check_no_key_is_lost(
    (earlier, (header, before)): (&Path, &(Header, Groups)),
    (draft, now): (&Path, &Groups),
    epochs: &BTreeMap<&Name, Epoch>,
    new: &[Piece],
) -> anyhow::Result<()> {
    let history = History { taken_at_ms: header.taken_at_ms, before, now, epochs, new };
    let (mut files, all) = (None, Vec::from_iter(now.values().flat_map(|it| &it.pieces).cloned()));
    for (giver, old) in before {
        let holders = now.iter().filter(|(_, new)| overlap(&old.pieces, &new.pieces));
        let doubts =
            Vec::from_iter(holders.filter_map(|(it, _)| Some((it, history.doubt(giver, it)?))));
        let may_be_homeless = !are_within(&old.pieces, all.iter());
        if doubts.is_empty() && !may_be_homeless {
            continue;
        }
        let (draft, file) = match &mut files {
            Some(files) => files,
            none => none.insert((Copies::open(draft)?, Copies::open(earlier)?)),
        };
        let remedy = "restore from it, move it away, or give another name";
        for (holder, doubt) in doubts {
            let (entries, pieces) = (Entries::in_file(draft, holder)?, &now[holder].pieces);
            let missed = entries.keys_missed(file, giver, pieces, u64::MAX)?;
            ensure!(
                missed == 0,
                "{doubt}, and {missed} keys of that file are missing or changed: {remedy}"
            );
        }
        if may_be_homeless {
            let is_homeless = |key: &[u8]| !contains(&all, key);
            let missed @ 1.. =
                Entries::default().count_missed(file, giver, is_homeless, u64::MAX)?
            else {
                continue;
            };
            bail!(
                "it has {missed} keys of {giver} that no group of the new backup holds: {remedy}"
            );
        }
    }
    Ok(())
}

/// What two backups show of the time between them.
struct History<'a> {
    taken_at_ms: u64,
    before: &'a Groups,
    now: &'a Groups,
    epochs: &'a BTreeMap<&'a Name, Epoch>,
    new: &'a [Piece],
}

impl History<'_> {
    /// Why keys that the `giver` had then may not have reached their present `holder`.
    fn doubt(&self, giver: &Name, holder: &Name) -> Option<String> {
        if let Some(lost) = [holder, giver].into_iter().find(|it| self.may_have_lost(it)) {
            let inherited = self.now[lost].lineage.and_then(|it| it.inherited_loss);
            let givers = inherited.map_or("", |_| ", or a group that gave it keys,");
            return Some(format!("{lost}{givers} may have lost data since"));
        }
        let is_new = |it: &Piece| {
            let it = std::slice::from_ref(it);
            overlap(it, &self.before[giver].pieces) && overlap(it, &self.now[holder].pieces)
        };
        if self.new.iter().any(is_new) {
            return Some(format!("{holder} has been given keys of a group that was created since"));
        }
        // Only a move carries keys, and it tells their holder of any loss. But a giver that has gone
        // may have been removed with its keys, and another of its name merged away.
        let new = &self.now[holder];
        let may_have_moved = new.share.is_none()
            && self.now.contains_key(giver)
            && !self.before[giver].pieces.iter().any(|it| {
                overlap(std::slice::from_ref(it), &new.pieces) && self.has_begun_again(it, new)
            });
        (giver != holder && !may_have_moved)
            .then(|| format!("nothing shows that {holder} was given the keys of {giver}"))
    }

    /// Whether the holder's keys in this earlier piece come from a group that began, empty, since.
    fn has_begun_again(&self, piece: &Piece, holder: &Held) -> bool {
        let is_new = |name: &Name| **name == *piece.origin && !self.before.contains_key(name);
        self.now.keys().any(is_new)
            || holder.pieces.iter().any(|it| it.overlaps(piece) && it.origin != piece.origin)
    }

    fn may_have_lost(&self, name: &Name) -> bool {
        let Some(now) = self.now.get(name) else { return false };
        match (self.before.get(name).map(|it| it.lineage), now.lineage) {
            (None, lineage) => {
                lineage.is_none_or(|it| it.last_loss.0.is_some() || it.inherited_loss.is_some())
            }
            (Some(Some(before)), Some(now)) => before != now,
            // A file of release 0.2.0 does not say. An epoch's round is no lower than the time at which it began.
            _ => {
                now.keys == 0
                    || self.taken_at_ms < self.epochs[name].round.saturating_add(CLOCKS_DIFFER_MS)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use viewsync::Format;
    use viewsync_replica::Share;

    use super::*;
    use crate::file::Lineage;
    use crate::source::LastLoss;

    /// Each has a name, an identity, and whether it is movable. None has had a loss, and all have the keys that were first `first`'s.
    fn groups(all: &[(&str, u64, bool)]) -> Groups {
        let held = |&(name, identity, is_movable): &(&str, u64, bool)| {
            let identity = serde_json::from_value(identity.into()).unwrap();
            let lineage =
                Some(Lineage { identity, last_loss: LastLoss(None), inherited_loss: None });
            let share = (!is_movable).then(Share::default);
            let held = Held {
                share,
                pieces: Vec::from_iter(Share::default().first_piece("first")),
                keys: 1,
                was_halted: false,
                lineage,
                format: Format::V8,
            };
            (name.parse().unwrap(), held)
        };
        all.iter().map(held).collect()
    }

    #[test]
    fn keys_are_trusted_to_another_group_only_if_a_move_can_have_taken_them_there() {
        let before = groups(&[("gala", 1, true), ("other", 2, false)]);
        for (now, is_trusted) in [
            (groups(&[("hall", 3, true), ("gala", 1, true)]), true),
            (groups(&[("hall", 3, true), ("other", 2, false)]), false),
            (groups(&[("hall", 3, false), ("gala", 1, true)]), false),
            (groups(&[("hall", 3, true), ("gala", 4, true)]), false),
            (groups(&[("hall", 3, true), ("gala", 1, true), ("first", 4, true)]), false),
        ] {
            let history = History {
                taken_at_ms: 0,
                before: &before,
                now: &now,
                epochs: &BTreeMap::new(),
                new: &[],
            };
            let doubt = history.doubt(&"gala".parse().unwrap(), &"hall".parse().unwrap());
            assert_eq!(doubt.is_none(), is_trusted, "{now:?}");
        }
    }
}
