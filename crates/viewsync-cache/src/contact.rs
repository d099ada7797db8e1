//! Which other servers have lately shown that they are still there.

use std::time::Duration;

use hashbrown::HashMap;
use tokio::time::Instant;
use viewsync::Name;
use viewsync::owners::Term;

/// How long an answer counts, from when its question was asked. The answer itself may have waited in the
/// socket while this server was paused.
pub const PROOF_LASTS: Duration = Duration::from_secs(1);
/// The same while other servers are slow. It is less than an idle connection is kept for.
pub const SLOW_PROOF_LASTS: Duration = Duration::from_secs(4);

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

    /// Whether a server should be asked something harmless before it is sent a write.
    pub fn is_unproven(
        &self,
        server: &Name,
        now: Instant,
        is_slow: bool,
        is_connected: impl FnOnce() -> bool,
    ) -> bool {
        if is_slow {
            return self.proven_at(server).is_none_or(|at| now - at >= SLOW_PROOF_LASTS)
                && is_connected();
        }
        self.may_have_slept(now) || !self.is_proven(server, now) && is_connected()
    }

    pub fn proven_at(&self, server: &Name) -> Option<Instant> {
        self.proven_at.get(server).copied()
    }

    fn is_proven(&self, server: &Name, now: Instant) -> bool {
        is_recent(self.proven_at(server), now)
    }

    /// Whether this server may just have woken from a pause, with all its connections being made again.
    fn may_have_slept(&self, now: Instant) -> bool {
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

    /// Pongs that have waited through this server's own pause make every other server seem slow.
    #[test]
    fn an_open_connection_is_tested_after_a_long_pause_even_if_servers_seem_slow() {
        let (mut contact, owner) = (Contact::default(), "a".parse().unwrap());
        let start = Instant::now();
        contact.note_answer(&owner, start);
        let is_tested =
            |after, is_open| contact.is_unproven(&owner, start + after, true, || is_open);
        assert!(is_tested(SLOW_PROOF_LASTS, true));
        assert!(!is_tested(SLOW_PROOF_LASTS, false) && !is_tested(PROOF_LASTS, true));
    }
}
