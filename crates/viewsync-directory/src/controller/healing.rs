//! The controller's own changes to the rosters of groups that have `replicas` (D7). Each is one that `apply` could make.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::time::Duration;

use viewsync_proto::{Name, Time};

use super::brakes::Brakes;
use super::steps::Members;
use super::{Controller, SILENT_AFTER};
use crate::description::Key;
use crate::entry::Change;
use crate::placement::Placement;
use crate::record::Record;
use crate::version::{Version, is_directory_group};

/// One group in so many may be taking a newcomer.
const GROUPS_PER_MOVE: usize = 50;
/// A server that is still catching up gets at least this long.
const LONGEST_CATCH_UP: Duration = Duration::from_secs(3600);
/// One that has had to begin again so often is not catching up.
const MOST_FRESH_STARTS: u64 = 3;
/// A process that answers, and has failed to join a group, is the last choice for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(3600);
/// The directory's size in a fleet that is too small for all its replicas. A fourth would add no safety.
pub(crate) const SMALL_DIRECTORY: usize = 3;

/// What the controller has seen so far. A new one begins every wait again.
#[derive(Debug, Default)]
pub(super) struct Healing {
    last_look: Option<(Time, Version)>,
    /// By group and server.
    absences: BTreeMap<(Name, Name), Absence>,
    /// The servers of a zone do not all return at once, so their waits begin again when a brake lifts.
    braked_at: Time,
    shunned: BTreeMap<Name, (u64, Time)>,
    pub brakes: Brakes,
    /// The groups that need another server, if none can take them.
    unplaced: BTreeSet<Name>,
}

/// A group has been running without a server that it has, or is to have.
#[derive(Debug, Clone, Copy)]
struct Absence {
    since: Time,
    /// The last time at which it could not have joined, through no fault of its own.
    excused_at: Time,
    /// Its process and that one's count of beginnings, when it was first seen to be catching up.
    first_try: Option<(u64, u64)>,
    is_catching_up: bool,
}

impl Absence {
    fn observe(&mut self, look: &Look, group: &Running, server: &Name) {
        self.is_catching_up = false;
        let Some(report) = look.heard.fresh(look.now, server) else { return };
        if report.learning.contains(group.name) {
            let count = report.catch_ups.as_ref().and_then(|it| it.get(group.name));
            let count = count.copied().unwrap_or(0);
            let (process, first) = *self.first_try.get_or_insert((report.process, count));
            self.is_catching_up = process == report.process && count < first + MOST_FRESH_STARTS;
        }
        let is_willing = report.disk.version.is_some_and(|it| it.count >= group.changed_at)
            && !report.waiting.contains_key(&Key::Group(group.name.clone()));
        let is_uninvited = !group.agreed.contains(server) && self.first_try.is_none();
        if is_willing && is_uninvited && group.is_held_up {
            self.excused_at = look.now;
        }
    }
}

/// A group with `replicas` that has a primary.
struct Running<'a> {
    name: &'a Name,
    replicas: usize,
    wanted: &'a [Name],
    agreed: &'a [Name],
    /// A member that cannot report still serves, so its group's word for it is enough.
    members: BTreeSet<&'a Name>,
    /// The count of the version that last changed it.
    changed_at: u64,
    /// Some member does not ask for the wanted roster, so a newcomer may not have been invited.
    is_held_up: bool,
}

impl<'a> Running<'a> {
    fn all(record: &'a Record, members: &'a Members) -> impl Iterator<Item = Running<'a>> {
        record.description().groups.iter().filter_map(|(name, group)| {
            let (replicas, words) = (group.replicas?.into(), members.get(name)?);
            let latest = words.iter().max_by_key(|it| (it.2.view, it.2.absent.is_some()))?.2;
            let is_member = |server: &&Name| {
                latest.absent.as_ref().is_some_and(|it| !it.contains(server))
                    || words.iter().any(|it| it.0 == *server)
            };
            let members = BTreeSet::from_iter(latest.agreed.iter().filter(is_member));
            let changed_at = record.changed_at(&Key::Group(name.clone()));
            let followers = words.iter().filter(|(server, count, word)| {
                members.contains(server) && *count >= changed_at && word.is_following
            });
            (!record.is_starting(name)).then_some(Running {
                name,
                replicas,
                wanted: &group.roster,
                agreed: &latest.agreed,
                is_held_up: followers.count() < members.len(),
                members,
                changed_at,
            })
        })
    }

    fn newcomers(&self) -> impl Iterator<Item = &'a Name> {
        self.wanted.iter().filter(|it| !self.agreed.contains(it))
    }

    /// A group drops a server only for a roster of which a majority is running.
    fn can_move(&self) -> bool {
        2 * self.wanted.iter().filter(|it| self.members.contains(it)).count() > self.wanted.len()
    }

    fn absentees(&self) -> impl Iterator<Item = &'a Name> {
        self.agreed.iter().filter(|it| !self.members.contains(it))
    }
}

