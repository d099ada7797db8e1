//! Ending a doubt (D10): every server answers, the record takes in what they know, and every group runs.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::{Name, Time};

use super::Controller;
use super::commands::bad_server;
use super::steps::{MOST_AT_ONCE, MOST_STARTS_AT_ONCE};
use crate::custody::Custody;
use crate::description::{Description, GroupEntry, Item, Key, ServerEntry};
use crate::directory::Directory;
use crate::edit::{Refusal, some_of};
use crate::entry::{Change, Entry};
use crate::life::Stage;
use crate::message::{Findings, FoundGroup, Report};
use crate::record::Record;
use crate::version::{Version, is_directory_group};

const TAKING_IN: &str = "wait, while the record takes in what its servers know";
const UNLISTED: &str =
    "start it with --seed, or erase it and name it with `viewsync recover --gone`";

impl Controller {
    /// What the roll call waits for, each with what to do.
    pub(super) fn roll_call(&self, now: Time, record: &Record) -> BTreeMap<Key, String> {
        let (mut servers, mut groups) = (BTreeMap::new(), BTreeMap::new());
        for server in record.description().servers.keys().filter(|it| !record.is_retired(it)) {
            let why = match self.fresh(now, server) {
                Some(report) if answer_in(record, report).is_some() => continue,
                Some(it) if it.disk.version == Some(record.version()) => "upgrade it",
                Some(_) => "wait, until it has the record",
                None if record.is_gone(server) => continue,
                None => "start it, or erase it and name it with `viewsync recover --gone`",
            };
            servers.insert(server, why.to_owned());
        }
        let holders = self.holders(now, record);
        for server in record.unlisted().chain(holders.keys().copied()) {
            let had = holders.get(server).map(|it| format!("it had {it}, so ")).unwrap_or_default();
            let why = match record.is_on_the_roll(server) {
                true if record.is_gone(server) => continue,
                true => format!("{had}{UNLISTED}"),
                false => TAKING_IN.into(),
            };
            servers.insert(server, why);
        }
        for (_, _, findings) in self.answers(now, record) {
            for (server, entry) in findings.servers.iter().filter(|it| record.lacks(it.0)) {
                let why = match at_its_address(record, server, entry) {
                    Some(other) if self.fresh(now, other).is_some() => continue,
                    Some(other) => format!("it has the address of {other}: retire that"),
                    None => TAKING_IN.into(),
                };
                servers.insert(server, why);
            }
            groups.extend(findings.settings.keys().map(|it| (it, TAKING_IN.to_owned())));
            for group in findings.groups.keys() {
                let again = || format!("it still has files: `viewsync remove {group}`");
                let why = if is_removed(record, group) { again() } else { TAKING_IN.into() };
                groups.insert(group, why);
            }
        }
        let members = self.members(now, record);
        for group in record.description().groups.keys().filter(|it| !is_directory_group(it)) {
            let words = members.get(group).into_iter().flatten();
            let why = match BTreeSet::from_iter(words.map(|it| it.2.identity)).len() {
                _ if record.is_starting(group) => {
                    format!("it may have run unseen: `viewsync force {group}`, or remove it")
                }
                0 => format!("start its servers, or `viewsync force {group}`, or remove it"),
                1 if record.lives().contains_key(group) => continue,
                1 => TAKING_IN.into(),
                _ => format!("it has two primaries: see `viewsync status {group}`"),
            };
            groups.entry(group).or_insert(why);
        }
        let servers = servers.into_iter().map(|(it, why)| (Key::Server(it.clone()), why));
        servers.chain(groups.into_iter().map(|(it, why)| (Key::Group(it.clone()), why))).collect()
    }

