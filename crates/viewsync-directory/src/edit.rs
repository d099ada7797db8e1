//! An operator's edit, and the reasons to refuse one.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use viewsync_proto::{Identity, MAX_MEMBERS, MAX_MESSAGE_BYTES, Name};

use crate::codec::encode;
use crate::description::{Description, Item, Key};
use crate::entry::{Change, Entry};
use crate::record::{FIRST_COUNT, Record};
use crate::version::{Version, is_directory_group};

/// The most servers in a record, parked ones included.
pub const MAX_SERVERS: usize = 20_000;
/// The most groups in a record.
pub const MAX_GROUPS: usize = 20_000;

/// What `apply` asks for: a whole fleet file, or a part. Whatever it omits stays as it is.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Edit {
    /// The version that the file was printed from. A file with none is taken to be from before the first adoption.
    #[n(0)]
    pub based_on: Option<Version>,
    /// The items that it sets.
    #[n(1)]
    pub items: Description,
}

impl Edit {
    /// Its items that differ from this description's.
    pub fn changes_to(&self, old: &Description) -> Vec<Item> {
        let mut items = self.items.clone();
        for (name, group) in items.groups.iter_mut().filter(|(_, it)| it.roster.is_empty()) {
            group.roster.extend(old.groups.get(name).into_iter().flat_map(|it| it.roster.clone()));
        }
        items.beyond(old).collect()
    }
}

/// Why a directory makes no edits. Only a new adoption cures it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    /// Its group began an epoch that may lack some of the entries before.
    #[error("the directory may have lost edits: run `adopt` again")]
    MayHaveLost,
    /// This server has answered a later adoption, which may have been interrupted.
    #[error("server {0} has promised to follow a later directory: run `adopt` again")]
    Superseded(Name),
    /// This server's copy is of the directory's generation, and not of its history.
    #[error("server {0} has edits that the directory lacks: run `adopt` again")]
    Branched(Name),
}

/// Why an edit was refused. No part of it was made.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The directory makes none.
    #[error(transparent)]
    Trouble(#[from] Trouble),
    /// It would undo a change that its author has not seen.
    #[error(
        "{0} has changed since this file's version: run `show`, and make your change in what it prints"
    )]
    Stale(Key),
    /// Its version may be from a branch that an adoption dropped.
    #[error(
        "the record does not come from this file's version: run `show`, and make your change in what it prints"
    )]
    UnknownVersion,
    /// It was for just one version, and another has come first.
    #[error("the record has changed meanwhile")]
    Overtaken,
    /// One item is wrong.
    #[error("{0}: {1}")]
    BadItem(Key, String),
    /// The record would pass [`MAX_SERVERS`] or [`MAX_GROUPS`].
    #[error("a fleet can have at most {MAX_SERVERS} servers and {MAX_GROUPS} groups")]
    FleetTooLarge,
    /// It would not fit in one message.
    #[error("the changes take over {MAX_MESSAGE_BYTES} bytes: apply the file in parts")]
    EditTooLarge,
    /// The library or the application objects to the result.
    #[error("{0}")]
    Invalid(String),
    /// The next reports may change this.
    #[error("{0}")]
    NotYet(String),
}

