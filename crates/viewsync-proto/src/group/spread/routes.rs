//! A root's choice of the way to each member.
//!
//! A large view is dealt into branches once, and each has one of its members as its [relay](Relays). A member that does
//! not answer in time is *late*: nobody waits for it, and it relays for nobody, but it keeps its way. So lateness adds no
//! copy to a link that may be full already. Only silence changes a way:
//!
//! - A relay whose branch falls silent gives way to another member of that branch.
//! - A member that stays silent behind a relay that answers is tried by one *detour* after another, in case only a path is
//!   dead. Each branch has one detour at a time, within its zone if possible, and only there under pressure.
//!
//! Where the root writes to everyone, each member is a branch by itself, and a detour takes the place of that write.

use std::time::Duration;

use tracing::debug;

use crate::group::context::Context;
use crate::group::relays::Relays;
use crate::ranks::{Rank, Ranks};
use crate::slowness::Pressure;
use crate::time::Time;
use crate::timing::{DETOUR_LASTS, LONGEST_RETRY, SHORTEST_RETRY};
use crate::view::View;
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
    /// How many detours have been tried, and until when the latest is kept if it works.
    detours: usize,
    detour_until: Option<Time>,
    /// Until when it is passed over, since its branch fell silent while it was the relay.
    deposed_until: Time,
}

/// The members of a branch, in the order in which they would be its relay, and the one that is.
struct Subtree {
    order: Vec<Rank>,
    members: Ranks,
    relay: Rank,
}

