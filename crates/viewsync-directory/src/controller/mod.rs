//! The directory's owner, which turns the record and servers' reports into offers and next steps.

mod brakes;
mod commands;
mod healing;
mod roll_call;
mod steps;
mod summary;

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_proto::{Name, Time};

use self::healing::Healing;
pub(crate) use self::healing::SMALL_DIRECTORY;
pub use self::summary::Summary;
use crate::description::Description;
use crate::directory::Directory;
use crate::edit::{Edit, Refusal, Trouble};
use crate::entry::Entry;
use crate::life::Stage;
use crate::message::{Offer, Report};
use crate::record::Record;
use crate::version::Version;

/// How often a server reports when nothing has changed.
pub const REPORT_EVERY: Duration = Duration::from_secs(2);
/// A server is silent once it has missed a few reports.
const SILENT_AFTER: Duration = REPORT_EVERY.saturating_mul(5);

/// It keeps nothing that a new owner could not learn from the next reports, and two at once do no harm.
///
/// Pass the member's own [`Directory`] to each call. Broadcast each [`Entry`] that it returns, one at a time.
#[derive(Debug)]
pub struct Controller {
    began: Time,
    heard: BTreeMap<Name, Heard>,
    published: Option<u64>,
    healing: Healing,
    /// The application must check its own part of the record, and so it ends each doubt.
    has_custodian: bool,
    /// The version for which the roll call was last seen to wait for nothing else.
    awaits_custodian_at: Option<Version>,
}

#[derive(Debug)]
struct Heard {
    at: Time,
    report: Report,
    /// Whether a barrier has passed since this process first reported.
    is_behind_barrier: bool,
}

/// The processes that wait for a barrier, before they can be given a copy of their own.
#[derive(Debug)]
pub struct Barrier(Vec<(Name, u64)>);

impl Controller {
    /// Call as this member becomes the owner.
    pub fn new(now: Time) -> Controller {
        Controller {
            began: now,
            heard: BTreeMap::new(),
            published: None,
            healing: Healing::default(),
            has_custodian: false,
            awaits_custodian_at: None,
        }
    }

    /// The same, beside an application that keeps [`Custody`](crate::Custody), and will [settle](Controller::settle) that.
    pub fn with_custodian(now: Time) -> Controller {
        Controller { has_custodian: true, ..Controller::new(now) }
    }

    /// Takes a server's report, unless the record has no such server. Returns whether it is news.
    pub fn handle_report(
        &mut self,
        now: Time,
        directory: &Directory,
        from: &Name,
        report: Report,
    ) -> bool {
        let (record, is_news) = (directory.record(), self.fresh(now, from) != Some(&report));
        if record.description().servers.contains_key(from) && !record.is_retired(from) {
            let is_behind_barrier = (self.heard.get(from))
                .is_some_and(|it| it.is_behind_barrier && it.report.process == report.process);
            self.heard.insert(from.clone(), Heard { at: now, report, is_behind_barrier });
        }
        is_news
    }

    /// What to send a server: in reply to its report, and whenever the record or [`Controller::published`] changes.
    pub fn offer(&self, directory: &Directory, to: &Name) -> Offer {
        let Some(heard) = self.heard.get(to).filter(|_| !directory.may_have_lost()) else {
            return Offer { may_stop: directory.may_have_lost(), ..Offer::default() };
        };
        let (record, Report { disk, process, is_stopping, .. }) =
            (directory.record(), &heard.report);
        if trouble_with(record, to, &heard.report).is_some() {
            return Offer { may_stop: true, ..Offer::default() };
        }
        let is_parked = record.is_parked(to) && !record.is_voter(to);
        let is_needed = || {
            !record.can_park(to)
                || self.healing.cannot_move_the_directory(record) && record.is_on_a_roster(to)
        };
        Offer {
            given_to: (heard.is_behind_barrier && disk.vote().is_none()).then_some(*process),
            may_stop: *is_stopping && (is_parked || is_needed()),
            published: self.published.and_then(|it| record.history.at(it)),
            ..directory.offer(disk.version)
        }
    }

    /// If this returns something, begin a barrier in the directory's group.
    ///
    /// An empty disk's last process may have acknowledged any version so far. Only a barrier shows that this member has
    /// them all, and has not been replaced as the owner meanwhile.
    pub fn poll_barrier(&self) -> Option<Barrier> {
        let waiting = (self.heard.iter())
            .filter(|(_, it)| !it.is_behind_barrier && it.report.disk.vote().is_none())
            .map(|(server, it)| (server.clone(), it.report.process));
        Some(Barrier(waiting.collect())).filter(|it| !it.0.is_empty())
    }

    /// Call once it has passed, and the directory has every entry that was delivered before it.
    pub fn handle_barrier_passed(&mut self, barrier: Barrier) {
        for (server, process) in barrier.0 {
            if let Some(heard) = self.heard.get_mut(&server) {
                heard.is_behind_barrier |= heard.report.process == process;
            }
        }
    }

