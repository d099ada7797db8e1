//! A sender's choice of the root that carries its chunks. It needs nobody's consent.
//!
//! A sender is its own root unless others are sending too. Then they share waves, by all choosing the first in
//! rank that is not known to be late or slow.
//!
//! A new root carries a sender's whole backlog again, so to move while a queue is full makes that worse. A sender is
//! therefore quick to leave only the first root of a calm view. Otherwise it leaves one that has fallen silent, and
//! under [pressure](Pressure) it goes where the waves are.

use std::time::Duration;

use tracing::debug;

use super::batching::{delay_of_load, wave_timeout};
use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::slowness::Pressure;
use crate::time::Time;
use crate::timing::{
    LIGHT_SEND_TAKES, LONG_BATCH_INTERVAL, LONGEST_RETRY, QUEUE_SHOWS_IN, ROOT_SHUNNED_FOR,
    SLOW_ROOT_AVOIDED_FOR,
};
use crate::wire::Header;

/// In a view no larger than this, a shared wave saves no more frames than its posts cost.
const UNSHARED_UP_TO: usize = 3;
/// If so many roots have failed a sender, the fault is probably not theirs.
pub(super) const SHARED_ROOTS: usize = 3;
/// Each chunk of another sender counts as company for a batch interval. This many long ones make a crowd.
const CROWD: u32 = 3;

/// Until when each thing that is known of a shared root counts.
#[derive(Clone, Copy, Default)]
struct Standing {
    /// Its waves are coming.
    heard_until: Time,
    /// They are a promised beat.
    on_beat_until: Time,
    /// It was found late.
    shunned_until: Time,
    /// It has called itself slow. Everyone hears that, so everyone moves.
    slow_until: Time,
}

pub(super) struct Carrier {
    me: Rank,
    size: usize,
    pub root: Rank,
    company_until: Time,
    crowded_until: Option<Time>,
    standings: [Standing; SHARED_ROOTS],
    /// Until when it suspects a queue, since it has had to leave a root. Two roots seldom fail together.
    wary_until: Time,
    /// The roots that have been given up on since a chunk was last committed.
    failed: Ranks,
    /// That chunk, since when the next has been awaited at all, and since when of the present root.
    committed: u64,
    held_up_since: Time,
    waiting_since: Time,
}