pub(super) struct Routes {
    me: Rank,
    routes: Vec<Route>,
    pub relays: Relays,
    /// The branches of the latest wave, and about how many it was meant to have.
    subtrees: Vec<Subtree>,
    width: usize,
    /// The slow are among these, even while they answer in time.
    late: Ranks,
    is_calm: bool,
    review_at: Time,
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
            deposed_until: Time::default(),
        };
        let (subtrees, width, late, review_at, stamp, owing) = Default::default();
        let (routes, relays) = (vec![route; size], Relays::new(me, zones));
        Routes { me, routes, relays, subtrees, width, late, is_calm: true, review_at, stamp, owing }
    }

    /// Returns the members that are slow, which may include this one.
    pub fn review(&mut self, cx: &Context, view: &View) -> Ranks {
        if cx.now >= self.review_at {
            self.review_at = cx.now + cx.tick() / 2;
            self.is_calm = cx.pressure() == Pressure::Calm;
            self.relays.find_slow(cx, view);
        }
        self.relays.slow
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
            if took < timeout && route.detour_until.is_none() && !self.relays.slow.contains(member)
            {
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
        // A new way would only send a slow member again what is waiting in its socket. But others may be behind it.
        let leads = |it: &Subtree| it.relay == member && it.members.len() > 1;
        let is_borne = self.relays.slow.contains(member) && !self.subtrees.iter().any(leads);
        let least = if is_borne { LONGEST_RETRY } else { SHORTEST_RETRY };
        let wait = timeout.max(least) * (1 << (failures / 2).min(8));
        owed_since + wait.min(LONGEST_RETRY).max(timeout).max(3 * took)
    }

    pub fn next_failure(&self, timeout: Duration) -> Time {
        let prompt = (self.owing - self.late).iter().min_by_key(|&it| self.routes[it].owed_since);
        let members = (self.owing & self.late).iter().chain(prompt);
        members.map(|it| self.fails_at(it, timeout)).min().unwrap_or(Time::NEVER)
    }

    /// Deals with each member that has had its time. Returns whether any is to have another way.
    pub fn reroute(&mut self, now: Time, timeout: Duration) -> bool {
        let failed =
            Ranks::from_iter(self.owing.iter().filter(|&it| now >= self.fails_at(it, timeout)));
        let mut silent = failed & self.late;
        for member in failed.iter() {
            let route = &mut self.routes[member];
            (route.owed_since, route.failures) = (now, route.failures + 1);
            if !self.late.contains(member) {
                debug!(member, "stopped waiting for a late member");
                route.detours = 0;
            }
        }
        self.mark_late(failed);
        let mut is_any_deposed = false;
        for index in 0..self.subtrees.len() {
            let Subtree { members, relay, .. } = self.subtrees[index];
            if members.len() == 1 {
                continue;
            }
            if self.is_relay_to_blame(index, failed - silent, silent) {
                self.depose(now, index);
                is_any_deposed = true;
            }
            if self.late.contains(relay) {
                silent = silent - members;
            }
        }
        for member in silent.iter() {
            debug!(member, "tried another relay to a silent member");
            let route = &mut self.routes[member];
            (route.detours, route.detour_until) = (route.detours + 1, Some(now + DETOUR_LASTS));
        }
        is_any_deposed || !silent.is_empty()
    }

    /// These members have just become `late`, or were so already and have stayed `silent`.
    fn is_relay_to_blame(&self, index: usize, late: Ranks, silent: Ranks) -> bool {
        let Subtree { members, relay, .. } = self.subtrees[index];
        // A leaf may only be cut off from this relay. That is rare, so under pressure it is not suspected.
        let suspects = if self.is_calm { members - self.relays.slow } else { Ranks::only(relay) };
        // If no majority has answered the same wave, the trouble is more likely a queue that all ways share.
        let stands_out = |it: Rank| self.has_majority_seen(self.routes[it].answered + 1);
        silent.contains(relay) || (late & suspects).iter().any(stands_out)
    }

    fn depose(&mut self, now: Time, index: usize) {
        let Subtree { order, members, relay } = &mut self.subtrees[index];
        debug!(member = *relay, "replaced a relay whose branch was silent");
        self.routes[*relay].deposed_until = now + DETOUR_LASTS;
        (*members & self.owing).iter().for_each(|it| self.routes[it].owed_since = now);
        let unfitness = |&it: &Rank| {
            let (route, is_slow) = (self.routes[it], self.relays.slow.contains(it));
            (route.deposed_until.max(now), is_slow, route.detour_until.is_some(), route.failures)
        };
        let others = order.iter().copied().filter(|it| it != relay);
        *relay = others.min_by_key(unfitness).unwrap_or(*relay);
    }

    /// Gives each branch its first member that is fit. One that has none keeps its relay, unless that is slow and
    /// another is answering.
    fn choose_relays(&mut self, now: Time, width: usize, prompt: Ranks) {
        if std::mem::replace(&mut self.width, width) != width {
            let dealt = self.relays.deal(self.others(), width);
            self.subtrees.clear();
            self.subtrees.extend(dealt.into_iter().map(|order| Subtree {
                members: order.iter().copied().collect(),
                relay: order[0],
                order,
            }));
        }
        let slow = self.relays.slow;
        for Subtree { order, relay, .. } in &mut self.subtrees {
            let is_fit = |&it: &Rank| prompt.contains(it) && self.routes[it].deposed_until <= now;
            let is_quicker = |&it: &Rank| {
                slow.contains(*relay) && !slow.contains(it) && self.routes[it].failures == 0
            };
            let mut order = order.iter().copied();
            let chosen = order.clone().find(is_fit).or_else(|| order.find(is_quicker));
            *relay = chosen.unwrap_or(*relay);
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
        self.mark_late(self.relays.slow & self.owing);
        for member in self.owing.iter() {
            self.routes[member].owed_since = now.min(self.routes[member].owed_since);
        }
        let (others, prompt) = (self.others().len(), self.others() - self.late - absent);
        let is_direct = self.routes.len() <= DIRECT_UP_TO || shape == Shape::Star;
        self.choose_relays(now, if is_direct { others } else { others.isqrt() }, prompt);

        let astray: Ranks =
            self.late.iter().filter(|&it| self.routes[it].detour_until.is_some()).collect();
        let answers_root = shape == Shape::Loop;
        // The strays are those who leave their branches, each with who would have written to it.
        let (mut plan, mut strays) = (Vec::with_capacity(self.subtrees.len()), Vec::new());
        for &Subtree { members, relay, .. } in &self.subtrees {
            let mut leaves = members - Ranks::only(relay);
            if leaves.is_empty() && astray.contains(relay) {
                strays.push((relay, self.me));
                continue;
            }
            let stray =
                (leaves & (astray | absent)).iter().min_by_key(|&it| self.routes[it].failures);
            if let Some(stray) = stray.filter(|_| prompt.contains(relay)) {
                leaves.remove(stray);
                strays.push((stray, relay));
            }
            // Where everyone answers the root, no relay waits, and a late member's answers keep their way too.
            let awaited = if answers_root { leaves - astray } else { leaves & prompt };
            plan.push((relay, Branch { awaited, late: leaves - awaited, answers_root }));
        }
        for (member, home) in strays {
            let host =
                if astray.contains(member) { self.detour(member, home, prompt) } else { self.me };
            match plan.iter_mut().find(|it| it.0 == host) {
                Some((_, branch)) => branch.late.insert(member),
                None => plan.push((member, Branch::default())),
            }
        }
        plan
    }

    /// Who is to write to a member in place of its `home`: a `prompt` relay, or the root. The count goes round
    /// through those that add no crossing between zones, then the others, and then its home again.
    fn detour(&self, member: Rank, home: Rank, prompt: Ranks) -> Rank {
        let zone = self.relays.zone_of(member);
        let relays = self.subtrees.iter().map(|it| it.relay).filter(|&it| prompt.contains(it));
        let hosts = [self.me].into_iter().chain(relays).filter(|&it| it != home);
        let (mut ways, far): (Vec<_>, Vec<_>) = hosts.partition(|&it| zone.contains(it));
        if self.is_calm || !zone.contains(home) {
            ways.extend(far);
        }
        ways.insert(0, home);
        ways[self.routes[member].detours % ways.len()]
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

    /// Whoever is silent, and for however long.
    #[test]
    fn a_wave_crosses_to_a_zone_once_for_each_branch_under_pressure_and_otherwise_twice_at_most() {
        let (mut dice, timeout) = (fastrand::Rng::with_seed(1), Duration::from_millis(3));
        for run in 0..400 {
            let (size, shape) =
                (dice.usize(15..=MAX_MEMBERS), [Shape::Tree, Shape::Loop][run / 2 % 2]);
            let zones = (0..3).map(|zone| (zone..size).step_by(3).collect()).collect();
            let (mut routes, mut now, mut usual) =
                (Routes::new(size, 0, zones), Time::default(), None);
            let silent = Ranks::from_iter((0..dice.usize(..2 * size)).map(|_| dice.usize(..size)));
            routes.is_calm = run % 2 == 0;
            for _ in 0..100 {
                now = now + timeout;
                routes.reroute(now, timeout);
                let (mut reached, mut crossings) = (Ranks::only(0), 0);
                for (relay, it) in routes.begin_wave(now, now.as_micros(), Ranks::NONE, shape) {
                    let leaves = (it.awaited | it.late).iter().map(|leaf| (relay, leaf));
                    for (from, to) in leaves.chain([(0, relay)]) {
                        assert!(!reached.contains(to));
                        reached.insert(to);
                        crossings += usize::from(from % 3 != to % 3);
                    }
                }
                let most = *usual.get_or_insert(crossings);
                let most = if routes.is_calm { 2 * routes.subtrees.len() } else { most };
                assert!(
                    reached == Ranks::all(size) && crossings <= most,
                    "{crossings} in run {run}"
                );
                routes.handle_answer(now, reached - silent, now.as_micros(), timeout);
            }
        }
    }

    #[test]
    fn a_slow_member_is_not_left_behind_a_silent_relay_though_no_other_could_take_its_place() {
        for slow in [Ranks::all(13) - Ranks::only(12), Ranks::all(13)] {
            let (mut routes, timeout) = (Routes::new(13, 0, vec![Ranks::all(13)]), SHORTEST_RETRY);
            routes.relays.slow = slow;
            for turn in 1..400 {
                let now = Time::default() + turn * timeout;
                routes.reroute(now, timeout);
                let plan = routes.begin_wave(now, now.as_micros(), Ranks::NONE, Shape::Tree);
                let branch = plan.iter().find(|it| it.0 == 12).map(|it| it.1.awaited | it.1.late);
                let unreached = branch.unwrap_or_default() | Ranks::only(12);
                assert!(turn == 1 || unreached.len() == 1, "wave {turn} is stuck at the relay");
                routes.handle_answer(now, routes.others() - unreached, now.as_micros(), timeout);
            }
        }
    }
}
