//! The proof that a durable group has lost nothing, when too few are left in their places for a flush.
//!
//! Whatever such a group has committed or decided is on two disks. So if every server that it may have run
//! on answers, and at most one of them has no state, then one of those two disks is here.

use std::collections::BTreeSet;

use super::answers::Answers;
use crate::name::Name;
use crate::note::Note;
use crate::view::{Epoch, View};
use crate::wire::{Reach, Replays, Standing};

impl<'a> Answers<'a> {
    /// The servers that could found an epoch on that proof. There are none if it does not hold.
    pub(super) fn founders_by_two_disks(&self, note: &Note) -> Vec<&'a Standing> {
        let reaches = self.iter().filter_map(|it| Some((it, reach_of(it, note)?)));
        let Some(last) = reaches.clone().map(|(_, it)| &*it.view).max_by_key(|it| it.id) else {
            return Vec::new();
        };
        let in_last = reaches.filter(|(_, it)| it.view.id == last.id);
        let is_proved = self.is_all_on_these_disks(last, note)
            && !self.may_lack_a_write(last, note)
            && self.hold_every_replay(last, note);
        let able = in_last.filter(|(_, it)| is_proved && it.is_reached && self.can_fetch_all(it));
        able.map(|(standing, _)| standing).collect()
    }

    fn is_all_on_these_disks(&self, last: &View, note: &Note) -> bool {
        let Some(keepers) = self.keepers(last, note) else { return false };
        let answers = keepers.iter().filter_map(|it| self.of(it));
        // A note of anything later shows that more disks have forgotten than is allowed for.
        let is_latest = match note.as_of.epoch == last.id.epoch {
            true => note.as_of <= last.id.next(),
            false => {
                note.as_of.number <= 2
                    && (note.configuration.roster.len() >= keepers.len().min(2)
                        || self.never_ran_alone(note.as_of.epoch, note))
                    && self.has_a_log_that_confirmed(note)
            }
        };
        let may_hide_more =
            |it: &Standing| reach_of(it, note).is_none() && it.state_as_of() > Some(last.id);
        // Epochs of two identities cannot be compared, so that one may be the later.
        let is_of_another =
            |it: &Standing| it.note.legible().is_some_and(|it| it.identity != note.identity);
        let is_known_to_be_earlier = |it: &Standing| {
            let logs = self.iter().filter(|it| reach_of(it, note).is_some());
            let mut earlier = logs.flat_map(Standing::earlier_epochs);
            !keepers.contains(&it.server)
                && (it.note.legible().is_some_and(|its| earlier.any(|it| *it == its.as_of.epoch))
                    || it.has_a_file_from_before(last))
        };
        is_latest
            && self.iter().all(|it| !is_of_another(it) || is_known_to_be_earlier(it))
            && last.configuration.durable
            && note.configuration.durable
            && (last.commits_on_two_disks() || keepers.len() == 1)
            && answers.clone().count() == keepers.len()
            && answers.filter(|it| reach_of(it, note).is_none()).count()
                <= usize::from(keepers.len() > 1)
            && self.iter().all(|it| it.split.is_none() && !may_hide_more(it))
    }

    /// Whether a write that one disk can no longer read may have had its other copy on a disk with no state.
    fn may_lack_a_write(&self, last: &View, note: &Note) -> bool {
        let keepers = self.keepers(last, note).unwrap_or_default();
        let reaches = keepers.iter().map(|it| reach_of(self.of(it)?, note));
        reaches.clone().any(|it| it.is_none())
            && reaches.flatten().any(|it| it.is_torn == Some(true))
    }

    /// An earlier founder's application may have read sends in doubt that only one disk had.
    fn hold_every_replay(&self, last: &View, note: &Note) -> bool {
        let held = Replays::of(last.id, self.iter().filter_map(|it| reach_of(it, note)));
        let attempts = self.iter().flat_map(|it| it.backings.after(last.id.epoch));
        attempts.flat_map(|it| &it.replays).all(|it| held.include(it))
    }

    /// Otherwise the note's epoch began without these states, or they are old copies.
    fn has_a_log_that_confirmed(&self, note: &Note) -> bool {
        self.iter().any(|it| reach_of(it, note).is_some() && it.backings.reach(note.as_of.epoch))
    }

    /// For an epoch that no state here is from. Its only server would have written a checkpoint before it committed.
    fn never_ran_alone(&self, epoch: Epoch, note: &Note) -> bool {
        let mut logs = self.iter().filter(|it| reach_of(it, note).is_some());
        logs.any(|it| it.backings.has_sole_keeper(epoch, &it.server))
    }

    /// The rosters of that view and of all that may have followed it, unless one of those needed no two disks.
    fn keepers<'b>(&'b self, last: &'b View, note: &'b Note) -> Option<BTreeSet<&'b Name>> {
        let mut keepers = BTreeSet::from_iter(&last.configuration.roster);
        keepers.extend(&note.configuration.roster);
        for answer in self.iter() {
            keepers.extend(&answer.place.newcomers);
            for backed in answer.backings.after(last.id.epoch) {
                if backed.keepers.is_some() || !self.never_ran_alone(backed.epoch, note) {
                    keepers.extend(backed.keepers.as_ref()?);
                }
            }
        }
        Some(keepers)
    }
}

fn reach_of<'a>(it: &'a Standing, note: &Note) -> Option<&'a Reach> {
    it.reach.as_ref().filter(|reach| reach.view.identity == note.identity)
}
