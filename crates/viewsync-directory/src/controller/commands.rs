//! What operators and newcomers ask of the controller, besides an edit. Each call gives the entry that
//! does it, or `None` if it is done already, so each can be repeated.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::{Name, Time};

use super::Controller;
use crate::basis::Basis;
use crate::custody::Custody;
use crate::description::{Description, GroupEntry, Item, Key, ServerEntry};
use crate::directory::Directory;
use crate::edit::{Refusal, some_of};
use crate::entry::{Change, Entry};
use crate::life::Stage;
use crate::placement::Placement;
use crate::record::Record;
use crate::version::{Version, is_directory_group};

fn bad_group(name: &Name, why: impl Into<String>) -> Refusal {
    Refusal::BadItem(Key::Group(name.clone()), why.into())
}

pub(super) fn bad_server(name: &Name, why: impl Into<String>) -> Refusal {
    Refusal::BadItem(Key::Server(name.clone()), why.into())
}

impl Controller {
    /// The entry that puts these into the record, which must still be at that version.
    pub fn entrust(
        &self,
        now: Time,
        directory: &Directory,
        based_on: Version,
        custody: &BTreeMap<Name, Custody>,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        if record.version() != based_on {
            return Err(Refusal::Overtaken);
        } else if self.awaits_a_roll_call(record) {
            return Err(self.until_the_roll_call_ends(now, record, "no keys can move"));
        }
        record.bounded_entry(vec![Change::Entrust(custody.clone())]).map(Some)
    }

