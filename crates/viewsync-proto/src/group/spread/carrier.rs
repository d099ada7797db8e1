//! A sender's choice of the root that carries its chunks. It needs nobody's consent.
//!
//! A sender is its own root unless others are sending too. Then they share waves, by all choosing the first in
//! rank that is not known to be late.

use std::time::Duration;

use tracing::debug;

use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::timing::{LONG_BATCH_INTERVAL, ROOT_SHUNNED_FOR};

/// In a view no larger than this, a shared wave saves no more frames than its posts cost.
const UNSHARED_UP_TO: usize = 3;
/// If so many roots have failed a sender, the fault is probably not theirs.
pub(super) const SHARED_ROOTS: usize = 3;
/// Each chunk of another sender counts as company for a batch interval. This many long ones make a crowd.
const CROWD: u32 = 3;

pub(super) struct Carrier {
    me: Rank,
    size: usize,
    pub root: Rank,
    company_until: Time,
    crowded_until: Option<Time>,
    shunned_until: [Time; SHARED_ROOTS],
    /// The roots that have been given up on since a chunk was last committed.
    failed: Ranks,
    /// That chunk, and since when the next has been awaited of the present root.
    committed: u64,
    waiting_since: Time,
}

impl Carrier {
    pub fn new(size: usize, me: Rank, root: Rank) -> Carrier {
        let (company_until, shunned_until, failed, committed) = Default::default();
        Carrier {
            me,
            size,
            root,
            company_until,
            crowded_until: None,
            shunned_until,
            failed,
            committed,
            waiting_since: Time::NEVER,
        }
    }

    /// These senders have new chunks.
    pub fn observe(&mut self, now: Time, senders: Ranks, batch_interval: Duration) {
        let others = (senders - Ranks::only(self.me)).len() as u32;
        let until = self.company_until.max(now) + others * batch_interval;
        self.company_until = until.min(now + 4 * CROWD * LONG_BATCH_INTERVAL);
        if self.company_until > now + CROWD * LONG_BATCH_INTERVAL {
            self.crowded_until = Some(self.company_until - CROWD * LONG_BATCH_INTERVAL);
        }
    }

    pub fn is_crowded(&self, now: Time, delay_of_load: Duration) -> bool {
        self.size > UNSHARED_UP_TO && self.crowded_until.is_some_and(|it| now < it + delay_of_load)
    }

    /// Only this member's own waves count, and a shared root's word on those ahead of it. Under load anyone is late to
    /// someone, and if even the last shared root were shunned, every sender would add waves of its own to that load.
    pub fn handle_late(&mut self, now: Time, root: Rank, late: Ranks) {
        if root < SHARED_ROOTS || root == self.me {
            self.shun(now, late & Ranks::all(root.min(SHARED_ROOTS - 1)));
        }
    }

    pub fn shun(&mut self, now: Time, late: Ranks) {
        for root in (late & Ranks::all(SHARED_ROOTS)).iter() {
            self.shunned_until[root] = now + ROOT_SHUNNED_FOR;
        }
    }

    pub fn restart_clock(&mut self) {
        self.waiting_since = Time::NEVER;
    }

    pub fn choose(&mut self, now: Time, shares: bool) {
        let is_fit = |&it: &Rank| self.shunned_until[it] <= now && !self.failed.contains(it);
        self.root = (0..SHARED_ROOTS).find(is_fit).filter(|_| shares).unwrap_or(self.me);
    }

    /// Gives up on a root that has committed nothing for all of `timeout`, although there `is_waiting` a send.
    pub fn watch(&mut self, cx: &mut Context, committed: u64, is_waiting: bool, timeout: Duration) {
        if std::mem::replace(&mut self.committed, committed) != committed {
            (self.failed, self.waiting_since) = (Ranks::NONE, Time::NEVER);
        }
        if !is_waiting || self.root == self.me {
            return self.restart_clock();
        }
        self.waiting_since = self.waiting_since.min(cx.now);
        if cx.has_come(self.waiting_since + timeout * (1 << self.failed.len())) {
            debug!(group = %cx.group(), "turned to another root, since none of its chunks was committed");
            self.failed.insert(self.root);
            self.shun(cx.now, self.failed);
            self.choose(cx.now, true);
            self.restart_clock();
            self.watch(cx, committed, is_waiting, timeout);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_senders_go_on_sharing_a_root_whose_waves_are_slowed_by_load() {
        let (mut carrier, wave_at) = (Carrier::new(40, 7, 0), Time::default());
        carrier.observe(wave_at, Ranks::all(40), LONG_BATCH_INTERVAL);
        assert!(carrier.is_crowded(wave_at, Duration::ZERO));
        let next_wave_at = wave_at + Duration::from_millis(100);
        assert!(carrier.is_crowded(next_wave_at, Duration::from_millis(50)));
        assert!(!carrier.is_crowded(next_wave_at, Duration::ZERO), "the view has gone quiet");
    }

    #[test]
    fn load_alone_makes_no_crowd() {
        let (mut carrier, now) = (Carrier::new(40, 7, 0), Time::default());
        carrier.observe(now, Ranks::only(3), LONG_BATCH_INTERVAL);
        assert!(!carrier.is_crowded(now, Duration::from_secs(1)));
    }
}
