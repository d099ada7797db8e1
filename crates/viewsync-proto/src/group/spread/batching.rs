//! How often waves go, and how long anyone waits for one.
//!
//! A wave wakes every member, whatever it carries. So a root that carries the sends of others begins at most one
//! in each *batch interval*, which is as long as the view's traffic takes to fill one.

use std::time::Duration;

use tracing::debug;

use crate::group::context::Context;
use crate::time::Time;
use crate::timing::{
    LIGHT_SEND_TAKES, LONG_BATCH_INTERVAL, LONGEST_CARRYING_INTERVAL, LONGEST_RETRY,
    SHORTEST_TIMEOUT, TRAFFIC_PERIOD,
};
use crate::view::View;

/// A wave is worth its wake-ups when it has this much for each member.
const FULL_WAVE_BYTES_FOR_EACH_MEMBER: usize = 512;
/// Most of a gigabit, which is also what a relay writes when a view of 40 carries Tidewell's whole peak.
const ONE_WRITERS_BYTES_A_SECOND: f64 = 100e6;
/// Waves that overlap are at least this far apart. More would cost more than they saved.
const SHORTEST_OVERLAP: Duration = Duration::from_micros(500);
/// Or this much for each member of a view in memory, if that is more. Its round on quick paths is mostly computing,
/// and waves that overlapped would only lengthen it. Views of over 40 were not timed, and have the same as those.
const OVERLAP_FOR_EACH_MEMBER: Duration = Duration::from_micros(32);
const MOST_MEMBERS_COUNTED: usize = 40;
/// Buyers wait for the sends of small durable views, which have a sync to wait for too. So under light traffic those
/// spend more wake-ups, and have this much of a batch interval for each member.
const PROMPT_INTERVAL_FOR_EACH_MEMBER: Duration = Duration::from_micros(250);
/// Unless processors are short.
const INTERVAL_PER_LATENESS: u32 = 32;

pub(super) struct Batching {
    size: usize,
    is_prompt: bool,
    is_durable: bool,
    /// How long a majority takes to answer a wave, smoothed.
    pub round: Duration,
    pub batch_interval: Duration,
    /// Whether a root could write all the traffic to everyone itself.
    pub fits_one_writer: bool,
    is_heavy: bool,
    /// The bytes of all senders, and since when they have been counted.
    traffic: (usize, Time),
}

impl Batching {
    pub fn new(cx: &Context, view: &View) -> Batching {
        let mut distances: Vec<_> = view.members.iter().map(|it| cx.distance(&it.server)).collect();
        let size = distances.len();
        let round = *distances.select_nth_unstable(size / 2).1
            * if size > super::DIRECT_UP_TO { 2 } else { 1 };
        Batching {
            size,
            is_prompt: view.configuration.durable && size <= super::DIRECT_UP_TO,
            is_durable: view.configuration.durable,
            round,
            batch_interval: Duration::ZERO,
            fits_one_writer: false,
            is_heavy: false,
            traffic: (0, cx.now),
        }
    }

    /// Until this view's traffic has been measured, it goes by the `last` view's batch interval. After that it sets that.
    pub fn carry_over(&mut self, last: &mut Duration) {
        if self.batch_interval.is_zero() {
            self.batch_interval = *last;
        }
        *last = self.batch_interval;
    }

    /// Waves are worth sharing only if chunks come more often than this.
    pub fn least_light_interval(&self, cx: &Context) -> Duration {
        let prompt = PROMPT_INTERVAL_FOR_EACH_MEMBER * self.size as u32
            + INTERVAL_PER_LATENESS * cx.steady_lateness();
        if self.is_prompt { prompt.min(LONG_BATCH_INTERVAL) } else { LONG_BATCH_INTERVAL }
    }

    /// Whether sends go with the answers to waves that are so far apart.
    pub fn carries_at(&self, batch_interval: Duration) -> bool {
        let is_light = self.is_prompt && !self.is_heavy && !batch_interval.is_zero();
        batch_interval <= LONGEST_CARRYING_INTERVAL && !is_light
    }

