//! The one measure of how slow this server and its peers have lately been. Every timeout follows it.
//!
//! A delay that repeats is load, on a processor or a network, and longer ones are to be expected. A
//! delay that comes once is a pause, and says only that another as long may follow.

use std::time::Duration;

use crate::name::Name;
use crate::time::Uptime;
use crate::timing::{BORNE_LATENESS, PAUSE_REMEMBERED_FOR, STALLED_AFTER};

/// How soon lateness is forgotten, and how soon once it is chronic.
const LATENESS_HALVES_IN: Duration = Duration::from_secs(1);
const CHRONIC_HALVES_IN: Duration = Duration::from_secs(10);
/// Lateness is chronic once it has shown in so many seconds of one spell. On a calm machine, no server that ran the main
/// job through two crashes counted more than one.
const CHRONIC_FROM: u32 = 4;
const SPELL_ENDS_AFTER: Duration = Duration::from_secs(20);
/// In microseconds. A ping has no room for a flag, and 0.4.0 takes this for under a millisecond more. Its own pings bear
/// the mark by chance once in a thousand, which only makes that connection patient until the next.
const CHRONIC_MARK: u64 = 1023;
const COUNTED_ONCE_IN: Duration = Duration::from_secs(1);
/// Timers that are late within this long of each other may have met the same stall.
const TIMER_PERIOD: Duration = Duration::from_millis(50);
/// A timer or an answer may be this late on a machine that has room to spare.
const USUAL_LATENESS: Duration = Duration::from_millis(2);
/// A peer that says that it is this late is starved of CPU, and no other way to it would be quicker.
const STARVED_LATENESS: Duration = Duration::from_millis(20);
/// No timeout grows beyond what this much earns, and more would only take longer to forget.
const MOST_LATENESS: Duration = Duration::from_millis(500);
/// A mean up to this is no sign of load. Most of 600 servers that fill 32 cores have more.
const FREE_WAKE_UP: Duration = Duration::from_micros(400);
const TIMERS_AVERAGED: u32 = 32;
/// A timer counts as no later than this beyond twice the mean, so that one stall adds little.
const MOST_SURPRISE: Duration = Duration::from_millis(1);

/// Why things are late, if they are. Each server works it out alone, and safety rests on none of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pressure {
    Calm,
    /// This server is short of a processor.
    Own,
    /// Its peers' answers are late, as behind a queue that they share.
    Common,
}

/// A time in which lateness is never away for [`SPELL_ENDS_AFTER`].
#[derive(Default)]
struct Spell {
    /// In how many of its seconds lateness has shown, and when it last did.
    seconds: u32,
    shown_at: Uptime,
    longest_gap: Duration,
}

#[derive(Default)]
pub(crate) struct Slowness {
    /// The worst lateness that has repeated, as of that time.
    peak: (Duration, Uptime),
    /// The same of any one timer.
    worst_timer: (Duration, Uptime),
    spell: Spell,
    chronic_until: Uptime,
    /// The worst lateness of this server's timers in the last period and in this one, and when this began.
    timers: ([Duration; 2], Uptime),
    /// How late those timers are on average.
    mean: Duration,
    /// An earlier answer's lateness, whose it was, and when it came.
    answer: (Duration, Option<Name>, Uptime),
    /// The longest pause that a member has lately come back from, and when.
    pause: (Duration, Uptime),
}

impl Slowness {
    /// How late this server's timers or its peers' answers have lately been, more than once in a row.
    /// It is zero on a machine and a network that have room to spare.
    pub fn lateness(&self, now: Uptime) -> Duration {
        let (peak, at) = self.peak;
        let while_chronic = now.min(self.chronic_until) - at;
        faded(
            faded(peak, while_chronic, CHRONIC_HALVES_IN),
            now - at - while_chronic,
            LATENESS_HALVES_IN,
        )
    }

    /// What a ping or a pong says: the lateness, marked in its lowest bits if it is chronic.
    pub fn to_tell(&self, now: Uptime) -> Duration {
        let micros = self.lateness(now).as_micros() as u64;
        Duration::from_micros(if self.is_chronic(now) {
            micros | CHRONIC_MARK
        } else {
            micros & !1
        })
    }

    /// Whether this server's own timers have lately been late, if only once.
    pub fn has_late_timers(&self, now: Uptime) -> bool {
        self.worst_timer(now) > BORNE_LATENESS
    }

