//! How a server has fared in the last ten seconds, beyond what the protocol knows.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use viewsync::{GroupStatus, Name};

use crate::usage::Usage;

const WINDOW: Duration = Duration::from_secs(10);
/// The window moves on in such steps.
const STEP: Duration = Duration::from_secs(2);

/// What one server says of itself, as `vitals` in its `/status`. Counts are for the last `span_ms`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Vitals {
    /// About ten seconds, or less if it has only just started.
    pub span_ms: u64,
    /// For how much of that its runtime was not getting to its tasks, by random samples.
    pub stalled_ms: u64,
    /// The memory that its process holds.
    pub resident_bytes: Option<u64>,
    /// Its client port, if it has one.
    pub clients: Option<Clients>,
    /// Its program's figures, if that gives any.
    pub usage: Option<Usage>,
    /// How many sends each group has taken in here.
    pub sends: BTreeMap<Name, u64>,
    /// The groups that it is the owner of.
    pub owns: BTreeSet<Name>,
    /// How long its certificate's chain has left, by its own clock. It is negative afterwards.
    pub certificate_lasts_s: Option<i64>,
    /// Why it has not taken up another certificate that is in its directory.
    pub renewal_problem: Option<String>,
    /// Whether it refused its latest reload.
    pub reload_refused: bool,
    /// The groups for which it remembers an earlier file's roster.
    pub unsettled: Vec<Name>,
    /// Always set. The commands of 0.3.0 have a server record their orders only then.
    pub keeps_fences: bool,
    /// Whether a build with an older format has used its data directory.
    pub is_upgraded: bool,
}

/// The places at a client port.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Clients {
    /// How many are taken.
    pub connected: usize,
    /// How many there are.
    pub limit: usize,
    /// How many clients found none.
    pub refused: u64,
}

type Source<T> = OnceLock<Box<dyn Fn() -> T + Send + Sync>>;

/// Turns running totals into [`Vitals`].
#[derive(Default)]
pub(crate) struct Monitor {
    pub clients: Source<Clients>,
    pub usage: Source<Usage>,
    history: Mutex<History>,
}

#[derive(Default)]
struct History {
    stalled: Duration,
    /// The totals at each step of the window, oldest first.
    totals: VecDeque<(Instant, Vitals)>,
}

impl Monitor {
    /// Call it several times in each step, with how long the server has been stalled since the last call.
    pub fn sample(&self, groups: &[GroupStatus], stalled: Duration) {
        let mut history = self.history();
        history.stalled += stalled;
        if history.totals.back().is_none_or(|(at, _)| at.elapsed() >= STEP) {
            let totals = self.totals(groups, history.stalled);
            history.totals.push_back((Instant::now(), totals));
        }
        while history.totals.get(1).is_some_and(|(at, _)| at.elapsed() >= WINDOW - STEP / 2) {
            history.totals.pop_front();
        }
    }

    /// Since the server started.
    pub fn stalled(&self) -> Duration {
        self.history().stalled
    }

    /// Only the counts and sizes are filled in.
    pub fn vitals(&self, groups: &[GroupStatus]) -> Vitals {
        let history = self.history();
        let mut now = self.totals(groups, history.stalled);
        let Some((at, then)) = history.totals.front() else { return now };
        now.span_ms = at.elapsed().as_millis() as u64;
        now.stalled_ms -= then.stalled_ms;
        if let Some((now, then)) = now.clients.as_mut().zip(then.clients) {
            now.refused = now.refused.saturating_sub(then.refused);
        }
        if let Some((now, then)) = now.usage.as_mut().zip(then.usage.as_ref()) {
            now.subtract(then);
        }
        for (group, sends) in &mut now.sends {
            *sends = sends.saturating_sub(then.sends.get(group).copied().unwrap_or(0));
        }
        now
    }

    fn totals(&self, groups: &[GroupStatus], stalled: Duration) -> Vitals {
        Vitals {
            stalled_ms: stalled.as_millis() as u64,
            resident_bytes: Some(crate::memory::resident_bytes() as u64),
            clients: self.clients.get().map(|read| read()),
            usage: self.usage.get().map(|read| read()),
            sends: groups.iter().map(|it| (it.group.clone(), it.counters.sent)).collect(),
            ..Vitals::default()
        }
    }

    fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for Monitor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Monitor")
    }
}