    fn answers<'a>(
        &'a self,
        now: Time,
        record: &'a Record,
    ) -> impl Iterator<Item = (&'a Name, &'a Report, &'a Findings)> {
        self.reports(now).filter_map(|(server, it)| Some((server, it, answer_in(record, it)?)))
    }

    fn holders<'a>(&'a self, now: Time, record: &'a Record) -> BTreeMap<&'a Name, &'a Name> {
        let holders = self.answers(now, record).flat_map(|it| it.2.holders.iter().flatten());
        holders.filter(|it| record.lacks(it.0)).collect()
    }

    /// The next changes towards the end of the doubt.
    pub(super) fn call_the_roll(&mut self, now: Time, record: &Record) -> Vec<Change> {
        let mut changes = self.take_in_servers(now, record);
        // Those that have yet to find this controller may have later files of a group.
        if changes.is_empty() && self.has_heard_all(now, record) {
            changes = self.take_in_groups(now, record);
        }
        let has_answered = changes.is_empty() && self.roll_call(now, record).is_empty();
        self.awaits_custodian_at = has_answered.then(|| record.version());
        changes.extend((has_answered && !self.has_custodian).then_some(Change::SetDoubt(false)));
        changes
    }

    /// Each may have been on any roster.
    fn take_in_servers(&self, now: Time, record: &Record) -> Vec<Change> {
        let found = self.answers(now, record).flat_map(|it| &it.2.servers);
        let (mut changes, mut taken) = (Vec::new(), BTreeSet::new());
        for (server, entry) in BTreeMap::from_iter(found.filter(|it| record.lacks(it.0))) {
            if changes.len() < MOST_AT_ONCE
                && at_its_address(record, server, entry).is_none()
                && addresses(entry).all(|it| taken.insert(it))
            {
                changes.push(Change::Set(Item::Server(server.clone(), entry.clone())));
                changes.push(Change::Name(server.clone()));
            }
        }
        let unheard_of =
            self.holders(now, record).into_keys().filter(|it| !record.is_on_the_roll(it));
        changes.extend(unheard_of.take(MOST_AT_ONCE).cloned().map(Change::Name));
        changes
    }

    /// Takes back a server whose own copy lists it, although the record does not. That shows that edits were lost, and
    /// the server may have groups, so a roll call begins at once, even if it cannot have its addresses yet.
    pub fn take_back(
        &self,
        now: Time,
        directory: &Directory,
        server: &Name,
        entry: &ServerEntry,
        check: impl FnOnce(&Description) -> Result<(), String>,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        if !record.lacks(server) {
            return Ok(None);
        } else if !record.is_in_doubt() || !record.is_on_the_roll(server) || record.is_gone(server)
        {
            let mut changes = vec![Change::Name(server.clone()), Change::SetDoubt(true)];
            changes.push(Change::Unpark(server.clone()));
            // A sure record has heard these since it last lost an edit, or the operator has called them gone.
            let is_excused = |it: &&Name| {
                *it != server
                    && record.is_parked(it)
                    && record.is_on_the_roll(it)
                    && !record.is_in_doubt()
            };
            for it in
                record.description().servers.keys().chain(record.unlisted()).filter(is_excused)
            {
                changes.extend([Change::Name(it.clone()), Change::Park(it.clone())]);
            }
            return record.bounded_entry(changes).map(Some);
        } else if let Some(other) = at_its_address(record, server, entry) {
            return Err(bad_server(server, format!("it has the address of {other}: retire that")));
        }
        self.join(now, directory, server, entry, check)
    }

    /// Only what was found beside this very version counts, since that may have taken in a better word already.
    fn take_in_groups(&self, now: Time, record: &Record) -> Vec<Change> {
        let (mut found, mut stronger) = (Vec::new(), BTreeMap::new());
        let (mut changes, listed) = (Vec::new(), &record.description().groups);
        let answers = self.answers(now, record);
        for (server, report, findings) in
            answers.filter(|it| it.1.disk.version == Some(record.version()))
        {
            for (group, files) in &findings.groups {
                match record.lives().get(group).map(|it| &it.stage) {
                    Some(Stage::Removed(awaited)) if awaited.contains(server) => {}
                    Some(Stage::Removed(_)) => changes.push(Change::Name(server.clone())),
                    _ => found.push((group, report.groups.contains_key(group), files, server)),
                }
            }
            stronger.extend(&findings.settings);
            // A tombstone must reach every server that has files.
            let unnoted = report
                .idle
                .keys()
                .filter(|it| listed.contains_key(*it) && record.site(it, server).is_none());
            changes.extend(
                unnoted.map(|it| Change::Leave { group: it.clone(), server: server.clone() }),
            );
        }
        changes.truncate(MOST_AT_ONCE);
        found.sort_by_key(|(_, is_running, files, _)| (*is_running, files.as_of));
        let members = self.members(now, record);
        // Two primaries of one name would replace each other for ever.
        found.retain(|(group, _, files, _)| {
            let mut words = members.get(group).into_iter().flatten();
            !listed.contains_key(*group) || words.all(|it| it.2.identity == Some(files.identity))
        });
        let best = BTreeMap::from_iter(found.into_iter().map(|it| (it.0, (it.2, it.3))));
        stronger.retain(|it, _| !best.contains_key(it));
        for (group, (files, at)) in best.into_iter().take(MOST_STARTS_AT_ONCE / 2) {
            changes.extend(taking_in(record, group, files, at));
        }
        for (group, settings) in stronger.into_iter().take(MOST_STARTS_AT_ONCE) {
            let entry =
                listed.get(group).map(|it| GroupEntry { settings: settings.clone(), ..it.clone() });
            changes.extend(entry.map(|it| Change::Set(Item::Group(group.clone(), it))));
        }
        changes
    }

    pub(super) fn awaits_a_roll_call(&self, record: &Record) -> bool {
        record.is_in_doubt() || self.has_custodian && record.custody_is_unchecked()
    }

    pub(super) fn until_the_roll_call_ends(
        &self,
        now: Time,
        record: &Record,
        ban: &str,
    ) -> Refusal {
        let name = |key| match key {
            Key::Server(name) | Key::Group(name) => Some(name),
            Key::Setting(_) => None,
        };
        let awaited = match Vec::from_iter(self.roll_call(now, record).into_keys().filter_map(name))
        {
            none if none.is_empty() || !record.is_in_doubt() => "every group's answer".into(),
            names => some_of(&names),
        };
        Refusal::NotYet(format!(
            "the record may have lost edits, so {ban} until the roll call ends. It waits for {awaited}: see `viewsync status`"
        ))
    }

    /// Whether this version is published, and its roll call waits only for the application, which may now ask its groups.
    pub fn may_settle(&mut self, directory: &Directory) -> bool {
        let version = directory.record().version();
        self.awaits_custodian_at == Some(version)
            && self.published(directory) == Some(version.count)
    }

    /// The entry with what the application has learnt from its groups, by this version. The last ends the doubt.
    pub fn settle(
        &self,
        now: Time,
        directory: &Directory,
        based_on: Version,
        custody: &BTreeMap<Name, Custody>,
        is_last: bool,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        if record.version() != based_on || !record.is_in_doubt() {
            return Err(Refusal::Overtaken);
        } else if !self.roll_call(now, record).is_empty() {
            return Err(self.until_the_roll_call_ends(now, record, "nothing is settled"));
        }
        let changes = vec![Change::Entrust(custody.clone()), Change::SetDoubt(!is_last)];
        record.bounded_entry(changes).map(Some)
    }

    /// Begins a roll call, for an application that cannot trust its part of this version.
    pub fn doubt(
        &self,
        now: Time,
        directory: &Directory,
        based_on: Version,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        let entry = Some(record.entry(vec![Change::SetDoubt(true)]));
        (record.version() == based_on).then_some(entry).ok_or(Refusal::Overtaken)
    }

    /// Takes these off the roll, on the operator's word that they will be erased before they start again.
    pub fn call_gone(
        &self,
        now: Time,
        directory: &Directory,
        servers: &[Name],
    ) -> Result<Option<Entry>, Refusal> {
        let (record, mut changes) = (self.editable(now, directory)?, Vec::new());
        let is_awaited =
            |it: &&Name| record.is_in_doubt() && !record.is_gone(it) && !record.is_retired(it);
        for server in servers.iter().filter(is_awaited) {
            if !record.is_on_the_roll(server) {
                return Err(bad_server(server, "there is no such server"));
            } else if self.fresh(now, server).is_some_and(|it| !it.is_stopping) {
                return Err(Refusal::NotYet(format!(
                    "{server} has just reported, so it is not gone"
                )));
            }
            changes.extend([Change::Name(server.clone()), Change::Park(server.clone())]);
        }
        (!changes.is_empty()).then(|| record.bounded_entry(changes)).transpose()
    }
}

