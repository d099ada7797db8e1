//! When a successor should take a partition over: because its owner has stalled, or to have it back.
//!
//! This is the only part that goes by the time. A wrong choice here moves some keys, and does no harm.

use std::time::Duration;

use viewsync_proto::Time;

use crate::assignment::Term;
use crate::wire::{Notice, Outlet};

/// How long a suspected owner has to answer, beyond what the path to it needs.
const STALLED_AFTER: Duration = Duration::from_millis(15);
/// That doubles, for a while, with each term in a row that was shorter than this. Otherwise, where delays vary by
/// more than it, two members could take the keys from each other for ever, and neither would settle anything.
const SHORT_TERM: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 6;
/// A member that has lost its keys pings their owner this often, to find out whether it is well itself.
const PING_EVERY: Duration = Duration::from_millis(25);
/// It takes them back when it has gone so long without a gap in the pongs that is as long as this.
const PROBATION: Duration = Duration::from_secs(5);
const LONGEST_GAP: Duration = Duration::from_millis(60);

/// When a term began here, and how many short ones came just before it.
#[derive(Clone, Copy, Default)]
pub(super) struct Turnover {
    began: Time,
    short_terms: u32,
}

impl Turnover {
    pub fn next(before: Option<Turnover>, now: Time) -> Turnover {
        let short = before.filter(|it| now - it.began < SHORT_TERM);
        Turnover {
            began: now,
            short_terms: short.map_or(0, |it| MOST_DOUBLINGS.min(it.short_terms + 1)),
        }
    }

    fn timeout(self, now: Time) -> Duration {
        STALLED_AFTER * if now - self.began < PROBATION { 1 << self.short_terms } else { 1 }
    }
}

pub(super) struct Watch {
    pub turnover: Turnover,
    term: Term,
    owner: usize,
    arbiter: usize,
    suspicion: Suspicion,
    probation: Option<Probation>,
    /// When it next suspects the owner of its own accord.
    suspects_at: Option<Time>,
}

#[derive(PartialEq)]
enum Suspicion {
    None,
    AskedOwner {
        until: Time,
    },
    /// If the arbiter answers first, then it is the owner that has stalled, and not this member.
    AskedArbiter,
}

struct Probation {
    well_since: Time,
    heard_at: Time,
    ping_at: Time,
}

impl Watch {
    pub fn new(term: Term, owner: usize, arbiter: usize, now: Time) -> Watch {
        let is_home = term.number % 2 == 1;
        let probation =
            is_home.then_some(Probation { well_since: now, heard_at: now, ping_at: now });
        Watch {
            turnover: Turnover::default(),
            term,
            owner,
            arbiter,
            suspicion: Suspicion::None,
            probation,
            suspects_at: None,
        }
    }

    /// For an owner that has been fenced. The keys wait for its successor, which it treats as their owner.
    pub fn on_successor(term: Term, successor: usize, arbiter: usize, now: Time) -> Watch {
        let (probation, suspects_at) = (None, Some(now + PING_EVERY));
        Watch { probation, suspects_at, ..Watch::new(term, successor, arbiter, now) }
    }

    /// This member is not well, though it may hear pongs in time.
    pub fn restart_probation(&mut self, now: Time) {
        self.probation.iter_mut().for_each(|probation| probation.well_since = now);
    }

    pub fn suspect(&mut self, out: &mut impl Outlet, now: Time) {
        out.tell(self.owner, self.term, Notice::Ping);
        match self.suspicion {
            Suspicion::None => {
                let until = now + self.turnover.timeout(now) + out.distance(self.owner);
                self.suspicion = Suspicion::AskedOwner { until };
            }
            Suspicion::AskedOwner { .. } => {}
            Suspicion::AskedArbiter => out.tell(self.arbiter, self.term, Notice::Ping),
        }
    }

    pub fn hear_from_owner(&mut self) {
        self.suspicion = Suspicion::None;
    }

    /// Returns whether to take over.
    pub fn handle_pong(&mut self, from: usize, now: Time) -> bool {
        if from != self.owner {
            return self.suspicion == Suspicion::AskedArbiter;
        }
        self.hear_from_owner();
        let Some(probation) = &mut self.probation else { return false };
        if now - std::mem::replace(&mut probation.heard_at, now) >= LONGEST_GAP {
            probation.well_since = now;
        }
        now - probation.well_since >= PROBATION
    }

