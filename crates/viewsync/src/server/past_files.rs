//! What a server keeps of the fleet files that it has had: every group's rosters, and the whole description
//! of those that hold data which no other may.
//!
//! An order hears of a silent group from the files of the servers that answer. A file can be put back, and
//! this makes sure that the group is not forgotten with it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};

use viewsync_proto::{Configuration, Name};

use super::kept::{Kept, lock};
use super::past_rosters::PastRosters;
use super::roll_call::AreRivals;
use crate::config::Fleet;

/// Each `app` table that a group has had, with every server that was ever on its roster under that table.
/// Files are put back one edit at a time, so the last description need not be the one that it runs with.
type Groups = BTreeMap<Name, Vec<Configuration>>;

pub(super) struct PastFiles {
    are_rivals: AreRivals,
    known: Arc<Kept<Groups>>,
    pub rosters: Arc<Kept<BTreeMap<Name, PastRosters>>>,
    /// What the present file makes of them: [`PastFiles::dropped`] and [`PastFiles::digest`].
    summary: Mutex<(Groups, u32)>,
}

impl PastFiles {
    pub fn open(dir: Option<&Path>, are_rivals: AreRivals) -> PastFiles {
        let known = Kept::open(dir, "known-groups.json");
        let rosters = Kept::open(dir, "known-rosters.json");
        PastFiles { are_rivals, known, rosters, summary: Mutex::default() }
    }

    pub fn add(&self, fleet: &Fleet) {
        self.add_rosters(fleet);
        let names = fleet.groups().iter().map(|spec| &spec.name);
        let groups = names.filter_map(|name| Some((name.clone(), fleet.configuration(name)?)));
        // A group that could run beside a copy of itself has nothing that others must keep off.
        let present: BTreeMap<_, _> = groups.filter(|(_, it)| (self.are_rivals)(it, it)).collect();
        let (mut known, mut hash, mut has_news) =
            (self.known.list(), crc32fast::Hasher::new(), false);
        for (name, it) in &present {
            has_news |= merge(known.entry(name.clone()).or_default(), it);
            hash.update(&it.app);
        }
        *lock(&self.summary) = (self.lacking_in(fleet, &present, known.clone()), hash.finalize());
        if has_news {
            self.known.save_soon();
        }
    }

    fn add_rosters(&self, fleet: &Fleet) {
        let (mut all, mut has_news) = (self.rosters.list(), false);
        for spec in fleet.groups() {
            // In the order that a note has it in.
            let roster = Configuration::new(spec.roster.iter().cloned()).roster;
            has_news |= all.entry(spec.name.clone()).or_default().add(&roster);
        }
        if has_news {
            self.rosters.save_soon();
        }
    }

    fn lacking_in(
        &self,
        fleet: &Fleet,
        present: &BTreeMap<Name, Configuration>,
        mut known: Groups,
    ) -> Groups {
        let has_other_servers =
            |it: &Configuration| it.roster.iter().any(|server| fleet.server(server).is_none());
        for (name, now) in present {
            let has_other_data =
                |it: &Configuration| it.app != now.app && !(self.are_rivals)(it, now);
            known
                .entry(name.clone())
                .or_default()
                .retain(|it| has_other_data(it) || has_other_servers(it));
        }
        known.retain(|_, descriptions| !descriptions.is_empty());
        known
    }

    /// The groups that an earlier file had, and that the present one lacks, gives other data to, or
    /// lacks some servers of.
    pub fn dropped(&self) -> Groups {
        lock(&self.summary).0.clone()
    }

    /// A number that tells whether two servers' present files have the same `app` tables for such groups.
    pub fn digest(&self) -> u32 {
        lock(&self.summary).1
    }

    pub fn problem(&self) -> Option<String> {
        self.known.problem().or_else(|| self.rosters.problem())
    }

    pub fn is_unread(&self) -> bool {
        self.known.is_unread() || self.rosters.is_unread()
    }
}

/// Returns whether that has told anything new.
fn merge(known: &mut Vec<Configuration>, new: &Configuration) -> bool {
    match known.iter_mut().find(|it| it.app == new.app) {
        Some(same) if new.roster.iter().all(|server| same.lists(server)) => return false,
        Some(same) => *same = new.with_roster(same.roster.iter().chain(&new.roster).cloned()),
        None => known.push(new.clone()),
    }
    true
}