    fn worst_timer(&self, now: Uptime) -> Duration {
        faded(self.worst_timer.0, now - self.worst_timer.1, LATENESS_HALVES_IN)
    }

    /// Whether lateness keeps coming back. To forget it each time, and react to it afresh, would only add packets.
    pub fn is_chronic(&self, now: Uptime) -> bool {
        now < self.chronic_until
    }

    /// How long this server's wake-ups wait for a processor, on average. Fewer and larger batches relieve that, and do
    /// nothing for a host that only stalls now and then.
    pub fn steady_lateness(&self) -> Duration {
        self.mean.saturating_sub(FREE_WAKE_UP)
    }

    pub fn longest_pause(&self, now: Uptime) -> Duration {
        let (pause, at) = self.pause;
        if now - at < PAUSE_REMEMBERED_FOR { pause } else { Duration::ZERO }
    }

    /// One stall makes many timers late, so it takes two periods in a row to show load.
    pub fn record_timer(&mut self, now: Uptime, late: Duration) {
        let ([earlier, worst], began) = &mut self.timers;
        if now - *began >= TIMER_PERIOD {
            (*earlier, *began) = (std::mem::take(worst), now);
        }
        let counted = late.min(2 * self.mean + MOST_SURPRISE).min(MOST_LATENESS);
        self.mean = ((TIMERS_AVERAGED - 1) * self.mean + counted) / TIMERS_AVERAGED;
        *worst = late.max(*worst);
        let repeated = late.min(*earlier);
        self.raise(now, repeated);
        // A machine with few timers seldom has two late in a row.
        if late >= STARVED_LATENESS {
            self.count(now, late);
        }
        let late = beyond_the_usual(late);
        if late > BORNE_LATENESS && late > self.worst_timer(now) {
            self.worst_timer = (late, now);
        }
    }

    /// An answer `took` so long, on a path that `needs` so long. One peer may be paused or behind a slow
    /// path, and one cut delays many answers. So load shows only in another peer's answer to a later question.
    /// Returns whether it is worth asking one.
    pub fn record_answer(
        &mut self,
        now: Uptime,
        from: &Name,
        took: Duration,
        needs: Duration,
    ) -> bool {
        if now - took < self.answer.2 {
            return false;
        }
        let late = took.saturating_sub(needs);
        let (earlier, other, _) =
            std::mem::replace(&mut self.answer, (late, Some(from.clone()), now));
        if other.as_ref() != Some(from) {
            self.raise(now, late.min(earlier));
        }
        late.min(MOST_LATENESS) > self.lateness(now) * 3 / 2 + 2 * BORNE_LATENESS
    }

    pub fn record_pause(&mut self, now: Uptime, pause: Duration) {
        if pause >= self.longest_pause(now) {
            self.pause = (pause, now);
        }
    }

    /// Counts lateness that has just shown towards its being chronic. That outlasts it by twice the longest gap in
    /// the spell, so one unbroken congestion is soon forgotten.
    pub fn count(&mut self, now: Uptime, late: Duration) {
        let gap = now - self.spell.shown_at;
        if late <= BORNE_LATENESS || gap < COUNTED_ONCE_IN {
            return;
        }
        let (seconds, longest_gap) = match self.spell.seconds {
            earlier @ 1.. if gap < SPELL_ENDS_AFTER => {
                (earlier + 1, gap.max(self.spell.longest_gap))
            }
            _ => (1, Duration::ZERO),
        };
        self.spell = Spell { seconds, shown_at: now, longest_gap };
        if seconds >= CHRONIC_FROM {
            self.peak = (self.lateness(now), now);
            self.chronic_until = now + (2 * longest_gap).min(SPELL_ENDS_AFTER);
        }
    }

    fn raise(&mut self, now: Uptime, late: Duration) {
        let late = beyond_the_usual(late);
        self.count(now, late);
        if !late.is_zero() && late > self.lateness(now) {
            self.peak = (late, now);
        }
    }
}

fn faded(late: Duration, after: Duration, halves_in: Duration) -> Duration {
    if late.is_zero() || after.is_zero() {
        return late;
    }
    late.mul_f64((-after.div_duration_f64(halves_in)).exp2())
}

/// What a delay counts for.
pub(crate) fn beyond_the_usual(late: Duration) -> Duration {
    late.saturating_sub(USUAL_LATENESS).min(MOST_LATENESS)
}

