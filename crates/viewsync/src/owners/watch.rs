//! When a successor should take a partition over: because its owner has stalled, or to have it back.
//!
//! This is the only part that reads a clock. A wrong choice here moves some keys, and does no harm.

use std::time::Duration;

use tokio::time::Instant;

use super::assignment::Term;
use super::wire::{Note, Outlet};

/// How long a suspected owner has to answer, beyond what the path to it needs.
const STALLED_AFTER: Duration = Duration::from_millis(15);
/// A member that has lost its keys pings their owner this often, to find out whether it is well itself.
const PING_EVERY: Duration = Duration::from_millis(25);
/// It takes them back when it has gone so long without a gap in the pongs that is as long as this.
const PROBATION: Duration = Duration::from_secs(5);
const LONGEST_GAP: Duration = Duration::from_millis(60);

pub(super) struct Watch {
    term: Term,
    owner: usize,
    witness: usize,
    suspicion: Suspicion,
    probation: Option<Probation>,
}

#[derive(PartialEq)]
enum Suspicion {
    None,
    AskedOwner {
        until: Instant,
    },
    /// If the witness answers first, then it is the owner that has stalled, and not this member.
    AskedWitness,
}

struct Probation {
    well_since: Instant,
    heard_at: Instant,
    ping_at: Instant,
}

impl Watch {
    pub fn new(term: Term, owner: usize, witness: usize, now: Instant) -> Watch {
        let is_home = term.number % 2 == 1;
        let probation =
            is_home.then_some(Probation { well_since: now, heard_at: now, ping_at: now });
        Watch { term, owner, witness, suspicion: Suspicion::None, probation }
    }

    pub fn suspect(&mut self, out: &mut impl Outlet, now: Instant) {
        out.tell(self.owner, self.term, Note::Ping);
        match self.suspicion {
            Suspicion::None => {
                let until = now + STALLED_AFTER + out.distance(self.owner);
                self.suspicion = Suspicion::AskedOwner { until };
            }
            Suspicion::AskedOwner { .. } => {}
            Suspicion::AskedWitness => out.tell(self.witness, self.term, Note::Ping),
        }
    }

    pub fn hear_from_owner(&mut self) {
        self.suspicion = Suspicion::None;
    }

    /// Returns whether to take over.
    pub fn handle_pong(&mut self, from: usize, now: Instant) -> bool {
        if from != self.owner {
            return self.suspicion == Suspicion::AskedWitness;
        }
        self.hear_from_owner();
        let Some(probation) = &mut self.probation else { return false };
        if now - std::mem::replace(&mut probation.heard_at, now) >= LONGEST_GAP {
            probation.well_since = now;
        }
        now - probation.well_since >= PROBATION
    }

    /// Returns when to call it again.
    pub fn poll(&mut self, out: &mut impl Outlet, now: Instant) -> Option<Instant> {
        if let Some(probation) = self.probation.as_mut().filter(|it| now >= it.ping_at) {
            probation.ping_at = now + PING_EVERY;
            out.tell(self.owner, self.term, Note::Ping);
        }
        let ping_at = self.probation.as_ref().map(|it| it.ping_at);
        match self.suspicion {
            Suspicion::AskedOwner { until } if now < until => {
                return Some(ping_at.map_or(until, |at| at.min(until)));
            }
            Suspicion::AskedOwner { .. } => {
                self.suspicion = Suspicion::AskedWitness;
                out.tell(self.witness, self.term, Note::Ping);
            }
            Suspicion::None | Suspicion::AskedWitness => {}
        }
        ping_at
    }
}
