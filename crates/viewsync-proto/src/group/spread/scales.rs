//! Weighing the traffic against the machines, to choose between a tree and a grid.
//!
//! A tree has the fewest writes, and is as quick as a grid until copying slows its waves down. So it
//! gives way only to traffic that is heavy *and* slow. `journal/grid.md` has the figures.

use std::time::Duration;

use crate::time::Time;
use crate::wire::Shape;

const PERIOD: Duration = Duration::from_millis(500);
/// In bytes a second. A tree's root sends six times as much.
const HEAVY: f64 = 6e6;
/// Less is heavy too if it fills the window this often, since slow waves then hold senders back.
const WINDOW_FILLED_IN: Duration = Duration::from_secs(3);
/// Thin links hold the rate down, however much is waiting. That shows in waves of this size.
const FULL_WAVE_BYTES: usize = 256 << 10;
const SLOW_WAVE: Duration = Duration::from_millis(3);
/// How many periods in a row a grid must be needless. A stall looks like light traffic, and is
/// followed by the heaviest of all.
const CALM_PERIODS: u32 = 4;

/// What has been seen in one period.
#[derive(Default)]
struct Tally {
    bytes: usize,
    waves: u32,
    slow: u32,
    quick: u32,
    full: u32,
}

pub(super) struct Scales {
    heavy: f64,
    since: Time,
    tally: Tally,
    /// What has come since a wave last came back.
    wave_bytes: usize,
    calm_periods: u32,
}

impl Scales {
    pub fn new(now: Time, window_bytes: u64) -> Scales {
        let heavy = HEAVY.min(window_bytes as f64 / WINDOW_FILLED_IN.as_secs_f64());
        Scales { heavy, since: now, tally: Tally::default(), wave_bytes: 0, calm_periods: 0 }
    }

    pub fn count_bytes(&mut self, bytes: usize) {
        self.tally.bytes = self.tally.bytes.saturating_add(bytes);
        self.wave_bytes = self.wave_bytes.saturating_add(bytes);
    }

    pub fn count_wave(&mut self, took: Duration) {
        self.tally.waves += 1;
        self.tally.slow += u32::from(took >= SLOW_WAVE);
        self.tally.quick += u32::from(took < SLOW_WAVE / 2);
        self.tally.full += u32::from(std::mem::take(&mut self.wave_bytes) >= FULL_WAVE_BYTES);
    }

    /// Goes by most waves and not by their mean, which one hiccup would sway. A grid is kept until
    /// one of its reasons has halved, so that the shape does not flap.
    pub fn choose(&mut self, now: Time, present: Shape) -> Shape {
        let period = now - self.since;
        if period < PERIOD {
            return present;
        }
        self.since = now;
        let Tally { bytes, waves, slow, quick, full } = std::mem::take(&mut self.tally);
        let rate = bytes as f64 / period.as_secs_f64();
        let most = |count| 2 * count > waves;
        let is_calm = 2.0 * rate < self.heavy && !most(full) || most(quick);
        self.calm_periods = if is_calm { self.calm_periods.saturating_add(1) } else { 0 };
        match present {
            Shape::Tree if (rate >= self.heavy || most(full)) && most(slow) => Shape::Grid,
            Shape::Grid if self.calm_periods >= CALM_PERIODS => Shape::Tree,
            _ => present,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEAK: usize = 8_000_000;

    /// The shape after each of these periods: so many bytes, and waves of so many milliseconds.
    fn shapes(mut shape: Shape, periods: &[(usize, &[u64])]) -> Vec<Shape> {
        let mut now = Time::default();
        let mut scales = Scales::new(now, 16 << 20);
        let weigh = |&(bytes, waves): &(usize, &[u64])| {
            for &took in waves {
                scales.count_bytes(bytes / waves.len());
                scales.count_wave(Duration::from_millis(took));
            }
            now = now + PERIOD;
            shape = scales.choose(now, shape);
            shape
        };
        periods.iter().map(weigh).collect()
    }

    #[test]
    fn a_tree_gives_way_only_to_traffic_that_is_heavy_and_mostly_slow() {
        let periods: [(_, &[_]); 3] =
            [(PEAK, &[1, 300, 1]), (PEAK / 10, &[9; 50]), (PEAK, &[9, 1, 9])];
        assert_eq!(shapes(Shape::Tree, &periods), [Shape::Tree, Shape::Tree, Shape::Grid]);
    }

    #[test]
    fn a_tree_that_thin_links_have_choked_gives_way_for_good() {
        assert_eq!(shapes(Shape::Tree, &[(PEAK / 10, &[250, 250][..]); 6]), [Shape::Grid; 6]);
    }

    #[test]
    fn a_grid_outlasts_a_stall_but_not_a_calm() {
        let (stall, busy): ((_, &[_]), (_, &[_])) = ((0, &[]), (PEAK, &[2]));
        let stalls = shapes(Shape::Grid, &[stall, stall, stall, busy, stall, stall, stall]);
        assert!(!stalls.contains(&Shape::Tree));
        for calm in [(PEAK / 10, &[9; 50][..]), (PEAK, &[1])] {
            assert_eq!(shapes(Shape::Grid, &[calm; 4]).last(), Some(&Shape::Tree));
        }
    }
}