/// How late one peer is. A machine whose packets queue now and then sees little of that in its own timers, and
/// forgets it between one time and the next. So its pongs count too, if they are much later than the one before.
#[derive(Default)]
pub(crate) struct PeerLateness {
    /// As it last told us, and ours as we last told it.
    pub said: Duration,
    pub told: Duration,
    /// Whether it stood out when the peers were last compared.
    pub is_slow: bool,
    /// Of such pongs. Each is remembered for [`PAUSE_REMEMBERED_FOR`] after the one before has been.
    longest: Duration,
    forgotten_at: Uptime,
    is_habit: bool,
}

impl PeerLateness {
    pub fn record(&mut self, now: Uptime, late: Duration) {
        if !self.has_shown(now) {
            (self.longest, self.is_habit) = Default::default();
        }
        if late >= STALLED_AFTER {
            let remembered = self.forgotten_at - now;
            self.is_habit |= remembered > 2 * PAUSE_REMEMBERED_FOR;
            self.forgotten_at =
                now + remembered.min(2 * PAUSE_REMEMBERED_FOR) + PAUSE_REMEMBERED_FOR;
            self.longest = late.max(self.longest).min(MOST_LATENESS);
        }
    }

    /// The part of a pong's delay that its own word accounts for.
    pub fn explained(&self) -> Duration {
        3 * self.said * (self.said >= STARVED_LATENESS).into()
    }

    /// Whether nothing suggests that its kernel's acknowledgements may be late.
    pub fn is_prompt(&self, now: Uptime) -> bool {
        self.explained().is_zero() && !self.has_shown(now) && !self.is_chronic()
    }

    /// Whether its lateness explains a late pong, so that no other way to it would be quicker. That may hold of
    /// every peer at once, unlike being slow.
    pub fn is_excused(&self, now: Uptime) -> bool {
        self.is_slow || self.at(now) >= STARVED_LATENESS
    }

    /// Whether either of the two has said that its lateness is chronic.
    pub fn is_chronic(&self) -> bool {
        [self.said, self.told].iter().any(|it| it.as_micros() as u64 & CHRONIC_MARK == CHRONIC_MARK)
    }

    /// Whether any such pong is remembered.
    fn has_shown(&self, now: Uptime) -> bool {
        now < self.forgotten_at
    }

