//! A root's choice of the way to each member.
//!
//! Members that answer in time are split into branches, each with one of them as its [relay](Relays). Any other member is
//! *late*: nobody waits for it, and it relays for nobody. So when a relay stalls, its whole branch is late and is
//! written to directly, and all but the relay come back with their next answer. A member that stays
//! silent is tried through one relay after another, in case only a path is dead.

use std::time::Duration;

use tracing::debug;

use super::starved::Starved;
use crate::group::relays::Relays;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::timing::{DETOUR_LASTS, LONGEST_RETRY, SHORTEST_RETRY};
use crate::wire::Branch;

/// In a view no larger than this, a root writes to everyone itself.
pub(crate) const DIRECT_UP_TO: usize = 9;

/// How a wave reaches the members of a larger view.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Shape {
    /// By way of relays, which gather the answers. That spares the root the most.
    Tree,
    /// By way of relays, and everyone answers the root. That saves a hop, and the relays' wake-ups.
    Loop,
    /// The root writes to everyone, and stays awake until they have answered. That takes the fewest wake-ups.
    Star,
}

#[derive(Clone, Copy)]
struct Route {
    /// The latest wave that it has answered.
    answered: u64,
    /// Since when it has owed an answer by the present way.
    owed_since: Time,
    /// How many ways have failed since it last answered.
    failures: u32,
    /// How long its latest answer took. A way is given longer than that, or a slow member could never ask for a gap to be filled.
    took: Duration,
    /// Which way is tried, counting round through the relays and the direct path, and until when if it works.
    detours: usize,
    detour_until: Option<Time>,
}

pub(super) struct Routes {
    me: Rank,
    routes: Vec<Route>,
    pub relays: Relays,
    late: Ranks,
    /// These stay late even while they answer in time.
    pub starved: Starved,
    /// The latest wave, and those who have yet to answer it.
    stamp: u64,
    owing: Ranks,
}

impl Routes {
    pub fn new(size: usize, me: Rank, zones: Vec<Ranks>) -> Routes {
        let route = Route {
            answered: 0,
            owed_since: Time::NEVER,
            failures: 0,
            took: Duration::ZERO,
            detours: 0,
            detour_until: None,
        };
        let (late, starved, stamp, owing) = Default::default();
        let (routes, relays) = (vec![route; size], Relays::new(me, zones));
        Routes { me, routes, relays, late, starved, stamp, owing }
    }

    fn others(&self) -> Ranks {
        Ranks::all(self.routes.len()) - Ranks::only(self.me)
    }

    fn is_minority(&self, members: Ranks) -> bool {
        2 * members.len() < self.routes.len()
    }

    /// If most seem late, the fault is more likely this member's own.
    pub fn blamed(&self) -> Ranks {
        if self.is_minority(self.late) { self.late } else { Ranks::NONE }
    }

    /// Those that are blamed, and have not answered by a second way either. Not even the last shared root is chosen then.
    pub fn silent(&self) -> Ranks {
        self.blamed().iter().filter(|&it| self.routes[it].failures > 1).collect()
    }

    pub fn mark_late(&mut self, members: Ranks) {
        self.late = self.late | members;
    }

    pub fn is_any_owing(&self, members: Ranks) -> bool {
        !(self.owing & members).is_empty()
    }

    fn has_majority_answered(&self) -> bool {
        self.is_minority(self.owing)
    }

    /// Whether a majority has answered this wave or a later one.
    pub fn has_majority_seen(&self, stamp: u64) -> bool {
        self.is_minority(self.owing.iter().filter(|&it| self.routes[it].answered < stamp).collect())
    }

    /// Whether nobody is left who is worth waiting for.
    pub fn is_answered(&self) -> bool {
        self.has_majority_answered() && (self.owing - self.late).is_empty()
    }

    pub fn handle_answer(&mut self, now: Time, members: Ranks, stamp: u64, timeout: Duration) {
        let took = now - Time::from_micros(stamp);
        for member in (members & self.owing).iter() {
            let route = &mut self.routes[member];
            if stamp <= route.answered || stamp > self.stamp {
                continue;
            }
            (route.answered, route.owed_since, route.failures) = (stamp, now, 0);
            if stamp == self.stamp {
                route.owed_since = Time::NEVER;
                self.owing.remove(member);
            }
            route.took = took;
            let is_starved = self.starved.members.contains(member);
            if took < timeout && route.detour_until.is_none() && !is_starved {
                self.late.remove(member);
            }
            route.detour_until.take_if(|until| *until <= now);
        }
    }

