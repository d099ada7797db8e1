//! The oldest member's choice of layout. Changing it takes no view change and loses nothing, only a
//! round trip.
//!
//! One connection that is waiting out a retransmission holds everyone up. So when waves stop coming
//! back, the members are dealt new places. And when the traffic changes, so may the shape.

use std::time::Duration;

use tracing::{debug, info};

use super::detour::Detour;
use super::scales::Scales;
use crate::group::context::Context;
use crate::time::Time;
use crate::view::View;
use crate::wire::{Layout, Shape};

/// Above a busy host's hiccups, and well below TCP's shortest retransmission timeout.
const SHORTEST_STALL: Duration = Duration::from_millis(25);
/// In beats: how long a view's first wave is given. All the quick tries must fit well inside the
/// five seconds in which a group recovers.
const FIRST_WAVE_BEATS: u32 = 3;
/// How many layouts are tried in quick succession, and how many beats each later one is given.
const QUICK_TRIES: u32 = 3;
const LAST_RESORT_BEATS: u32 = 50;

/// The latest wave that the planner has started, and the latest that everyone has answered.
#[derive(Debug, Clone, Copy)]
pub(super) struct Waves {
    pub started: u64,
    pub answered: u64,
}

pub(super) struct Planner {
    /// The wave that is being timed, and when it started.
    timed: Option<(u64, Time)>,
    /// How long a wave usually takes to come back.
    round: Option<Duration>,
    /// How many layouts have been tried since a wave last came back.
    tries: u32,
    size: usize,
    detour: Option<Detour>,
    scales: Scales,
}

impl Planner {
    pub fn new(now: Time, view: &View) -> Planner {
        let (size, scales) = (view.members.len(), Scales::new(now, view.window_bytes));
        Planner { timed: None, round: None, tries: 0, size, detour: None, scales }
    }

    pub fn count_bytes(&mut self, bytes: usize) {
        self.scales.count_bytes(bytes);
    }

    pub fn round_trip(&self) -> Duration {
        self.round.unwrap_or_default()
    }

    /// Whether waves have stalled in spite of new layouts, so that some member must be at fault.
    pub fn is_baffled(&self) -> bool {
        self.tries > 1
    }

    /// Returns the layout to change to, if any.
    pub fn poll(&mut self, cx: &mut Context, layout: Layout, waves: Waves) -> Option<Layout> {
        let shape = self.scales.choose(cx.now, layout.shape);
        let mut number = layout.number + 1;
        if self.has_stalled(cx, layout.shape, waves) {
            if (layout.shape, shape) == (Shape::Grid, Shape::Grid) {
                let detour = self.detour.get_or_insert_with(|| Detour::new(self.size));
                number = detour.after(layout.number);
            }
            debug!(group = %cx.group(), "dealt new places, since waves had stalled");
        } else if shape == layout.shape {
            return None;
        } else if shape == Shape::Grid {
            info!(group = %cx.group(), "changed to a grid");
        } else {
            info!(group = %cx.group(), "changed to a tree");
        }
        self.timed = None;
        Some(Layout { number, shape })
    }

    fn has_stalled(&mut self, cx: &mut Context, shape: Shape, waves: Waves) -> bool {
        if let Some((_, since)) = self.timed.take_if(|(wave, _)| *wave <= waves.answered) {
            let took = cx.now - since;
            self.round = Some(self.round.map_or(took, |round| (7 * round + took) / 8));
            // In a grid, a round is known to have ended for everyone only when the next ends here.
            if shape == Shape::Tree || waves.answered > 1 {
                (self.tries, self.detour) = (0, None);
            }
            self.scales.count_wave(took);
        }
        let stalled = self.stalls_at(cx, shape).is_some_and(|time| time <= cx.now);
        self.tries = self.tries.saturating_add(stalled.into());
        stalled
    }

    /// Call when a wave may have started.
    pub fn time(&mut self, cx: &mut Context, shape: Shape, waves: Waves) {
        if waves.answered < waves.started {
            self.timed.get_or_insert((waves.started, cx.now));
        }
        if let Some(time) = self.stalls_at(cx, shape) {
            cx.wake_at(time);
        }
    }

    fn stalls_at(&self, cx: &Context, shape: Shape) -> Option<Time> {
        let first = FIRST_WAVE_BEATS * cx.beat();
        let usual = self.round.map_or(first, |round| (3 * round).max(SHORTEST_STALL));
        // A grid is on busy machines, which hiccup for longer, and costs more to lay out.
        let doublings = self.tries.max((shape == Shape::Grid && self.round.is_some()).into());
        // A new layout has its handshakes to do first, and may not be the cure at all.
        // After a few, it is a member that is slow, and each would only undo that member's progress.
        let wait = if self.tries < QUICK_TRIES {
            usual * (1 << doublings)
        } else {
            LAST_RESORT_BEATS * cx.beat()
        };
        self.timed.map(|(_, since)| since + wait.max(usual))
    }
}