/// A server whose copy is of an earlier generation may yet obey that, so its word is not final.
fn answer_in<'a>(record: &Record, report: &'a Report) -> Option<&'a Findings> {
    let is_ours = report.disk.version?.generation == record.version().generation;
    report.findings.as_ref().filter(|_| is_ours)
}

fn is_removed(record: &Record, group: &Name) -> bool {
    record.lives().get(group).is_some_and(|it| matches!(it.stage, Stage::Removed(_)))
}

fn addresses(entry: &ServerEntry) -> impl Iterator<Item = &String> {
    [&entry.client, &entry.cluster, &entry.http].into_iter().flatten().chain([&entry.address])
}

/// The listed server that has one of this one's addresses.
fn at_its_address<'a>(record: &'a Record, server: &Name, entry: &ServerEntry) -> Option<&'a Name> {
    let shares =
        |other: &ServerEntry| addresses(other).any(|it| addresses(entry).any(|own| own == it));
    record.description().servers.iter().find(|it| it.0 != server && shares(it.1)).map(|it| it.0)
}

/// It takes the place of any other group of its name.
fn taking_in(record: &Record, group: &Name, files: &FoundGroup, at: &Name) -> [Change; 3] {
    let (mut entry, mark) = (files.entry.clone(), record.mark_of(group).unwrap_or(0));
    let is_listed =
        |it: &Name| record.description().servers.contains_key(it) && !record.is_retired(it);
    entry.roster.retain(|it| it == at || is_listed(it));
    let (app, processes) = (files.app.clone(), BTreeMap::new());
    [
        Change::Set(Item::Group(group.clone(), entry)),
        Change::Create { group: group.clone(), mark, app, processes },
        Change::Run { group: group.clone(), identity: files.identity, app: None },
    ]
}