    /// It takes four such pongs. They earn a timeout of five times the longest, and a relay is sought after twice that.
    pub fn at(&self, now: Uptime) -> Duration {
        let counts = self.is_habit && self.has_shown(now);
        self.said.max(if counts { self.longest / 8 } else { Duration::ZERO })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The lateness in milliseconds after timers that were so late, each a period after the last.
    fn after_timers(lates: &[u32], rest: Duration) -> u128 {
        let (mut slowness, mut now) = <(Slowness, Uptime)>::default();
        for &late in lates {
            now = now + TIMER_PERIOD + late * MS;
            slowness.record_timer(now, late * MS);
        }
        slowness.lateness(now + rest).as_millis()
    }

    #[test]
    fn one_stall_is_no_load_however_long_it_is() {
        assert_eq!(after_timers(&[0, 60_000, 1, 500, 2], Duration::ZERO), 0);
    }

    #[test]
    fn lateness_that_repeats_counts_at_once_and_is_forgotten_by_halves() {
        assert_eq!(
            [0, 1, 3].map(|it| after_timers(&[90, 42], it * LATENESS_HALVES_IN)),
            [40, 20, 5]
        );
    }

    /// For each second, whether lateness is chronic and how much it is, if timers are 42 ms late in some.
    fn each_second(is_late: impl Fn(u32) -> bool) -> Vec<(bool, u128)> {
        let (mut slowness, start) = <(Slowness, Uptime)>::default();
        let second = |second| {
            let now = start + (second + 1) * 1000 * MS;
            let late = 42 * MS * is_late(second).into();
            slowness.record_timer(now - TIMER_PERIOD, late);
            slowness.record_timer(now, late);
            slowness.record_timer(now + TIMER_PERIOD, Duration::ZERO);
            (slowness.is_chronic(now), slowness.lateness(now).as_millis())
        };
        (0..200).map(second).collect()
    }

    #[test]
    fn lateness_that_keeps_coming_back_is_forgotten_slowly_and_only_for_a_while() {
        let seconds = each_second(|it| it <= 100 && it % 10 == 0);
        assert_eq!([29, 30].map(|it| seconds[it].0), [false, true]);
        let end = [100, 110, 119, 120, 122, 124].map(|it| seconds[it]);
        assert_eq!(end, [(true, 40), (true, 20), (true, 10), (false, 9), (false, 2), (false, 0)]);
    }

    #[test]
    fn one_long_congestion_is_chronic_only_while_it_lasts() {
        let seconds = each_second(|it| it <= 100);
        assert_eq!([2, 3, 101, 102].map(|it| seconds[it].0), [false, true, true, false]);
    }

    #[test]
    fn a_peer_can_tell_chronic_lateness_from_any_other() {
        let now = Uptime::default();
        for (micros, chronic_until) in (0..3000).flat_map(|it| [(it, now), (it, now + MS)]) {
            let peak = (Duration::from_micros(micros), now);
            let said = Slowness { peak, chronic_until, ..Slowness::default() }.to_tell(now);
            let peer = PeerLateness { said, ..PeerLateness::default() };
            assert_eq!(peer.is_chronic(), chronic_until > now);
            assert!(said.abs_diff(peak.0) < 2 * MS);
        }
    }

    #[test]
    fn stalls_that_keep_coming_back_are_chronic_though_no_two_are_in_a_row() {
        let (mut slowness, start) = <(Slowness, Uptime)>::default();
        let found = [2, 4, 6, 8].map(|second| {
            let now = start + Duration::from_secs(second);
            slowness.record_timer(now - 2 * TIMER_PERIOD, Duration::ZERO);
            slowness.record_timer(now, 30 * MS);
            slowness.record_timer(now + TIMER_PERIOD, Duration::ZERO);
            (slowness.is_chronic(now), slowness.lateness(now).is_zero())
        });
        assert_eq!(found, [(false, true), (false, true), (false, true), (true, true)]);
    }

    #[test]
    fn a_few_busy_seconds_now_and_then_are_not_chronic() {
        assert!(each_second(|it| it % 30 < 3).iter().all(|it| !it.0));
    }

    #[test]
    fn lateness_is_steady_only_if_most_timers_meet_it() {
        let steady_micros = |late: fn(u32) -> Duration| {
            let (mut slowness, mut now) = <(Slowness, Uptime)>::default();
            for timer in 1..=1000 {
                now = now + MS + late(timer);
                slowness.record_timer(now, late(timer));
            }
            (slowness.steady_lateness().as_micros() / 100 * 100, slowness.lateness(now).is_zero())
        };
        assert_eq!(steady_micros(|it| if it % 20 == 0 { 10 * MS } else { MS / 10 }), (0, false));
        assert_eq!(steady_micros(|_| MS), (500, true));
    }

    #[test]
    fn a_peer_is_starved_only_while_its_pongs_keep_coming_late() {
        let (mut delays, start) = <(PeerLateness, Uptime)>::default();
        let found = [(0, 240), (1, 90), (2, 1), (3, 60), (4, 60), (30, 1), (40, 1), (41, 400)].map(
            |(at, late)| {
                let now = start + Duration::from_secs(at);
                delays.record(now, late * MS);
                delays.at(now).as_millis()
            },
        );
        assert_eq!(found, [0, 0, 0, 0, 30, 30, 0, 0]);
    }

    /// The same after these answers: whose each is, when it comes, and how long it took.
    fn after_answers(answers: &[(&str, u32, u32)]) -> u128 {
        let (mut slowness, mut now) = <(Slowness, Uptime)>::default();
        for &(from, at, took) in answers {
            now = Uptime::default() + at * MS;
            slowness.record_answer(now, &from.parse().unwrap(), took * MS, 10 * MS);
        }
        slowness.lateness(now).as_millis()
    }

    #[test]
    fn neither_one_slow_peer_nor_one_cut_nor_distance_is_load() {
        assert_eq!(after_answers(&[("a", 100, 90), ("a", 200, 90), ("a", 300, 90)]), 0);
        assert_eq!(after_answers(&[("a", 100, 90), ("b", 101, 90), ("c", 200, 10)]), 0);
        assert_eq!(after_answers(&[("a", 100, 90), ("b", 101, 90), ("c", 200, 52)]), 40);
    }
}