impl Carrier {
    pub fn new(size: usize, me: Rank, root: Rank) -> Carrier {
        let (company_until, standings, wary_until, failed, committed) = Default::default();
        Carrier {
            me,
            size,
            root,
            company_until,
            crowded_until: None,
            standings,
            wary_until,
            failed,
            committed,
            held_up_since: Time::NEVER,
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

    /// A view that commits nothing has not gone quiet, so a crowd lasts while this member is held up.
    pub fn is_crowded(&self, now: Time, delay_of_load: Duration) -> bool {
        let now = now.min(self.held_up_since);
        self.size > UNSHARED_UP_TO && self.crowded_until.is_some_and(|it| now < it + delay_of_load)
    }

    /// Whether it goes on sharing although chunks come too seldom for a crowd. Behind a queue they come in lumps.
    pub fn keeps_company(&self, cx: &Context) -> bool {
        let since = cx.now.min(self.held_up_since) - delay_of_load(cx).max(QUEUE_SHOWS_IN);
        self.root != self.me && self.is_wary(cx.now, cx.pressure()) && self.company_until > since
    }

    fn is_wary(&self, now: Time, pressure: Pressure) -> bool {
        now < self.wary_until || pressure != Pressure::Calm
    }

    /// A wave has come, or this member has begun one.
    pub fn handle_wave(&mut self, cx: &Context, root: Rank, header: &Header) {
        let now = cx.now;
        if let Some(standing) = self.standings.get_mut(root) {
            standing.heard_until = now + QUEUE_SHOWS_IN + 2 * cx.lateness();
            standing.on_beat_until = match header.is_followed {
                true => now + interval_of(header) + wave_timeout(cx, round_of(header)),
                false => now,
            };
            if header.late.contains(root) {
                standing.slow_until = now + SLOW_ROOT_AVOIDED_FOR;
            }
        }
        // Only this member's own waves count, and a shared root's word on those ahead of it. Under load anyone is late to
        // someone, and if even the last shared root were shunned, every sender would add waves of its own to that load.
        if root < SHARED_ROOTS || root == self.me {
            let named = header.late & Ranks::all(root.min(SHARED_ROOTS - 1));
            let is_off_beat = |&it: &Rank| self.standings[it].on_beat_until <= now;
            self.shun(now, named.iter().filter(is_off_beat).collect());
        }
    }

    pub fn shun(&mut self, now: Time, late: Ranks) {
        for root in (late & Ranks::all(SHARED_ROOTS)).iter() {
            self.standings[root].shunned_until = now + ROOT_SHUNNED_FOR;
        }
    }

    /// Whether it has lately been told that its root is late.
    pub fn is_root_shunned(&self, now: Time) -> bool {
        self.standings.get(self.root).is_some_and(|it| now < it.shunned_until)
    }

    /// The shared roots that have failed this member.
    pub fn failed(&self) -> Ranks {
        self.failed
    }

    pub fn restart_clock(&mut self) {
        self.waiting_since = Time::NEVER;
    }

    /// If it `shares` waves, it is its own root only if each shared one has failed it, or is both late and silent.
    pub fn choose(&mut self, now: Time, pressure: Pressure, shares: bool) {
        let is_pressed = pressure != Pressure::Calm;
        let is_heard = |root: Rank| now < self.standings[root].heard_until;
        let flaws = |&root: &Rank| {
            let Standing { shunned_until, slow_until, .. } = self.standings[root];
            let is_late = now < shunned_until && !(is_pressed && is_heard(root));
            let is_idle = self.is_wary(now, pressure) && !is_heard(root);
            (is_late, now < slow_until, is_idle)
        };
        let is_usable = |it: &Rank| !flaws(it).0 || is_heard(*it);
        let roots = Ranks::all(SHARED_ROOTS.min(self.size)) - self.failed;
        let roots = roots.iter().filter(is_usable);
        let root = roots.min_by_key(flaws).filter(|_| shares).unwrap_or(self.me);
        if root != self.root {
            if self.is_root_shunned(now) {
                self.wary_until = now + LONGEST_RETRY;
            }
            self.root = root;
            self.restart_clock();
        }
    }

    /// This much of its stream is `committed`, and there may be a send that `is_waiting`.
    pub fn record_progress(&mut self, now: Time, committed: u64, is_waiting: bool) {
        if std::mem::replace(&mut self.committed, committed) != committed {
            (self.failed, self.held_up_since) = (Ranks::NONE, Time::NEVER);
            self.restart_clock();
        }
        self.held_up_since = if is_waiting { self.held_up_since.min(now) } else { Time::NEVER };
    }

    /// Gives up on a root that has committed nothing for all of `patience`, or for longer if it may be behind a queue.
    pub fn watch(&mut self, cx: &mut Context, patience: Duration, is_view_new: bool) {
        if self.held_up_since == Time::NEVER || self.root == self.me {
            return self.restart_clock();
        }
        self.waiting_since = self.waiting_since.min(cx.now);
        let mut due = self.waiting_since + patience * (1 << self.failed.len());
        // A view begins with a burst, and pongs show a queue only later.
        if is_view_new || self.is_wary(cx.now, cx.pressure()) {
            due = due.max(self.waiting_since + QUEUE_SHOWS_IN);
            let heard_until = &mut self.standings[self.root].heard_until;
            if is_view_new {
                // Nor does another's word count before the root has had time to speak.
                *heard_until = due.max(*heard_until);
            }
            due = (*heard_until).clamp(due, due + delay_of_load(cx).max(LONGEST_RETRY));
        }
        if cx.has_come(due) {
            debug!(group = %cx.group(), "turned to another root, since none of its chunks was committed");
            self.failed.insert(self.root);
            self.shun(cx.now, self.failed);
            self.choose(cx.now, cx.pressure(), true);
            self.watch(cx, patience, is_view_new);
        }
    }
}

/// How long a root whose latest wave had this header may take to commit a chunk, if a `round` takes at least so long.
/// The chunk may just miss a wave, and the root may have to go around a relay.
pub(super) fn patience(cx: &Context, header: &Header, round: Duration) -> Duration {
    let unread = match cx.pressure() {
        Pressure::Calm => Duration::ZERO,
        // The commit may only be unread.
        Pressure::Own => delay_of_load(cx),
        // The post and the commit may each be in a queue.
        Pressure::Common => 2 * cx.lateness(),
    };
    2 * wave_timeout(cx, round.max(round_of(header)))
        + unread.min(LONGEST_RETRY)
        + interval_of(header).min(LIGHT_SEND_TAKES)
        + interval_of(header).min(LONG_BATCH_INTERVAL)
}

fn interval_of(header: &Header) -> Duration {
    Duration::from_micros(header.batch_interval_micros.into())
}

fn round_of(header: &Header) -> Duration {
    Duration::from_micros(header.round_micros.into()).min(LONGEST_RETRY)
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
    fn a_sender_of_a_view_of_one_or_two_chooses_a_member_however_slow_they_all_are() {
        for size in [1, 2] {
            let (mut carrier, now) = (Carrier::new(size, 0, 0), Time::default());
            carrier.standings[..size].iter_mut().for_each(|it| it.slow_until = Time::NEVER);
            carrier.choose(now, Pressure::Own, true);
            assert_eq!(carrier.root, 0);
        }
    }

    #[test]
    fn load_alone_makes_no_crowd() {
        let (mut carrier, now) = (Carrier::new(40, 7, 0), Time::default());
        carrier.observe(now, Ranks::only(3), LONG_BATCH_INTERVAL);
        assert!(!carrier.is_crowded(now, Duration::from_secs(1)));
    }
}