    pub(super) fn editable<'a>(
        &self,
        now: Time,
        directory: &'a Directory,
    ) -> Result<&'a Record, Refusal> {
        self.trouble(now, directory).map_or(Ok(directory.record()), |it| Err(it.into()))
    }

    /// Orders the start of new groups (D4). The `mark` must be random, and the same in a repeat. `check` is given
    /// the whole result, and returns the `app` table that each new group is to start with.
    pub fn create(
        &self,
        now: Time,
        directory: &Directory,
        groups: &BTreeMap<Name, GroupEntry>,
        mark: u64,
        check: impl FnOnce(&Description) -> Result<BTreeMap<Name, Vec<u8>>, String>,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        if groups.keys().all(|it| record.lives().get(it).is_some_and(|it| it.mark == mark)) {
            return Ok(None);
        }
        groups.keys().try_for_each(|it| self.check_free(now, record, it))?;
        if self.awaits_a_roll_call(record) {
            return Err(self.until_the_roll_call_ends(now, record, "no group can be created"));
        } else if let Some((unknown, _)) = record.lives().iter().find(|(_, it)| it.app.is_none()) {
            return Err(bad_group(
                unknown,
                "its keys were never recorded, so its removal must end first",
            ));
        }
        let groups = &self.placed(now, record, groups.clone())?;
        let items = groups.iter().map(|(it, group)| Item::Group(it.clone(), group.clone()));
        let mut changes = Vec::from_iter(items.map(Change::Set));
        let mut apps = check(&record.result_of(&changes)?).map_err(Refusal::Invalid)?;
        for (name, group) in groups {
            let process_of = |server: &Name| {
                let report = self.fresh(now, server).filter(|it| !it.is_stopping);
                let absent =
                    || Refusal::NotYet(format!("{server} is not running, so {name} cannot start"));
                report.map(|it| (server.clone(), it.process)).ok_or_else(absent)
            };
            let processes = group.roster.iter().map(process_of).collect::<Result<_, _>>()?;
            let app = apps.remove(name).unwrap_or_default().into();
            changes.push(Change::Create { group: name.clone(), mark, app, processes });
        }
        record.bounded_entry(changes).map(Some)
    }

    fn placement(&self, now: Time, record: &Record) -> Placement {
        Placement::of(record.description(), |it| {
            self.is_a_good_choice(now, record, &self.healing, it)
        })
    }

    /// Gives a roster to each that has only `replicas`.
    fn placed(
        &self,
        now: Time,
        record: &Record,
        mut groups: BTreeMap<Name, GroupEntry>,
    ) -> Result<BTreeMap<Name, GroupEntry>, Refusal> {
        let mut placement = None;
        for (name, group) in groups.iter_mut().filter(|(_, it)| it.roster.is_empty()) {
            if !self.has_heard_all(now, record) {
                return Err(Refusal::NotYet(
                    "the directory has yet to hear from every server".into(),
                ));
            }
            let replicas = group.replicas.map_or(0, usize::from);
            group.roster =
                placement.get_or_insert_with(|| self.placement(now, record)).place(name, replicas);
            if group.roster.len() < replicas {
                let may_take = |it: &Name| self.may_take(now, record, it);
                group.roster = Placement::of(record.description(), may_take).place(name, replicas);
            }
            if group.roster.len() < replicas {
                let why = format!(
                    "it asks for {replicas} replicas, and only {} servers can take one",
                    group.roster.len()
                );
                return Err(bad_group(name, why));
            }
        }
        Ok(groups)
    }

    /// Has these servers leave every group with `replicas`, whatever the brakes on silence say, or lets them have groups again.
    pub fn drain(
        &self,
        now: Time,
        directory: &Directory,
        servers: &[Name],
        is_drained: bool,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        let is_unknown =
            |it: &&Name| !record.description().servers.contains_key(*it) || record.is_retired(it);
        if let Some(name) = servers.iter().find(is_unknown) {
            return Err(bad_server(name, "there is no such server"));
        }
        let changing = servers.iter().filter(|it| record.is_drained(it) != is_drained);
        let changes = Vec::from_iter(changing.map(|it| Change::SetDrained(it.clone(), is_drained)));
        (!changes.is_empty()).then(|| record.bounded_entry(changes)).transpose()
    }

    /// Stops the controller from beginning any move, or lets it again. A hold also ends a rebalancing.
    pub fn hold(
        &self,
        now: Time,
        directory: &Directory,
        is_held: bool,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        let changes = vec![Change::SetHeld(is_held), Change::SetRebalancing(false)];
        Ok((record.is_held() != is_held).then(|| record.entry(changes)))
    }

    /// Has it move groups until no swap would spread them better.
    pub fn rebalance(&self, now: Time, directory: &Directory) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        if record.is_held() {
            return Err(Refusal::Invalid("moves are on hold: run `viewsync release` first".into()));
        } else if let Some(why) = &self.healing.brakes.reason {
            return Err(Refusal::Invalid(format!("{why}: bring those back, or drain them")));
        }
        Ok((!record.is_rebalancing()).then(|| record.entry(vec![Change::SetRebalancing(true)])))
    }

    fn check_free(&self, now: Time, record: &Record, name: &Name) -> Result<(), Refusal> {
        if let Some(Stage::Removed(awaited)) = record.lives().get(name).map(|it| &it.stage) {
            let awaited = some_of(&Vec::from_iter(awaited.iter().cloned()));
            let why = format!("its removal waits for {awaited}: start or retire them");
            Err(bad_group(name, why))
        } else if record.description().groups.contains_key(name) {
            Err(bad_group(name, "it exists already"))
        } else if let Some((at, _)) = self.reports(now).find(|(_, it)| it.groups.contains_key(name))
        {
            Err(bad_group(name, format!("{at} runs a group of that name, which the record lacks")))
        } else {
            Ok(())
        }
    }

    /// Gives the group with this mark a tombstone (D5). That names the identities which servers now report, so
    /// a repeat extends it to files that have turned up since. It is refused unless its `basis` still holds (D9).
    pub fn remove(
        &self,
        now: Time,
        directory: &Directory,
        group: &Name,
        mark: u64,
        basis: Option<&Basis>,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        let is_live = record.description().groups.contains_key(group);
        if is_directory_group(group) {
            return Err(bad_group(group, "the directory cannot be removed"));
        } else if record.mark_of(group) != Some(mark) {
            return Ok(None);
        } else if let Some(why) = record.custody().get(group).and_then(|it| it.objection.as_ref()) {
            return Err(bad_group(group, why));
        } else if is_live && basis.is_some_and(|it| *it != record.basis_of(group)) {
            return Err(Refusal::Overtaken);
        }
        let life = record.lives().get(group).cloned().unwrap_or_default();
        let reported = self.reports(now).filter_map(|(_, it)| it.identity_in(group));
        let identities = BTreeSet::from_iter(reported.filter(|it| !life.covers(Some(*it))));
        let is_news = !matches!(life.stage, Stage::Removed(_)) || !identities.is_empty();
        Ok(is_news.then(|| record.entry(vec![Change::Remove { group: group.clone(), identities }])))
    }

    /// A running server stays at its old `http` address, where nobody would look for it any more.
    pub(super) fn check_port(
        &self,
        now: Time,
        record: &Record,
        name: &Name,
        new: &ServerEntry,
    ) -> Result<(), Refusal> {
        let servers = &record.description().servers;
        if servers.len() == 1 || servers.get(name).is_none_or(|it| it.http == new.http) {
            Ok(())
        } else if self.may_yet_report(now, name) {
            Err(Refusal::NotYet(format!("{name} may still be running")))
        } else if self.fresh(now, name).is_some_and(|it| !it.is_stopping) {
            Err(bad_server(
                name,
                "it has just reported, and `http` cannot change while it runs: stop it, apply this, and start it",
            ))
        } else {
            Ok(())
        }
    }

    /// Adds a server under a name that nobody has listed. A parked one may come back at other addresses.
    pub fn join(
        &self,
        now: Time,
        directory: &Directory,
        name: &Name,
        entry: &ServerEntry,
        check: impl FnOnce(&Description) -> Result<(), String>,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        match record.description().servers.get(name).filter(|_| !record.is_retired(name)) {
            Some(listed) if listed == entry => return Ok(None),
            Some(listed) if !record.is_parked(name) => {
                let why = format!(
                    "that name is in use, at {}: choose another, or change its entry with `apply`",
                    listed.address
                );
                return Err(bad_server(name, why));
            }
            _ => {}
        }
        let mut changes = vec![Change::Set(Item::Server(name.clone(), entry.clone()))];
        // A parked server has no claim on its address. Its entry needs one, so it gets one that never resolves.
        let mut others = record.description().servers.iter().filter(|it| it.0 != name);
        if let Some((other, old)) = others.find(|it| it.1.address == entry.address)
            && record.is_parked(other)
            && self.fresh(now, other).is_none_or(|it| it.is_stopping)
        {
            if record.is_voter(other) {
                return Err(Refusal::NotYet(format!("{other} is being parked at that address")));
            }
            let address = format!("parked-{:x}.invalid:1", record.version().hash);
            changes.push(Change::Set(Item::Server(
                other.clone(),
                ServerEntry { address, ..old.clone() },
            )));
        }
        check(&record.result_of(&changes)?).map_err(Refusal::Invalid)?;
        record.bounded_entry(changes).map(Some)
    }

    /// The next entry towards retiring a server for good (D6). It may first have to leave the directory's own roster.
    ///
    /// A silent server may still run a group that has been removed, so only the operator's word that it
    /// `is_erased` ends a tombstone's wait for it (D5).
    pub fn retire(
        &self,
        now: Time,
        directory: &Directory,
        name: &Name,
        is_erased: bool,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        let groups = &record.description().groups;
        let (own, lists_it) =
            (record.directory_group(), |it: &GroupEntry| it.roster.contains(name));
        let wanting = groups.iter().filter(|(it, group)| **it != own && lists_it(group));
        let wanting = Vec::from_iter(wanting.map(|(it, _)| it.clone()));
        if record.is_retired(name) {
            return Ok(None);
        } else if !record.is_on_the_roll(name) {
            return Err(bad_server(name, "there is no such server"));
        } else if !wanting.is_empty() {
            let why = format!(
                "it is on the roster of {}: `drain` it, or take it off with `apply`",
                some_of(&wanting)
            );
            return Err(bad_server(name, why));
        }
        let is_running = |it: &Name| self.fresh(now, it).is_some_and(|it| !it.is_stopping);
        if is_running(name) || self.may_yet_report(now, name) {
            return Err(Refusal::NotYet(format!("{name} may still be running: stop it first")));
        }
        let awaits_it = |it: &Stage| matches!(it, Stage::Removed(sites) if sites.contains(name));
        let removed = record.lives().iter().filter(|(_, life)| awaits_it(&life.stage));
        let removed = Vec::from_iter(removed.map(|(it, _)| it.clone()));
        if !removed.is_empty() && !is_erased {
            let why = format!(
                "it has yet to delete its files of {}, and may be serving them out of reach: \
                 let it return, or else switch it off, erase its data directory and add --erased",
                some_of(&removed)
            );
            return Err(bad_server(name, why));
        }
        if record.is_in_doubt() && !record.is_gone(name) && !is_erased {
            let why = "it may run groups that the record has lost: let it return, or else switch it \
                       off, erase its data directory and add --erased";
            return Err(bad_server(name, why));
        }
        if lists_it(&groups[&own]) {
            let (mut roster, mut placement) =
                (groups[&own].roster.clone(), self.placement(now, record));
            let spare = placement.newcomer(&roster, Some(name)).cloned();
            placement.replace(&own, &mut roster, Some(name), spare.as_ref());
            return Ok(Some(record.entry(vec![Change::Place { group: own, roster }])));
        } else if record.is_on_a_roster(name) {
            let why =
                format!("a group has yet to agree that {name} has left: see `viewsync status`");
            return Err(Refusal::NotYet(why));
        }
        Ok(Some(record.entry(vec![Change::Retire(name.clone())])))
    }
}
