//! What a server keeps of the fleet files that it has had: every group's rosters, and the whole description
//! of those that hold data which no other may.
//!
//! An order must account for every silent server. A file that is put back may lack some, and this makes sure
//! that they are not forgotten with it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use viewsync_proto::{AreRivals, Configuration, Name};

use super::kept::{Kept, lock};
use super::past_rosters::PastRosters;
use crate::config::Fleet;
use crate::data_dir::DataDir;
use crate::error::Error;

const ROSTERS_FILE: &str = "known-rosters.json";

/// Each `app` table that a group has had, with every server that was ever on its roster under that table.
/// Files are put back one edit at a time, so the last description need not be the one that it runs with.
type Groups = BTreeMap<Name, Vec<Configuration>>;

pub(super) struct PastFiles {
    are_rivals: AreRivals,
    known: Arc<Kept<Groups>>,
    pub rosters: Arc<Kept<BTreeMap<Name, PastRosters>>>,
    summary: Mutex<Summary>,
}

/// What the present file makes of the groups that are their own rivals.
#[derive(Default)]
pub(super) struct Summary {
    /// It tells whether two servers' present files have the same `app` tables for them.
    pub apps_digest: u32,
    /// The earlier descriptions that have a server which the present file lacks.
    pub on_deleted_servers: Vec<Configuration>,
    /// It tells whether two servers have the same such descriptions.
    pub past_digest: u32,
}

impl PastFiles {
    pub fn open(dir: Option<&DataDir>, are_rivals: AreRivals) -> Result<PastFiles, Error> {
        let known = Kept::open(dir, "known-groups.json")?;
        let rosters = Kept::open(dir, ROSTERS_FILE)?;
        Ok(PastFiles { are_rivals, known, rosters, summary: Mutex::default() })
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
        let has_other_servers =
            |it: &&Configuration| it.roster.iter().any(|server| fleet.server(server).is_none());
        let past: Vec<_> = known.values().flatten().filter(has_other_servers).cloned().collect();
        let json = serde_json::to_vec(&past).expect("a configuration has no maps");
        *self.summary() = Summary {
            apps_digest: hash.finalize(),
            past_digest: if past.is_empty() { 0 } else { crc32fast::hash(&json).max(1) },
            on_deleted_servers: past,
        };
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

    pub fn summary(&self) -> MutexGuard<'_, Summary> {
        lock(&self.summary)
    }

    pub fn problem(&self) -> Option<String> {
        self.known.problem().or_else(|| self.rosters.problem())
    }
}

/// Returns whether that has told anything new.
fn merge(known: &mut Vec<Configuration>, new: &Configuration) -> bool {
    match known.iter_mut().find(|it| it.app == new.app) {
        // What was read from the disk has a copy of each name to itself.
        Some(same) if same == new => {
            *same = new.clone();
            return false;
        }
        Some(same) if new.roster.iter().all(|server| same.lists(server)) => return false,
        Some(same) => *same = new.with_roster(same.roster.iter().chain(&new.roster).cloned()),
        None => {
            known.reserve_exact(1);
            known.push(new.clone());
        }
    }
    true
}