/// The most urgent comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need<'a> {
    Shrink,
    ReplaceAbsent(&'a Name),
    Grow,
    ReplaceLeaving(&'a Name),
    Rebalance,
}

impl Healing {
    /// As of this version, or else none.
    pub fn unplaced(&self, version: Version) -> BTreeSet<Name> {
        let is_current = self.last_look.is_some_and(|it| it.1 == version);
        if is_current { self.unplaced.clone() } else { BTreeSet::new() }
    }

    /// Call it at each step of a controller that can publish. It forgets every wait after a gap in those.
    pub fn look(
        &mut self,
        now: Time,
        heard: &Controller,
        record: &Record,
        members: &Members,
    ) -> Vec<Change> {
        let groups = Vec::from_iter(Running::all(record, members));
        let mut earlier = std::mem::take(&mut self.absences);
        if self
            .last_look
            .replace((now, record.version()))
            .is_some_and(|it| now - it.0 >= SILENT_AFTER)
        {
            earlier.clear();
        }
        let out = BTreeSet::from_iter(groups.iter().flat_map(Running::absentees));
        let look = Look { now, heard, record, groups: &groups, out: &out };
        let new = Absence { since: now, excused_at: now, first_try: None, is_catching_up: false };
        for group in &groups {
            for server in group.absentees().chain(group.newcomers()) {
                let key = (group.name.clone(), server.clone());
                let mut absence = earlier.remove(&key).unwrap_or(new);
                absence.observe(&look, group, server);
                self.absences.insert(key, absence);
            }
        }
        self.brakes = Brakes::of(record, |it| out.contains(it) || heard.is_silent(now, it));
        if self.brakes.reason.is_some() {
            self.braked_at = now;
        }
        self.shunned.retain(|_, (_, at)| now - *at < SHUNNED_FOR);
        self.unplaced.clear();
        if record.is_held() || !heard.has_heard_all(now, record) {
            return Vec::new();
        }
        match self.withdrawals(&look) {
            changes if changes.is_empty() => self.moves(&look),
            changes => changes,
        }
    }

    fn is_overdue(&self, look: &Look, group: &Name, server: &Name, not_before: Time) -> bool {
        self.absences.get(&(group.clone(), server.clone())).is_some_and(|it| {
            let least = if it.is_catching_up { LONGEST_CATCH_UP } else { Duration::ZERO };
            look.now - not_before.max(it.excused_at) >= look.record.replace_after().max(least)
        })
    }

    fn shun(&mut self, look: &Look, server: &Name) {
        if let Some(report) =
            look.heard.fresh(look.now, server).filter(|_| !look.record.is_drained(server))
        {
            self.shunned.insert(server.clone(), (report.process, look.now));
        }
    }

    /// With nobody else to choose, the one that failed longest ago is tried again, since it may have been mended.
    fn forgive(&mut self, look: &Look, is_of_use: impl Fn(&Name) -> bool) {
        let due = self.shunned.iter().filter(|(server, (_, at))| {
            look.now - *at >= look.record.replace_after()
                && look.heard.may_take(look.now, look.record, server)
                && is_of_use(server)
        });
        if let Some(server) = due.min_by_key(|it| it.1.1).map(|it| it.0.clone()) {
            self.shunned.remove(&server);
        }
    }

    pub fn cannot_move_the_directory(&self, record: &Record) -> bool {
        record.is_held() || self.unplaced.contains(&record.directory_group())
    }

    pub fn is_shunned(&self, server: &Name, process: u64) -> bool {
        self.shunned.get(server).is_some_and(|it| it.0 == process)
    }

    /// A move to a newcomer that cannot join would wait for ever.
    fn withdrawals(&mut self, look: &Look) -> Vec<Change> {
        let (mut changes, record) = (Vec::new(), look.record);
        for group in look.groups {
            let has_failed = |it: &&Name| {
                record.is_drained(it) || self.is_overdue(look, group.name, it, Time::default())
            };
            let is_listed =
                |it: &Name| record.description().servers.contains_key(it) && !record.is_retired(it);
            if let Some(server) =
                group.newcomers().find(has_failed).filter(|_| group.agreed.iter().all(is_listed))
            {
                self.shun(look, server);
                changes.push(Change::Place {
                    group: group.name.clone(),
                    roster: group.agreed.to_vec(),
                });
            }
        }
        changes
    }

    fn need<'a>(&self, look: &Look, group: &Running<'a>) -> Option<Need<'a>> {
        let record = look.record;
        // Or a server that is scaled in would count towards restarts for as long as a dead one does.
        let is_scaled_in = |it: &Name| {
            is_directory_group(group.name)
                && look.heard.fresh(look.now, it).is_some_and(|it| it.is_stopping)
                && record.can_park(it)
        };
        let is_leaving = |it: &&Name| record.is_drained(it) || is_scaled_in(it);
        let is_lost =
            |it: &&Name| is_leaving(it) || self.is_overdue(look, group.name, it, self.braked_at);
        let is_wanted = |it: &&Name| group.wanted.contains(it);
        let is_usable = |it: &&Name| !record.is_parked(it) && !is_lost(it);
        let lacks_servers = || {
            record.description().servers.keys().filter(is_usable).nth(group.replicas - 1).is_none()
        };
        let is_small = is_directory_group(group.name) && lacks_servers();
        let size = if is_small { group.replicas.min(SMALL_DIRECTORY) } else { group.replicas };
        if group.wanted.len() > size {
            Some(Need::Shrink)
        } else if let Some(server) = group.absentees().filter(is_wanted).find(is_lost) {
            Some(Need::ReplaceAbsent(server))
        } else if group.wanted.len() < size {
            Some(Need::Grow)
        } else if let Some(server) = group.wanted.iter().find(is_leaving) {
            Some(Need::ReplaceLeaving(server))
        } else {
            let is_calm = self.brakes.reason.is_none() && group.absentees().next().is_none();
            (record.is_rebalancing() && is_calm).then_some(Need::Rebalance)
        }
    }

    fn moves(&mut self, look: &Look) -> Vec<Change> {
        let (record, mut changes) = (look.record, Vec::new());
        let is_settled =
            |it: &&Running| it.newcomers().next().is_none() && !record.is_leaving(it.name);
        // A move that cannot end must not hold up the replacement that would let it.
        let is_stuck = |it: &&Running| it.newcomers().next().is_none() && !it.can_move();
        let free = look.groups.iter().filter(|it| is_settled(it) || is_stuck(it));
        let needs = free.filter_map(|it| Some((self.need(look, it)?, it)));
        let mut needs = Vec::from_iter(needs);
        needs.sort_by_key(|(need, group)| (*need, group.members.len()));
        // A slow move gives up its turn, and its newcomer takes no other group meanwhile.
        let (mut arriving, mut slow) = (BTreeSet::new(), BTreeSet::new());
        for (group, server) in look.groups.iter().flat_map(|it| repeat(it).zip(it.newcomers())) {
            let since = self.absences[&(group.name.clone(), server.clone())].since;
            let is_slow = look.now - since >= record.replace_after();
            if is_slow { &mut slow } else { &mut arriving }.insert(server.clone());
        }
        let is_free = |it: &Name| !look.out.contains(it) && !slow.contains(it);
        let most = (record.description().groups.len() / GROUPS_PER_MOVE).max(1);
        let mut placement = match needs.is_empty() {
            true => Placement::default(),
            false => Placement::of(record.description(), |it| {
                look.heard.is_a_good_choice(look.now, record, self, it) && is_free(it)
            }),
        };
        for (need, group) in needs {
            let from = match need {
                Need::Shrink => {
                    let may_stay =
                        |it: &Name| look.heard.is_a_good_choice(look.now, record, self, it);
                    let is_kept = |it: &&Name| (group.members.contains(it), may_stay(it));
                    placement.worst_first(group.wanted).into_iter().min_by_key(is_kept).cloned()
                }
                _ if arriving.len() >= most => break,
                Need::ReplaceAbsent(server) | Need::ReplaceLeaving(server) => Some(server.clone()),
                Need::Grow => None,
                Need::Rebalance => match placement.improvement(group.name, group.wanted) {
                    Some(swap) => Some(swap.from),
                    None => continue,
                },
            };
            let to = match placement.newcomer(group.wanted, from.as_ref()).cloned() {
                _ if need == Need::Shrink => None,
                Some(to) if arriving.insert(to.clone()) => Some(to),
                Some(_) => continue,
                None => {
                    self.unplaced.insert(group.name.clone());
                    self.forgive(look, |it| is_free(it) && !group.wanted.contains(it));
                    continue;
                }
            };
            if let Need::ReplaceAbsent(server) = need {
                self.shun(look, server);
            }
            let mut roster = group.wanted.to_vec();
            placement.replace(group.name, &mut roster, from.as_ref(), to.as_ref());
            changes.push(Change::Place { group: group.name.clone(), roster });
        }
        let is_at_rest = changes.is_empty()
            && look.groups.iter().all(|it| is_settled(&it))
            && self.brakes.reason.is_none();
        changes.extend(
            (record.is_rebalancing() && is_at_rest).then_some(Change::SetRebalancing(false)),
        );
        changes
    }
}

struct Look<'a> {
    now: Time,
    heard: &'a Controller,
    record: &'a Record,
    groups: &'a [Running<'a>],
    /// The servers that some running group lacks.
    out: &'a BTreeSet<&'a Name>,
}
