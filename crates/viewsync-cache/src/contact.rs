//! Which other servers have lately shown that they are still there.

use std::time::Duration;

use hashbrown::HashMap;
use tokio::time::Instant;
use viewsync::Name;
use viewsync::owners::Term;

/// How long an answer counts, from when its question was asked. The answer itself may have waited in the
/// socket while this server was paused.
pub const PROOF_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Contact {
    /// When the latest question that each server has answered was asked.
    proven_at: HashMap<Name, Instant>,
    /// The latest of those, and the first since this server was last idle or paused.
    latest: Option<Instant>,
    woke_at: Option<Instant>,
    /// The term of the latest batch that each owner has carried out, and when that was sent.
    served: HashMap<Name, (Term, Instant)>,
}

fn is_recent(at: Option<Instant>, now: Instant) -> bool {
    at.is_some_and(|at| now - at < PROOF_LASTS)
}

impl Contact {
    pub fn note_answer(&mut self, from: &Name, asked_at: Instant) {
        if !is_recent(self.latest, asked_at) {
            self.woke_at = Some(asked_at);
        }
        self.latest = self.latest.max(Some(asked_at));
        self.proven_at.insert(from.clone(), asked_at);
    }

    pub fn note_served(&mut self, owner: &Name, term: Term, sent_at: Instant) {
        self.served.insert(owner.clone(), (term, sent_at));
    }

    pub fn has_served(&self, owner: &Name, term: Term, now: Instant) -> bool {
        is_recent(self.served.get(owner).filter(|it| it.0 == term).map(|it| it.1), now)
    }

    pub fn is_proven(&self, server: &Name, now: Instant) -> bool {
        is_recent(self.proven_at.get(server).copied(), now)
    }

    /// Whether this server may just have woken from a pause, with all its connections being made again.
    pub fn may_have_slept(&self, now: Instant) -> bool {
        !is_recent(self.latest, now) || is_recent(self.woke_at, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_waited_through_a_pause_proves_nothing() {
        let (mut contact, [a, b]) = (Contact::default(), ["a", "b"].map(|it| it.parse().unwrap()));
        let start = Instant::now();
        let at = |tenths| start + PROOF_LASTS * tenths / 10;
        (0..=20).for_each(|tenths| contact.note_answer(&a, at(tenths)));
        assert!(contact.is_proven(&a, at(21)) && !contact.may_have_slept(at(21)));
        contact.note_answer(&a, at(21));
        assert!(!contact.is_proven(&a, at(50)) && contact.may_have_slept(at(50)));
        contact.note_answer(&b, at(50));
        assert!(!contact.is_proven(&a, at(51)) && contact.may_have_slept(at(51)));
    }
}