    /// The count of the newest version that a majority of the voters is known to have synced (D2).
    pub fn published(&mut self, directory: &Directory) -> Option<u64> {
        let record = directory.record();
        let synced = |server: &Name| {
            let version = self.heard.get(server)?.report.disk.vote()?;
            let is_ours = version.generation == record.version().generation;
            (is_ours && record.extends(version)).then_some(version.count)
        };
        self.published = self.published.max(record.voters.highest_held(synced));
        self.published
    }

    /// Whether what this version of the directory orders may now be done, even if that cannot be undone.
    pub fn may_act_on(&mut self, directory: &Directory) -> bool {
        let record = directory.record();
        !record.is_in_doubt() && self.published(directory) == Some(record.version().count)
    }

    /// Whether a majority of the voters is reporting, with copies. If not, `force` must first adopt.
    pub fn can_publish(&self, now: Time, directory: &Directory) -> bool {
        let has_vote = |it: &Name| self.fresh(now, it).is_some_and(|it| it.disk.vote().is_some());
        self.trouble(now, directory).is_none() && directory.record().voters.are_met(1, has_vote)
    }

    /// What keeps the directory from editing, for `status` to show.
    pub fn trouble(&self, now: Time, directory: &Directory) -> Option<Trouble> {
        if directory.may_have_lost() {
            return Some(Trouble::MayHaveLost);
        }
        self.reports(now).find_map(|(from, report)| trouble_with(directory.record(), from, report))
    }

    /// The latest report of each server that is not silent.
    pub fn reports(&self, now: Time) -> impl Iterator<Item = (&Name, &Report)> {
        let fresh = self.heard.iter().filter(move |(_, it)| now - it.at < SILENT_AFTER);
        fresh.map(|(server, it)| (server, &it.report))
    }

    /// The servers that may not know where to report, parked ones included.
    pub fn silent(&self, now: Time, directory: &Directory) -> Vec<Name> {
        let record = directory.record();
        let is_heard =
            |it: &Name| self.heard.get(it).is_some_and(|it| now - it.at < 2 * REPORT_EVERY);
        let servers = record.description().servers.keys();
        servers.filter(|it| !is_heard(it) && !record.is_retired(it)).cloned().collect()
    }

    /// A new controller cannot tell a dead server from one that has yet to find it.
    fn may_yet_report(&self, now: Time, server: &Name) -> bool {
        !self.heard.contains_key(server) && now - self.began < SILENT_AFTER
    }

    fn has_heard_all(&self, now: Time, record: &Record) -> bool {
        let mut servers = record.description().servers.keys();
        now - self.began >= SILENT_AFTER
            || servers.all(|it| self.heard.contains_key(it) || record.is_parked(it))
    }

    fn is_silent(&self, now: Time, server: &Name) -> bool {
        self.fresh(now, server).is_none() && !self.may_yet_report(now, server)
    }

    /// Whether the controller may put a group there.
    fn may_take(&self, now: Time, record: &Record, server: &Name) -> bool {
        let is_fit = |it: &Report| {
            !it.is_stopping
                && it.disk.version.is_some()
                && (it.disk.can_call_the_roll() || !record.is_in_doubt())
        };
        self.fresh(now, server).is_some_and(is_fit)
            && !record.is_drained(server)
            && !record.is_parked(server)
    }

    /// The same, unless it has lately failed to join one.
    fn is_a_good_choice(&self, now: Time, record: &Record, healing: &Healing, it: &Name) -> bool {
        self.may_take(now, record, it)
            && self.fresh(now, it).is_some_and(|report| !healing.is_shunned(it, report.process))
    }

    fn fresh(&self, now: Time, server: &Name) -> Option<&Report> {
        self.heard.get(server).filter(|it| now - it.at < SILENT_AFTER).map(|it| &it.report)
    }

    /// The entry that makes an operator's edit, or `None` if that changes nothing. `check` has the library's and the
    /// application's rules, and is given the whole result. If another entry gets there first, call this again.
    pub fn edit(
        &self,
        now: Time,
        directory: &Directory,
        edit: &Edit,
        check: impl FnOnce(&Description) -> Result<(), String>,
    ) -> Result<Option<Entry>, Refusal> {
        let record = self.editable(now, directory)?;
        let is_there = |(server, process): (&Name, &u64)| {
            self.fresh(now, server)
                .map_or(self.may_yet_report(now, server), |it| it.process == *process)
        };
        let may_yet_start = |group: &Name| match record.lives().get(group).map(|it| &it.stage) {
            Some(Stage::Starting(processes)) => {
                !record.is_in_doubt() && processes.iter().all(is_there)
            }
            _ => false,
        };
        let entry = record.prepare(edit, may_yet_start, check)?;
        edit.items
            .servers
            .iter()
            .try_for_each(|(name, it)| self.check_port(now, record, name, it))?;
        Ok(entry)
    }
}

fn trouble_with(record: &Record, server: &Name, report: &Report) -> Option<Trouble> {
    if report.disk.promise > record.version().generation {
        Some(Trouble::Superseded(server.clone()))
    } else if report.disk.version.is_some_and(|it| !record.history.supersedes(it))
        || report.disk.casts_doubt_on(record)
    {
        Some(Trouble::Branched(server.clone()))
    } else {
        None
    }
}