impl Record {
    /// The entry that makes this edit, or `None` if it changes nothing. An edit of a group that has not been seen to start
    /// ends that order, unless it `may_yet_start`. The group may have run, so it is from then on one that has stopped.
    pub(crate) fn prepare(
        &self,
        edit: &Edit,
        may_yet_start: impl Fn(&Name) -> bool,
        check: impl FnOnce(&Description) -> Result<(), String>,
    ) -> Result<Option<Entry>, Refusal> {
        let mut changes =
            Vec::from_iter(edit.changes_to(self.description()).into_iter().map(Change::Set));
        if changes.is_empty() {
            return Ok(None);
        }
        if edit.based_on.is_some_and(|it| !self.extends(it)) {
            return Err(Refusal::UnknownVersion);
        }
        let result = self.result_of(&changes)?;
        let edited = changes.iter().filter_map(|it| match it.item()? {
            Item::Group(group, _) => Some(group.clone()).filter(|it| self.is_starting(it)),
            _ => None,
        });
        let run = |group| Change::Run { group, identity: Identity::UNSEEN, app: None };
        changes.extend(Vec::from_iter(edited.map(run)));
        let entry = self.bounded_entry(changes)?;
        let seen = edit.based_on.map_or(FIRST_COUNT, |it| it.count);
        for key in entry.items().map(Item::key) {
            // Only a file that has the roster could undo the controller's moves.
            let has_roster =
                matches!(&key, Key::Group(it) if !edit.items.groups[it].roster.is_empty());
            if seen < if has_roster { self.changed_at(&key) } else { self.edited_at(&key) } {
                return Err(Refusal::Stale(key));
            }
            let why = match &key {
                // Or an old file would bring a removed group back, empty.
                Key::Group(it) if !self.description().groups.contains_key(it) => {
                    "there is no such group: take it out of the file, or use `create`"
                }
                Key::Group(it) if may_yet_start(it) => {
                    "it has not started, so it can only be removed"
                }
                _ => continue,
            };
            return Err(Refusal::BadItem(key, why.into()));
        }
        check(&result).map_err(Refusal::Invalid)?;
        Ok(Some(entry))
    }

    /// The description after these changes, if the record's own rules allow them.
    pub(crate) fn result_of(&self, changes: &[Change]) -> Result<Description, Refusal> {
        let items = || changes.iter().filter_map(Change::item);
        let mut result = self.description().clone();
        items().for_each(|it| result.set(it.clone()));
        check_size(&result)?;
        for item in items() {
            self.check_item(item, &result).map_err(|it| Refusal::BadItem(item.key(), it))?;
        }
        Ok(result)
    }

    pub(crate) fn bounded_entry(&self, changes: Vec<Change>) -> Result<Entry, Refusal> {
        let entry = self.entry(changes);
        // The driver wraps it in a few bytes of its own.
        (encode(&entry).len() + 16 <= MAX_MESSAGE_BYTES)
            .then_some(entry)
            .ok_or(Refusal::EditTooLarge)
    }

    /// Only what the record's own rules rest on.
    pub(crate) fn check_item(&self, item: &Item, result: &Description) -> Result<(), String> {
        let (name, group) = match item {
            Item::Group(name, group) => (name, group),
            Item::Server(name, _) if self.is_retired(name) => {
                return Err("that name has been retired, and cannot be used again".into());
            }
            _ => return Ok(()),
        };
        let old = self.description().groups.get(name);
        if is_directory_group(name) && old.is_none_or(|it| it.settings != group.settings) {
            return Err("such names are the directory's, and only its roster can be changed".into());
        }
        if group.replicas.is_some_and(|it| !(1..MAX_MEMBERS).contains(&it.into())) {
            return Err(format!("`replicas` must be from 1 to {}", MAX_MEMBERS - 1));
        }
        let is_unknown = |it: &&Name| !result.servers.contains_key(*it) || self.is_retired(it);
        if let Some(server) = group.roster.iter().find(is_unknown) {
            return Err(format!(
                "there is no server {server}: add [servers.{server}], or take it off the roster"
            ));
        }
        let agreed = self.present_in(name);
        if BTreeSet::from_iter(agreed.chain(&group.roster)).len() > MAX_MEMBERS {
            return Err(format!(
                "the old and new rosters together have over {MAX_MEMBERS} servers: move in steps"
            ));
        }
        Ok(())
    }
}

pub(crate) fn check_size(fleet: &Description) -> Result<(), Refusal> {
    let fits = fleet.servers.len() <= MAX_SERVERS && fleet.groups.len() <= MAX_GROUPS;
    fits.then_some(()).ok_or(Refusal::FleetTooLarge)
}

pub(crate) fn some_of(servers: &[Name]) -> String {
    let shown = Vec::from_iter(servers.iter().take(5).map(|it| &**it)).join(", ");
    match servers.len().saturating_sub(5) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}
