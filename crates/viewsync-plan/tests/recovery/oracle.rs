//! Judges a run by what groups answer. Each key is a counter, so a sale that is lost shows at the next.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;

use viewsync::Name;
use viewsync::directory::Generation;
use viewsync_plan::settings;
use viewsync_replica::{OnLoss, Piece, Report, Share};

use crate::group::Group;

pub const PREFIXES: [&str; 4] = ["a:", "b:", "c:", "c:vip:"];

/// For each prefix, one in each half of the slots.
pub fn keys() -> impl Iterator<Item = String> {
    PREFIXES.into_iter().flat_map(|prefix| ["{b}", "{a}"].map(|tag| format!("{prefix}{tag}")))
}

#[derive(Default)]
pub struct Oracle {
    /// The keys whose sales must not be lost, with how many there have been.
    sold: BTreeMap<String, u64>,
    /// The keys that each group had at the last look, if it was open.
    open: BTreeMap<Name, BTreeSet<String>>,
    /// The generations in which each group's removal has been asked for.
    condemned: BTreeSet<(Name, Generation)>,
    /// Whether a record in doubt has been adopted since.
    pub doubted: BTreeSet<Generation>,
    pub story: Vec<String>,
    pub sales: u64,
}

fn keys_in<'a>(pieces: impl Iterator<Item = &'a Piece> + Clone) -> BTreeSet<String> {
    keys().filter(|key| pieces.clone().any(|it| it.contains(key.as_bytes()))).collect()
}

fn halts(group: &Group) -> bool {
    settings::agreed(&group.view.configuration).unwrap().on_loss == OnLoss::Halt
}

impl Oracle {
    pub fn note(&mut self, event: Arguments) {
        self.story.push(event.to_string());
    }

    /// `create` is the operator's word that no sale of its keys counts.
    pub fn created(&mut self, group: &Name, share: &Share) {
        self.note(format_args!("{group} starts with {share:?}"));
        keys_in(share.first_piece(group).iter()).iter().for_each(|it| _ = self.sold.remove(it));
    }

    pub fn condemn(&mut self, group: &Name, generation: Generation) {
        self.note(format_args!("{group} is removed in {generation}"));
        self.condemned.insert((group.clone(), generation));
    }

    /// A removal outlasts an adoption only if that is not in doubt.
    pub fn deleted(&mut self, group: &Name, generation: Generation) {
        let since = self.doubted.get(&generation).copied().unwrap_or_default();
        let is_asked = self
            .condemned
            .range((group.clone(), since)..=(group.clone(), generation))
            .next()
            .is_some();
        assert!(
            is_asked,
            "{group} is deleted by a tombstone that {generation} should have dropped"
        );
        self.lost(group);
    }

    pub fn lost(&mut self, group: &Name) {
        self.note(format_args!("{group} loses data"));
        self.open.remove(group);
    }

    /// Puts back every sale of its keys. `RESUME` accepts the group's `on_loss` for them.
    pub fn refill(&mut self, name: &Name, group: &mut Group) {
        if group.resume() {
            self.note(format_args!("{name} is resumed"));
            for key in keys_in(group.replica.report().served()) {
                let count = self.sold.get(&key).copied().unwrap_or(0);
                group.command(&["SET", &key, &count.to_string()]);
                self.sold.retain(|it, _| *it != key || halts(group));
            }
        }
    }

    /// Tries to buy every key at every group that has it. Returns who sold each.
    pub fn buy<'a>(
        &mut self,
        groups: impl Iterator<Item = (&'a Name, &'a mut Group)>,
    ) -> BTreeMap<String, Name> {
        let (mut sellers, mut sure) = (BTreeMap::new(), BTreeMap::new());
        for (name, group) in groups {
            let report = group.replica.report();
            self.check_healthy(name, &report);
            for key in keys_in(report.served()) {
                if report.awaits_pieces.is_none() && (report.is_movable || !report.is_halted) {
                    let other = sure.insert(key.clone(), name);
                    assert!(other.is_none(), "{name} and {other:?} are both sure of {key}");
                }
                let Some(Ok(count)) =
                    group.command(&["INCR", &key]).strip_prefix(':').map(str::parse)
                else {
                    continue;
                };
                let before = self.sold.remove(&key);
                assert!(
                    before.is_none_or(|it| it + 1 == count),
                    "{name} sells {key} as number {count}, after {before:?}"
                );
                self.sold.extend((halts(group) || before.is_some()).then(|| (key.clone(), count)));
                let other = sellers.insert(key.clone(), name.clone());
                assert!(other.is_none(), "{name} and {other:?} both sell {key}");
                self.sales += 1;
            }
        }
        sellers
    }

    /// A group that has lost nothing halts only if it is given pieces, and then keeps its own.
    fn check_healthy(&mut self, name: &Name, report: &Report) {
        let held = keys_in(report.served());
        if !report.is_halted && report.awaits_pieces.is_none() {
            self.open.insert(name.clone(), held);
        } else if let Some(had) = self.open.remove(name) {
            assert!(
                had.is_subset(&held) && had != held,
                "{name} had {had:?}, and is halted with {held:?}"
            );
        }
    }
}