    pub fn restart_clocks(&mut self, now: Time) {
        self.owing.iter().for_each(|it| self.routes[it].owed_since = now);
    }

    fn fails_at(&self, member: Rank, timeout: Duration) -> Time {
        let Route { owed_since, failures, took, .. } = self.routes[member];
        if !self.late.contains(member) {
            return owed_since + timeout;
        }
        let is_starved = self.starved.members.contains(member);
        let least = if is_starved { LONGEST_RETRY } else { SHORTEST_RETRY };
        let wait = timeout.max(least) * (1 << (failures / 2).min(8));
        owed_since + wait.min(LONGEST_RETRY).max(timeout).max(3 * took)
    }

    pub fn next_failure(&self, timeout: Duration) -> Time {
        let prompt = (self.owing - self.late).iter().min_by_key(|&it| self.routes[it].owed_since);
        let members = (self.owing & self.late).iter().chain(prompt);
        members.map(|it| self.fails_at(it, timeout)).min().unwrap_or(Time::NEVER)
    }

    /// Picks another way to each member that has had its time.
    pub fn reroute(&mut self, now: Time, timeout: Duration) {
        for member in self.owing.iter() {
            if now < self.fails_at(member, timeout) {
                continue;
            }
            let route = &mut self.routes[member];
            (route.owed_since, route.failures) = (now, route.failures + 1);
            if !self.late.contains(member) {
                debug!(member, "stopped waiting for a late member");
                self.late.insert(member);
                route.detours = 0;
            } else {
                debug!(member, "tried another relay to a silent member");
                (route.detours, route.detour_until) = (route.detours + 1, Some(now + DETOUR_LASTS));
            }
        }
    }

    /// Returns those to whom the root writes this wave, each with its branch. The `absent` may not have
    /// installed the view.
    pub fn begin_wave(
        &mut self,
        now: Time,
        stamp: u64,
        absent: Ranks,
        shape: Shape,
    ) -> Vec<(Rank, Branch)> {
        (self.stamp, self.owing) = (stamp, self.others());
        self.mark_late(self.starved.members & self.owing);
        for member in self.owing.iter() {
            self.routes[member].owed_since = now.min(self.routes[member].owed_since);
        }
        let prompt = self.others() - self.late - absent;
        let branch = Branch { answers_root: shape == Shape::Loop, ..Branch::default() };
        let is_direct = self.routes.len() <= DIRECT_UP_TO || shape == Shape::Star;
        let width = if is_direct { prompt.len() } else { prompt.len().isqrt() };
        let branches = self.relays.among(prompt, width).into_iter();
        let mut plan =
            Vec::from_iter(branches.map(|(it, awaited)| (it, Branch { awaited, ..branch })));
        let relays = plan.len();
        for member in (self.others() - prompt).iter() {
            let Route { detours, detour_until, .. } = self.routes[member];
            match detour_until.map(|_| detours % (relays + 1)).and_then(|it| it.checked_sub(1)) {
                Some(relay) => plan[relay].1.late.insert(member),
                None => plan.push((member, Branch::default())),
            }
        }
        plan
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::configuration::MAX_MEMBERS;

    #[test]
    fn a_wave_of_any_shape_reaches_everyone_once_and_a_small_view_has_no_relays() {
        for (size, root) in (3..=MAX_MEMBERS).flat_map(|size| [(size, 0), (size, size / 2)]) {
            for shape in [Shape::Tree, Shape::Loop, Shape::Star] {
                let zones = (0..3).map(|zone| (zone..size).step_by(3).collect()).collect();
                let (mut routes, mut reached) = (Routes::new(size, root, zones), Ranks::only(root));
                for (relay, it) in routes.begin_wave(Time::default(), 1, Ranks::NONE, shape) {
                    let branch = it.awaited | Ranks::only(relay);
                    assert!((reached & branch).is_empty() && size - branch.len() > size / 2);
                    assert!(size > DIRECT_UP_TO || it.awaited.is_empty());
                    reached = reached | branch;
                }
                assert_eq!(reached, Ranks::all(size));
            }
        }
    }
}
