//! The edits that the controller makes by itself.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::{MAX_APP_BYTES, MAX_MESSAGE_BYTES, Name, Time};

use super::Controller;
use crate::description::Key;
use crate::directory::Directory;
use crate::entry::{Change, Entry};
use crate::life::Stage;
use crate::message::GroupReport;
use crate::record::{Record, Site};
use crate::version::is_directory_group;

/// The most changes of one kind in an entry, so that it fits in a message.
pub(super) const MOST_AT_ONCE: usize = 400;
/// Each may have an `app` table.
pub(super) const MOST_STARTS_AT_ONCE: usize = MAX_MESSAGE_BYTES / 4 / MAX_APP_BYTES;
/// From this many to twice as many hashes are kept.
const HASHES_KEPT: u64 = 1024;

/// For each group, its members' reports, each with the count of the sender's copy.
pub(super) type Members<'a> = BTreeMap<&'a Name, Vec<(&'a Name, u64, &'a GroupReport)>>;

impl Controller {
    /// The next entry, if there is anything to note. It reads every report, so call it a few times a second at most.
    pub fn poll_entry(&mut self, now: Time, directory: &Directory) -> Option<Entry> {
        // To a controller that is cut off, everybody else looks silent.
        let mut healing = std::mem::take(&mut self.healing);
        if !self.can_publish(now, directory) {
            return None;
        }
        let (published, record) = (self.published(directory), &**directory.record());
        let members = self.members(now, record);
        let mut changes = Vec::from_iter(moves(record, &members).take(MOST_AT_ONCE));
        let placings = healing.look(now, self, record, &members);
        // Parking goes by the rosters, so it waits until those are noted.
        if changes.is_empty() {
            changes.extend(self.parkings(now, record, &healing.brakes.stranded).take(MOST_AT_ONCE));
        }
        changes.extend(placings.into_iter().take(MOST_AT_ONCE));
        changes.extend(self.next_voters(now, record, published));
        changes.extend(starts(record, &members).take(MOST_STARTS_AT_ONCE));
        changes.extend(self.cleanings(now, record).take(MOST_AT_ONCE));
        if record.is_in_doubt() && changes.is_empty() {
            changes = self.call_the_roll(now, record);
        }
        if let Some(count) = published.filter(|it| *it >= record.history.floor() + 2 * HASHES_KEPT)
        {
            changes.push(Change::ForgetBefore(count - HASHES_KEPT));
        }
        self.healing = healing;
        (!changes.is_empty()).then(|| record.entry(changes))
    }