    /// Returns when to call it again.
    pub fn poll(&mut self, out: &mut impl Outlet, now: Time) -> Option<Time> {
        if let Some(probation) = self.probation.as_mut().filter(|it| now >= it.ping_at) {
            probation.ping_at = now + PING_EVERY;
            out.tell(self.owner, self.term, Notice::Ping);
        }
        if self.suspects_at.is_some_and(|at| now >= at) {
            self.suspects_at = Some(now + PING_EVERY);
            self.suspect(out, now);
        }
        let ping_at = self.probation.as_ref().map(|it| it.ping_at).or(self.suspects_at);
        match self.suspicion {
            Suspicion::AskedOwner { until } if now < until => {
                return Some(ping_at.map_or(until, |at| at.min(until)));
            }
            Suspicion::AskedOwner { .. } => {
                self.suspicion = Suspicion::AskedArbiter;
                out.tell(self.arbiter, self.term, Notice::Ping);
            }
            Suspicion::None | Suspicion::AskedArbiter => {}
        }
        ping_at
    }
}

#[cfg(test)]
mod tests {
    use viewsync_proto::{SendError, ViewId};

    use super::*;
    use crate::network::Receipt;
    use crate::wire::Header;

    const OWNER: usize = 0;
    const ARBITER: usize = 2;
    const DISTANCE: Duration = Duration::from_millis(7);
    const MOMENT: Duration = Duration::from_millis(1);

    /// Whom it has pinged.
    #[derive(Default)]
    struct Pings(Vec<usize>);

    impl Outlet for Pings {
        fn broadcast(&mut self, _: Header, _: &[u8]) -> Result<Box<dyn Receipt>, SendError> {
            unreachable!("a watch only pings")
        }

        fn barrier(&mut self) -> Box<dyn Receipt> {
            unreachable!("a watch only pings")
        }

        fn tell(&mut self, rank: usize, _: Term, _: Notice) {
            self.0.push(rank);
        }

        fn distance(&self, _: usize) -> Duration {
            DISTANCE
        }
    }

    fn watch(number: u32) -> (Watch, Pings, Time) {
        let (term, now) = (Term { view: ViewId::default(), partition: 0, number }, Time::default());
        (Watch::new(term, OWNER, ARBITER, now), Pings::default(), now)
    }

    #[test]
    fn an_owner_is_replaced_only_if_it_is_late_and_the_arbiter_answers_first() {
        for is_owner_first in [false, true] {
            let (mut watch, mut pings, now) = watch(2);
            assert_eq!(watch.poll(&mut pings, now), None);
            watch.suspect(&mut pings, now);
            let due = now + STALLED_AFTER + DISTANCE;
            watch.suspect(&mut pings, now + MOMENT);
            assert_eq!(watch.poll(&mut pings, due - MOMENT), Some(due));
            assert!(!watch.handle_pong(ARBITER, due - MOMENT));

            assert_eq!(watch.poll(&mut pings, due), None);
            watch.suspect(&mut pings, due);
            assert_eq!(pings.0, [OWNER, OWNER, ARBITER, OWNER, ARBITER]);
            assert!(!(is_owner_first && watch.handle_pong(OWNER, due)));
            assert_eq!(watch.handle_pong(ARBITER, due), !is_owner_first);
        }
    }

    #[test]
    fn each_short_term_in_a_row_doubles_an_owners_time_to_answer_for_a_while() {
        let (mut turnover, mut now) = (None, Time::default());
        for (lasted, times) in [(MOMENT, 1), (MOMENT, 2), (MOMENT, 4), (SHORT_TERM, 1), (MOMENT, 2)]
        {
            now = now + lasted;
            let (mut watch, mut pings, _) = watch(2);
            watch.turnover = *turnover.insert(Turnover::next(turnover, now));
            watch.suspect(&mut pings, now);
            assert_eq!(watch.poll(&mut pings, now), Some(now + times * STALLED_AFTER + DISTANCE));
            assert_eq!(watch.turnover.timeout(now + PROBATION), STALLED_AFTER);
        }
    }

    #[test]
    fn a_member_takes_its_keys_back_after_a_probation_that_each_gap_begins_again() {
        let (mut watch, mut pings, began) = watch(1);
        let stalled_at = began + PROBATION / 2;
        let mut now = began;
        loop {
            assert_eq!(watch.poll(&mut pings, now), Some(now + PING_EVERY));
            watch.poll(&mut pings, now + PING_EVERY - MOMENT);
            assert_eq!(std::mem::take(&mut pings.0), [OWNER]);
            if watch.handle_pong(OWNER, now) || now > began + 2 * PROBATION {
                break;
            }
            now = now + if now == stalled_at { LONGEST_GAP } else { PING_EVERY };
        }
        assert_eq!(now, stalled_at + LONGEST_GAP + PROBATION);
    }
}
