//! Keeps the process's memory near what its keys count, by moving the keys that are left in sparse pages.
//!
//! The *excess* is resident memory beyond what the keys count. When it has grown by a step, one sweep over every group
//! counts the data in each page. If enough is wasted, a second sweep moves it, and the empty pages go to the kernel.

mod occupancy;
mod purging;

use std::ops::Bound;
use std::task::Context;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tokio::task::{JoinHandle, spawn_blocking};
use viewsync::Name;
use viewsync_engine::SweepCursor;
use viewsync_replica::Replica;

use self::occupancy::Occupancy;
use crate::group_member::wake_after_others;

const MEASURE_EVERY: Duration = Duration::from_millis(100);
/// A step is this much, or a sixteenth of the data if that is more. So sweeps cost in proportion to what is freed.
const LEAST_STEP_BYTES: usize = 8 << 20;
const STEPS_IN_DATA: usize = 16;
/// A turn lasts as long as the server's other work has since the last, so that sweeping keeps up with the fastest
/// writer, and at most this long.
const LONGEST_TURN: Duration = Duration::from_millis(5);

/// The server's replicas.
pub trait Groups {
    /// In the order of their names.
    fn replicas_from(&mut self, first: Bound<&Name>)
    -> impl Iterator<Item = (&Name, &mut Replica)>;
}

#[derive(Default)]
pub struct Compactor {
    stage: Stage,
    measured_at: Option<Instant>,
    resident_bytes: usize,
    step_bytes: usize,
    /// The excess that sweeping cannot remove: buffers, snapshots, rounding and the program itself.
    usual_excess_bytes: usize,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Sweeping(Box<Sweep>),
    /// Returning a gigabyte takes the kernel long enough to get a server suspected, so another thread does it.
    Returning(JoinHandle<()>),
}

struct Sweep {
    occupancy: Occupancy,
    /// What the first sweep found.
    wasted_bytes: usize,
    group: Option<Name>,
    cursor: SweepCursor,
    paused_at: Instant,
}

impl Compactor {
    /// As last measured.
    pub fn resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    /// Call it in each turn, and at least once a second.
    pub fn poll(&mut self, cx: &mut Context<'_>, groups: &mut impl Groups) {
        let now = Instant::now();
        if self.measured_at.is_none_or(|at| now - at >= MEASURE_EVERY) {
            self.measure(now, groups);
        }
        match &mut self.stage {
            Stage::Idle => return,
            Stage::Returning(task) => {
                if task.poll_unpin(cx).is_ready() {
                    self.stage = Stage::Idle;
                }
                return;
            }
            Stage::Sweeping(sweep) => {
                if sweep.take_turn(now, groups) {
                    let wasted_bytes = sweep.occupancy.wasted_bytes();
                    let (resident_bytes, has_moved) =
                        (self.resident_bytes, sweep.occupancy.is_moving);
                    tracing::debug!(
                        resident_bytes,
                        self.usual_excess_bytes,
                        wasted_bytes,
                        has_moved,
                        "swept"
                    );
                    if !has_moved && wasted_bytes > self.step_bytes / 2 {
                        (sweep.occupancy.is_moving, sweep.wasted_bytes) = (true, wasted_bytes);
                    } else {
                        // Much may have been freed behind the sweep. Only one that gains little shows what is usual.
                        if sweep.wasted_bytes > wasted_bytes + self.step_bytes / 4 {
                            self.usual_excess_bytes = 0;
                        }
                        self.stage = Stage::Returning(spawn_blocking(|| mimalloc::collect(true)));
                    }
                }
            }
        }
        wake_after_others(cx);
    }

    fn measure(&mut self, now: Instant, groups: &mut impl Groups) {
        (self.measured_at, self.resident_bytes) = (Some(now), viewsync_ops::resident_bytes());
        let (mut counted_bytes, mut limit_bytes) = (0, 0_usize);
        for summary in groups.replicas_from(Bound::Unbounded).map(|(_, it)| it.summary()) {
            counted_bytes += summary.memory_bytes;
            limit_bytes = limit_bytes.saturating_add(summary.max_memory_bytes);
        }
        let excess_bytes = self.resident_bytes.saturating_sub(counted_bytes);
        purging::adjust(excess_bytes, limit_bytes);
        if !matches!(self.stage, Stage::Idle) {
            return;
        }
        self.step_bytes = LEAST_STEP_BYTES.max(counted_bytes / STEPS_IN_DATA);
        self.usual_excess_bytes = self.usual_excess_bytes.min(excess_bytes);
        if excess_bytes > self.usual_excess_bytes + self.step_bytes {
            self.usual_excess_bytes = excess_bytes;
            let (occupancy, wasted_bytes, group, cursor) = Default::default();
            let sweep = Sweep { occupancy, wasted_bytes, group, cursor, paused_at: now };
            self.stage = Stage::Sweeping(Box::new(sweep));
        }
    }
}

impl Sweep {
    /// Returns whether every group has been swept. The next turn then begins again.
    fn take_turn(&mut self, now: Instant, groups: &mut impl Groups) -> bool {
        let (ends_at, first) = (now + (now - self.paused_at).min(LONGEST_TURN), self.group.take());
        'turn: for (group, replica) in
            groups.replicas_from(first.as_ref().map_or(Bound::Unbounded, Bound::Included))
        {
            while !replica.sweep(&mut self.cursor, &mut self.occupancy) {
                if Instant::now() >= ends_at {
                    self.group = Some(group.clone());
                    break 'turn;
                }
            }
            self.cursor = SweepCursor::default();
        }
        self.paused_at = Instant::now();
        self.group.is_none()
    }
}
