//! How far the fleet has followed its record, for `status` and for the commands that wait.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use viewsync_proto::{Name, Time};

use super::Controller;
use crate::description::Key;
use crate::directory::Directory;
use crate::life::Stage;
use crate::record::Record;
use crate::version::{Version, is_directory_group};

/// What the latest reports add up to. It lists only exceptions, so it is small in a fleet that is well.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Summary {
    /// What keeps the directory from editing.
    #[n(0)]
    pub trouble: Option<String>,
    /// The count of the newest version that a majority of the voters has synced.
    #[n(1)]
    pub published: Option<u64>,
    /// See [`Controller::can_publish`].
    #[n(2)]
    pub can_publish: bool,
    /// The servers that are neither reporting nor parked.
    #[n(3)]
    pub silent: Vec<Name>,
    /// The servers that run an earlier version, with its count. It is 0 for any that a new controller has yet to hear.
    #[n(4)]
    pub behind: BTreeMap<Name, u64>,
    /// For each server, the items that it has not put into effect, and why.
    #[n(5)]
    pub waiting: BTreeMap<Name, BTreeMap<Key, String>>,
    /// The groups that no server reports running.
    #[n(6)]
    pub stopped: Vec<Name>,
    /// The running groups whose roster or settings are not yet the record's.
    #[n(7)]
    pub moving: BTreeSet<Name>,
    /// The groups that can no longer be started, each with a server whose process has ended since their creation.
    #[n(8)]
    pub failed: BTreeMap<Name, Name>,
    /// Why no absent server is being replaced.
    #[n(9)]
    pub brake: Option<String>,
    /// The groups with `replicas` that need another server, while none can take them.
    #[n(10)]
    pub unplaced: BTreeSet<Name>,
    /// While the record is in doubt: the servers and groups that the roll call waits for, each with what to do.
    #[n(11)]
    pub roll_call: Option<BTreeMap<Key, String>>,
}

impl Summary {
    /// Whether every server that reports has put this version into effect, or a later one.
    pub fn have_followed(&self, version: Version) -> bool {
        self.behind.values().all(|it| *it >= version.count)
    }
}

impl Controller {
    /// It reads every report.
    pub fn summary(&mut self, now: Time, directory: &Directory) -> Summary {
        let (published, record) = (self.published(directory), &**directory.record());
        let (version, members) = (record.version(), self.members(now, record));
        let mut summary = Summary {
            trouble: self.trouble(now, directory).map(|it| it.to_string()),
            published,
            can_publish: self.can_publish(now, directory),
            stopped: self.unreported(now, record),
            brake: self.healing.brakes.reason.clone(),
            unplaced: self.healing.unplaced(version),
            roll_call: record.is_in_doubt().then(|| self.roll_call(now, record)),
            ..Summary::default()
        };
        for server in record.description().servers.keys().filter(|it| !record.is_parked(it)) {
            let Some(report) = self.fresh(now, server).filter(|it| !it.is_stopping) else {
                match self.may_yet_report(now, server) {
                    true => _ = summary.behind.insert(server.clone(), 0),
                    false => summary.silent.push(server.clone()),
                }
                continue;
            };
            let followed = report.followed.filter(|it| it.generation == version.generation);
            if followed != Some(version) {
                summary.behind.insert(server.clone(), followed.map_or(0, |it| it.count));
            }
            if !report.waiting.is_empty() {
                summary.waiting.insert(server.clone(), report.waiting.clone());
            }
        }
        for (name, wanted) in &record.description().groups {
            let Some(members) = members.get(name) else { continue };
            let changed_at = record.changed_at(&Key::Group(name.clone()));
            let settled = members.iter().filter(|(server, _, word)| {
                summary.behind.get(*server).is_none_or(|it| *it >= changed_at)
                    && word.is_following
                    && word.is_settled
            });
            let is_resizing = wanted.replicas.is_some_and(|it| wanted.roster.len() != it.into())
                && !(is_directory_group(name)
                    || record.is_held()
                    || summary.unplaced.contains(name));
            if 2 * settled.count() <= wanted.roster.len() || record.is_leaving(name) || is_resizing
            {
                summary.moving.insert(name.clone());
            }
        }
        for (name, life) in record.lives().iter().filter(|(it, _)| !members.contains_key(it)) {
            let Stage::Starting(processes) = &life.stage else { continue };
            let has_ended = |(server, process): &(&Name, &u64)| {
                self.fresh(now, server).is_some_and(|it| it.process != **process)
            };
            let ended = processes.iter().find(has_ended);
            summary.failed.extend(ended.map(|(server, _)| (name.clone(), server.clone())));
        }
        summary
    }

    /// The groups that have run, and that no server reports running now.
    pub(super) fn unreported(&self, now: Time, record: &Record) -> Vec<Name> {
        let members = self.members(now, record);
        let groups = record.description().groups.keys();
        let has_run = |it: &&Name| !is_directory_group(it) && !record.is_starting(it);
        groups.filter(has_run).filter(|it| !members.contains_key(it)).cloned().collect()
    }

    /// The running groups that the record lacks, with their `app` tables. They are left alone (D5).
    pub fn strays(&self, now: Time, record: &Record) -> BTreeMap<Name, Vec<u8>> {
        let reported = self.reports(now).flat_map(|(_, it)| &it.groups);
        let strays = reported.filter(|(it, _)| record.mark_of(it).is_none());
        strays.filter_map(|(it, word)| Some((it.clone(), word.app.clone()?.into()))).collect()
    }
}