    /// A server whose copy is of an earlier generation may yet obey that, so its word is not final.
    pub(super) fn members(&self, now: Time, record: &Record) -> Members<'_> {
        let mut members = Members::new();
        for (server, report) in self.reports(now) {
            let ours =
                report.disk.version.filter(|it| it.generation == record.version().generation);
            let Some(version) = ours else { continue };
            // A copy from before a group's creation can tell only of an earlier one of that name.
            let knows =
                |it: &Name| record.lives().get(it).is_none_or(|it| it.ordered_at <= version.count);
            for (group, word) in report.groups.iter().filter(|(it, _)| knows(it)) {
                members.entry(group).or_default().push((server, version.count, word));
            }
        }
        members
    }

    /// An earlier group of the name may have had a tombstone too, so only a copy that has this one counts.
    fn cleanings<'a>(&'a self, now: Time, record: &'a Record) -> impl Iterator<Item = Change> {
        self.reports(now).flat_map(move |(server, report)| {
            let ours =
                report.disk.version.filter(|it| it.generation == record.version().generation);
            let is_news = move |group: &&Name| {
                record.lives().get(*group).is_some_and(|life| {
                    matches!(&life.stage, Stage::Removed(awaited) if awaited.contains(server))
                        && ours.is_some_and(|it| it.count >= life.ordered_at)
                })
            };
            let clean =
                |group: &Name| Change::Clean { group: group.clone(), server: server.clone() };
            report.cleaned.iter().filter(is_news).map(clean)
        })
    }

    /// The `stranded` stay, or their rack would cease to count as down.
    fn parkings(
        &self,
        now: Time,
        record: &Record,
        stranded: &BTreeSet<Name>,
    ) -> impl Iterator<Item = Change> {
        let (busy, patience) = (record.on_rosters(), record.replace_after());
        record.description().servers.keys().filter_map(move |server| {
            let report = self.fresh(now, server);
            if record.is_parked(server) {
                let is_back =
                    report.is_some_and(|it| !it.is_stopping) && !record.is_retired(server);
                return is_back.then(|| Change::Unpark(server.clone()));
            }
            let silence = now - self.heard.get(server).map_or(self.began, |it| it.at);
            let has_stopped = report.is_some_and(|it| it.is_stopping)
                || silence >= patience && !stranded.contains(server);
            (has_stopped && !busy.contains(server)).then(|| Change::Park(server.clone()))
        })
    }

    /// A server becomes a voter only once it has a copy, so no edit of an operator's can keep the next from being published.
    fn next_voters(&self, now: Time, record: &Record, published: Option<u64>) -> Option<Change> {
        let voters = &record.voters;
        if voters.former.is_some() {
            return (published >= Some(voters.since)).then_some(Change::DropFormerVoters);
        }
        let can_vote = |server: &Name| {
            let report = self.fresh(now, server).filter(|it| !it.is_stopping);
            report.is_some_and(|it| it.disk.vote().is_some())
        };
        let add = (record.description().servers.keys())
            .filter(|it| !voters.contains(it) && !record.is_parked(it) && can_vote(it));
        let add = Vec::from_iter(add.take(MOST_AT_ONCE).cloned());
        let remove = voters.present.iter().filter(|it| record.is_parked(it));
        let remove = Vec::from_iter(remove.take(MOST_AT_ONCE).cloned());
        let kept = voters.present.iter().filter(|it| remove.binary_search(it).is_err());
        let running = kept.filter(|it| self.fresh(now, it).is_some()).count() + add.len();
        let is_viable = 2 * running > voters.present.len() + add.len() - remove.len();
        (is_viable && add.len() + remove.len() > 0).then_some(Change::SetVoters { add, remove })
    }
}

/// Groups that are seen running for the first time, or under a new identity.
fn starts<'a>(record: &'a Record, members: &'a Members) -> impl Iterator<Item = Change> {
    let groups = record.description().groups.keys().filter(|it| !is_directory_group(it));
    groups.filter_map(|group| {
        let life = record.lives().get(group);
        members.get(group)?.iter().find_map(|(server, _, word)| {
            let identity = word.identity?;
            let is_news = life.map_or(word.app.is_some(), |it| {
                let is_ordered = match &it.stage {
                    Stage::Starting(processes) => processes.contains_key(*server),
                    _ => true,
                };
                is_ordered && !it.identities.contains(&identity)
            });
            is_news.then(|| Change::Run { group: group.clone(), identity, app: word.app.clone() })
        })
    })
}

/// A server has left a group once a majority of the wanted roster asks for that and has agreed on it, and no member says otherwise.
fn moves<'a>(record: &'a Record, members: &'a Members) -> impl Iterator<Item = Change> {
    record.description().groups.iter().flat_map(|(group, wanted)| {
        let members = members.get(group).map_or(&[][..], |it| it);
        let agreed = BTreeSet::from_iter(members.iter().flat_map(|it| &it.2.agreed));
        let changed_at = record.changed_at(&Key::Group(group.clone()));
        let followers = members.iter().filter(|(server, count, word)| {
            *count >= changed_at && word.is_following && wanted.roster.contains(server)
        });
        let has_moved = 2 * followers.count() > wanted.roster.len()
            && agreed == BTreeSet::from_iter(&wanted.roster);

        let mut changes = Vec::new();
        let is_new =
            |it: &Name| record.site(group, it) != Some(Site::Present) && !record.is_retired(it);
        for &server in agreed.iter().filter(|it| is_new(it)) {
            changes.push(Change::Arrive { group: group.clone(), server: server.clone() });
        }
        for (server, site) in record.sites.get(group).into_iter().flatten() {
            if has_moved && *site == Site::Present && !agreed.contains(server) {
                changes.push(Change::Leave { group: group.clone(), server: server.clone() });
            }
        }
        changes
    })
}
