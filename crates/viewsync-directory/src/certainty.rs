//! How far a command may trust the record that it has found (D8).

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::Name;

use crate::description::{Item, Key};
use crate::edit::{Edit, some_of};
use crate::message::Answer;
use crate::record::Record;
use crate::version::{Version, is_directory_group};

/// What a fleet file shows of the record's past.
#[derive(Debug, Clone, Default)]
pub struct Seen {
    /// The version that it was saved at.
    pub version: Option<Version>,
    /// The servers that it lists.
    pub servers: BTreeSet<Name>,
    /// The groups that it lists.
    pub groups: BTreeSet<Name>,
    /// Whether it has some group's [`Remains`](crate::Remains), and so can stand in for a lost record.
    pub has_remains: bool,
    /// What commands have noted beside it.
    pub noted: Noted,
}

/// What every record that a command has found with this file showed of the fleet (D11).
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Noted {
    /// The number of the latest generation. If there is one, the fleet is managed.
    pub generation: Option<u32>,
    /// The servers that none had retired, with their operator ports.
    pub servers: BTreeMap<Name, String>,
}

impl Noted {
    /// The servers that this record has never heard of, which shows that it has lost edits.
    pub fn beyond<'a>(&'a self, record: &'a Record) -> impl Iterator<Item = &'a Name> {
        self.servers.keys().filter(|it| record.has_never_heard_of(it))
    }
}

/// What shows that a record is older than the operator's file. It then cannot tell which servers must answer or be named.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{}", self.explain())]
pub struct Behind {
    /// The file's version, if the record lacks it.
    pub version: Option<Version>,
    /// The servers of the file that the record has never had.
    pub servers: Vec<Name>,
}

impl Behind {
    fn explain(&self) -> String {
        let servers = (!self.servers.is_empty()).then(|| {
            format!(
                "no copy that answers knows of {}, so groups may be running there: start them or, if they \
                 never joined or have been erased, take them out of this file",
                some_of(&self.servers)
            )
        });
        let version = self.version.map(|it| {
            format!(
                "no copy that answers has this file's version, {it}, so groups may have moved to any silent \
                 server: start those or, once all of them have been erased, delete the `# version` line"
            )
        });
        Vec::from_iter(servers.into_iter().chain(version)).join("; and ")
    }
}

impl Seen {
    /// Fails if the record is behind the file.
    pub fn check(&self, record: &Record) -> Result<(), Behind> {
        let servers = Vec::from_iter(self.servers.iter().filter(|it| record.lacks(it)).cloned());
        match self.version.filter(|it| !record.history.supersedes(*it)) {
            None if servers.is_empty() => Ok(()),
            version => Err(Behind { version, servers }),
        }
    }

    /// The file's groups of which the record has no trace. Either they have been removed, or it has missed their creation.
    pub fn groups_beyond<'a>(&'a self, record: &'a Record) -> impl Iterator<Item = &'a Name> {
        self.groups.iter().filter(|it| !is_directory_group(it) && record.mark_of(it).is_none())
    }
}

/// How sure it is that no published edit is lost.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Assurance {
    /// No server that answered has a copy, as at the first adoption.
    FromFiles,
    /// The copies are no majority. The named servers must stay stopped until they have been erased.
    Minority,
    /// They are a bare majority, so one old disk could hide an edit.
    BareMajority,
    /// They meet every majority in two servers.
    Quorum,
}

impl Assurance {
    /// That of the newest copy among these answers.
    pub(crate) fn of(newest: &Record, answers: &BTreeMap<Name, Answer>) -> Assurance {
        let has_vote = |it: &Name| answers.get(it).is_some_and(|it| it.vote().is_some());
        if newest.voters.are_met(2, has_vote) {
            Assurance::Quorum
        } else if newest.voters.are_met(1, has_vote) {
            Assurance::BareMajority
        } else {
            Assurance::Minority
        }
    }
}

/// What is known of a record that a command has found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Certainty {
    /// A controller that can publish vouches for it, and it is not in doubt.
    Sure,
    /// It is no older than the operator's file, but may be older than what a silent server has.
    Copy(Assurance),
    /// It is fit only to be looked at.
    Behind(Behind),
}

impl Certainty {
    /// `is_vouched_for` is whether a controller that can publish has just shown this record. `answers` are every server's.
    pub fn of(
        record: &Record,
        is_vouched_for: bool,
        answers: &BTreeMap<Name, Answer>,
        seen: &Seen,
    ) -> Certainty {
        let is_sure = is_vouched_for && !record.is_in_doubt();
        let mut versions = answers.values().filter_map(|it| it.version);
        let is_newest = versions.all(|it| record.history.supersedes(it));
        match seen.check(record) {
            // The other servers of the file have yet to be applied.
            Ok(()) | Err(Behind { version: None, .. }) if is_sure => Certainty::Sure,
            Err(behind) => Certainty::Behind(behind),
            Ok(()) if record.is_in_doubt() || !is_newest => Certainty::Copy(Assurance::Minority),
            Ok(()) => Certainty::Copy(Assurance::of(record, answers)),
        }
    }

    /// Whether the record has every published edit. Otherwise a server that it has as parked may have returned and
    /// been given groups, and a group that it lacks may have been created.
    pub fn has_every_edit(&self) -> bool {
        matches!(self, Certainty::Sure | Certainty::Copy(Assurance::Quorum))
    }
}

impl Record {
    /// The items that a file has, and that this record cannot show to be out of date: edits by hand, which it may have missed.
    pub fn may_have_missed(&self, file: &Edit) -> Vec<Key> {
        let is_outdated = |key: &Key| match key {
            Key::Group(it) if is_directory_group(it) => true,
            Key::Server(it) if self.is_retired(it) => true,
            _ => file.based_on.is_some_and(|it| it.count < self.changed_at(key)),
        };
        let items = file.changes_to(self.description());
        items.iter().map(Item::key).filter(|it| !is_outdated(it)).collect()
    }
}
