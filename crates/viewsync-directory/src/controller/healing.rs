//! The controller's own changes to the rosters of groups that have `replicas` (D7). Each is one that `apply` could make.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use viewsync_proto::{Name, Time};

use super::brakes::Brakes;
use super::steps::Members;
use super::{Controller, SILENT_AFTER};
use crate::entry::Change;
use crate::placement::Placement;
use crate::record::Record;
use crate::version::{Version, is_directory_group};

/// One group in so many may be taking a newcomer.
const GROUPS_PER_MOVE: usize = 50;
/// A server that is still catching up gets at least this long.
const LONGEST_CATCH_UP: Duration = Duration::from_secs(3600);
/// A process that answers, and has failed to join a group, is given no other for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(3600);
/// The directory's size in a fleet that is too small for all its replicas. A fourth would add no safety.
pub(crate) const SMALL_DIRECTORY: usize = 3;

/// What the controller has seen so far. A new one begins every wait again.
#[derive(Debug, Default)]
pub(super) struct Healing {
    last_look: Option<(Time, Version)>,
    /// For each group and server, since when the group has been running without it.
    out_since: BTreeMap<(Name, Name), Time>,
    /// The servers of a zone do not all return at once, so their waits begin again when a brake lifts.
    braked_at: Time,
    shunned: BTreeMap<Name, (u64, Time)>,
    pub brakes: Brakes,
    /// The groups that need another server, if none can take them.
    unplaced: BTreeSet<Name>,
}

/// A group with `replicas` that has a primary.
struct Running<'a> {
    name: &'a Name,
    replicas: usize,
    wanted: &'a [Name],
    agreed: &'a [Name],
    members: BTreeSet<&'a Name>,
}

impl<'a> Running<'a> {
    fn all(record: &'a Record, members: &'a Members) -> impl Iterator<Item = Running<'a>> {
        record.description().groups.iter().filter_map(|(name, group)| {
            let (replicas, words) = (group.replicas?.into(), members.get(name)?);
            let agreed = &words.iter().max_by_key(|it| it.2.view)?.2.agreed;
            let members = words.iter().map(|it| it.0).filter(|it| agreed.contains(it)).collect();
            (!record.is_starting(name)).then_some(Running {
                name,
                replicas,
                wanted: &group.roster,
                agreed,
                members,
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
        let mut earlier = std::mem::take(&mut self.out_since);
        if self
            .last_look
            .replace((now, record.version()))
            .is_some_and(|it| now - it.0 >= SILENT_AFTER)
        {
            earlier.clear();
        }
        for group in &groups {
            for server in group.absentees().chain(group.newcomers()) {
                let key = (group.name.clone(), server.clone());
                self.out_since.insert(key.clone(), earlier.get(&key).copied().unwrap_or(now));
            }
        }
        let out = BTreeSet::from_iter(groups.iter().flat_map(Running::absentees));
        self.brakes = Brakes::of(record, |it| out.contains(it) || heard.is_silent(now, it));
        if self.brakes.reason.is_some() {
            self.braked_at = now;
        }
        self.shunned.retain(|_, (_, at)| now - *at < SHUNNED_FOR);
        self.unplaced.clear();
        if record.is_held() || !heard.has_heard_all(now, record) {
            return Vec::new();
        }
        let look = Look { now, heard, record, groups: &groups, out: &out };
        match self.withdrawals(&look) {
            changes if changes.is_empty() => self.moves(&look),
            changes => changes,
        }
    }

    fn is_overdue(&self, look: &Look, group: &Name, server: &Name, not_before: Time) -> bool {
        let is_learning =
            look.heard.fresh(look.now, server).is_some_and(|it| it.learning.contains(group));
        let patience = look.record.replace_after().max(if is_learning {
            LONGEST_CATCH_UP
        } else {
            Duration::ZERO
        });
        let since = self.out_since.get(&(group.clone(), server.clone()));
        since.is_some_and(|it| look.now - not_before.max(*it) >= patience)
    }

    fn shun(&mut self, look: &Look, server: &Name) {
        if let Some(report) =
            look.heard.fresh(look.now, server).filter(|_| !look.record.is_drained(server))
        {
            self.shunned.insert(server.clone(), (report.process, look.now));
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
        let mut arriving =
            BTreeSet::from_iter(look.groups.iter().flat_map(Running::newcomers).cloned());
        let most = (record.description().groups.len() / GROUPS_PER_MOVE).max(1);
        let mut placement = match needs.is_empty() {
            true => Placement::default(),
            false => Placement::of(record.description(), |it| {
                look.heard.may_take(look.now, record, self, it) && !look.out.contains(it)
            }),
        };
        for (need, group) in needs {
            let from = match need {
                Need::Shrink => {
                    let may_stay = |it: &Name| look.heard.may_take(look.now, record, self, it);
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