    pub fn count_bytes(&mut self, cx: &Context, bytes: usize) {
        let (now, least) = (cx.now, self.least_light_interval(cx));
        let (counted, since) = &mut self.traffic;
        *counted = counted.saturating_add(bytes);
        if now - *since >= TRAFFIC_PERIOD && bytes > 0 {
            let waves = *counted as f64 / (self.size * FULL_WAVE_BYTES_FOR_EACH_MEMBER) as f64;
            let batch_interval = (now - *since).min(LONGEST_RETRY).div_f64(waves);
            // Posts cost as much at any batch interval, so one in between would save no frames.
            let is_heavy = batch_interval <= LONGEST_CARRYING_INTERVAL;
            // It is a wave that finds a silent member, so an impatient group allows less.
            let allowed = LIGHT_SEND_TAKES.min(cx.evict_after() / 16);
            let light_batch_interval = match self.is_prompt {
                true => least,
                false => allowed.saturating_sub(2 * self.round).max(least),
            };
            self.batch_interval = if is_heavy { batch_interval } else { light_batch_interval };
            let to_everyone = *counted as f64 * self.size as f64 / (now - *since).as_secs_f64();
            self.fits_one_writer = to_everyone <= ONE_WRITERS_BYTES_A_SECOND;
            match (std::mem::replace(&mut self.is_heavy, is_heavy), is_heavy) {
                (false, true) => {
                    debug!(group = %cx.group(), "took a short beat, since the traffic is heavy")
                }
                (true, false) => debug!(group = %cx.group(), "went back to the long beat"),
                _ => {}
            }
            self.traffic = (0, now);
        }
    }

    /// A pause of this member's own makes one sample far too long.
    pub fn record_round(&mut self, sample: Duration) {
        let most = 2 * self.round + SHORTEST_TIMEOUT;
        self.round = (7 * self.round.min(4 * sample) + sample.min(most)) / 8;
    }

    /// That of this member's own waves.
    pub fn timeout(&self, cx: &Context) -> Duration {
        wave_timeout(cx, self.round)
    }

    /// How long after a wave the next begins although answers are missing, if a majority takes a `round`.
    ///
    /// A few waves are then under way, so neither distance, a sync nor a lost packet makes sends queue. They divide a
    /// little more than a round evenly. Otherwise each would just miss the answers to an earlier one, with their sends and
    /// their outcome. As a round grows through overload, waves become fewer, down to a rate that even a small machine can take.
    pub fn overlap_after(
        &self,
        cx: &Context,
        batch_interval: Duration,
        round: Duration,
    ) -> Duration {
        let members = if self.is_durable { 0 } else { self.size.min(MOST_MEMBERS_COUNTED) };
        let shortest = SHORTEST_OVERLAP.max(OVERLAP_FOR_EACH_MEMBER * members as u32);
        let (span, least) = (round * 6 / 5, batch_interval.max(shortest));
        let is_large = self.size > super::DIRECT_UP_TO;
        // In a large durable view a third would cost a core, and only wait for the disks.
        let most_waves = if is_large && self.is_durable { 2 } else { 3 };
        let pace = match (2..=most_waves).rev().map(|it| span / it).find(|&it| it >= least) {
            Some(pace) => pace,
            // On quick paths the last of many answers is seldom long, and a wave that went without it would lack the outcome.
            None if is_large && !self.is_durable => LONG_BATCH_INTERVAL,
            None => span.max(least * 3 / 2),
        };
        batch_interval.max(pace.min(LONG_BATCH_INTERVAL))
            + cx.steady_lateness().min(2 * LONG_BATCH_INTERVAL)
    }
}

/// How long a member may take to answer a wave, if a majority takes a `round`. Lateness outlasts its cause, so it
/// adds much only while the majority is slow too.
pub(super) fn wave_timeout(cx: &Context, round: Duration) -> Duration {
    let most = (8 * round).min(LONGEST_RETRY).max(cx.tick() / 2);
    (3 * round).max(SHORTEST_TIMEOUT) + delay_of_load(cx).min(most)
}

/// What a shortage of processors may add to a wave, and so to the gap between two. A sender that took such a gap for
/// a quiet view, or for a failed root, would add waves of its own to the load.
pub(super) fn delay_of_load(cx: &Context) -> Duration {
    10 * cx.lateness()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::group::rig::{A, Rig};

    #[test]
    fn the_heavy_waves_of_forty_members_overlap_across_zones_and_not_on_quick_paths() {
        let mut rig = Rig::new(10, A);
        let (view, cx) = (rig.view.clone(), rig.cx());
        let batching = Batching { size: 40, ..Batching::new(&cx, &view) };
        let batch_interval = Duration::from_micros(250);
        let [quick, far] = [1500, 3000]
            .map(|round| batching.overlap_after(&cx, batch_interval, Duration::from_micros(round)));
        assert_eq!((quick, far), (LONG_BATCH_INTERVAL, Duration::from_micros(1800)));
    }
}
