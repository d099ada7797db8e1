//! Whether a server is ready: whether it serves, and whether a rolling restart may go on to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use tokio::sync::watch;
use viewsync::directory::is_directory_group;
use viewsync::{AppState, Fleet, Name, Origin, Server, ServerStatus};

use crate::managed::Keeper;
use crate::overview::{GroupOverview, Overview};
use crate::part::Part;
use crate::words::few;

/// A server may be on a roster that it knows nothing of. This is time for the members to dial it
/// again, even after a dial that timed out, and to say so.
const LISTEN_BEFORE_READY: Duration = Duration::from_secs(3);
/// Patient members keep a dead connection for longer, and call less often, up to this much.
const LISTEN_FOR_THE_PATIENT: Duration = Duration::from_secs(4);
/// Well inside the time between the two looks of `viewsync init`, so that no first start is missed.
const WATCH_EVERY: Duration = Duration::from_millis(200);
/// The longest wait between two looks at the fleet.
const LONGEST_REST: Duration = Duration::from_secs(4);
const STARTING: &str = "starting";
const SHUTTING_DOWN: &str = "shutting down";

#[derive(Debug)]
pub(crate) struct Readiness {
    server: Server,
    keeper: Arc<Keeper>,
    groups_at_start: BTreeSet<Name>,
    started_at: Instant,
    leaving: AtomicBool,
    has_been_ready: AtomicBool,
    /// Why a server that started with no note cannot yet tell that no group misses it.
    doubt: watch::Sender<Option<String>>,
}

impl Readiness {
    pub fn new(server: &Server, keeper: Arc<Keeper>) -> Readiness {
        Readiness {
            server: server.clone(),
            keeper,
            groups_at_start: server.groups().into_iter().collect(),
            started_at: Instant::now(),
            leaving: AtomicBool::new(false),
            has_been_ready: AtomicBool::new(false),
            doubt: watch::Sender::new(server.started_blank().then(|| STARTING.into())),
        }
    }

    pub fn begin_leaving(&self) {
        self.leaving.store(true, Ordering::Relaxed);
    }

    /// Why it is not ready. Empty if it is.
    pub fn problems(&self) -> Vec<String> {
        let status = self.server.status();
        let problem = |part| problem_with(&part, &status);
        let mut problems: Vec<_> = self.duties(&status).into_iter().filter_map(problem).collect();
        problems.extend(self.keeper.why_shut_out().map(String::from));
        // One caller's word holds up a rolling restart, but takes no running server out of service.
        let missed_by = match self.has_been_ready.load(Ordering::Relaxed) {
            true => &status.missed_by,
            false => &status.claimed_by,
        };
        if !missed_by.is_empty() {
            problems.push(format!(
                "missed by {}: an agreed roster lists this server, and its file and notes do not",
                few(missed_by, 8)
            ));
        }
        if self.leaving.load(Ordering::Relaxed) {
            problems.push(SHUTTING_DOWN.into());
        } else if problems.is_empty() {
            let is_listening = self.started_at.elapsed() < time_to_listen(&self.server.fleet());
            problems.extend(is_listening.then(|| STARTING.into()).or(self.doubt.borrow().clone()));
        }
        self.has_been_ready.fetch_or(problems.is_empty(), Ordering::Relaxed);
        problems
    }

    /// For each group that it has a part in, why it does not serve that one, whatever becomes of the rest.
    pub fn by_group(&self) -> BTreeMap<Name, Option<String>> {
        let (status, is_leaving) = (self.server.status(), self.leaving.load(Ordering::Relaxed));
        let judge = |part: Part| {
            let problem = problem_with(&part, &status);
            (part.group, is_leaving.then(|| SHUTTING_DOWN.into()).or(problem))
        };
        Part::all(&self.server, &status).into_iter().map(judge).collect()
    }

    /// The groups that it must serve to be ready.
    fn duties(&self, status: &ServerStatus) -> Vec<Part> {
        let mut parts = Part::all(&self.server, status);
        if parts.iter().any(|part| part.in_primary) {
            let recorded = self.keeper.first_groups.get().unwrap_or(&self.groups_at_start);
            parts.retain(|part| !part.is_new(&self.groups_at_start) || !part.is_new(recorded));
        }
        parts
    }

    /// A server with no note may have been rebuilt with a file that has dropped it from a roster. The group
    /// then has one copy fewer than it seems, and its members may be unable to say so. So this looks at the
    /// fleet until it can rule that out.
    pub async fn look_around<F: Future<Output = Overview>>(&self, look: impl Fn() -> F) {
        let (mut may_have_run, mut rest) = (self.groups_at_start.clone(), WATCH_EVERY);
        while self.doubt.borrow().is_some() {
            tokio::time::sleep(rest).await;
            let status = self.server.status();
            let parts = Part::all(&self.server, &status);
            parts
                .iter()
                .filter(|it| it.awaits_init)
                .for_each(|it| _ = may_have_run.remove(&it.group));
            if self.duties(&status).iter().any(|part| !part.in_primary) {
                rest = WATCH_EVERY;
            } else if may_have_run.is_empty() && self.is_in_first_starts(&status) {
                // Or the hundreds of servers of a new fleet would all ask each other.
                self.doubt.send_replace(None);
            } else {
                self.doubt.send_replace(self.doubt_after(&look().await, &self.server.fleet()));
                rest = (2 * rest).min(LONGEST_REST);
            }
        }
    }

    fn is_in_first_starts(&self, status: &ServerStatus) -> bool {
        let mut views = status.groups.iter().filter_map(|it| it.view.as_ref());
        !self.groups_at_start.is_empty() && views.all(|view| view.origin == Origin::FirstStart)
    }

    fn doubt_after(&self, overview: &Overview, fleet: &Fleet) -> Option<String> {
        let those = |test: &dyn Fn(&GroupOverview) -> bool| {
            let groups = overview.groups.iter().filter(|it| !is_directory_group(&it.group));
            few(groups.filter(|it| test(it)).map(|it| &it.group), 8)
        };
        let (me, own) = (self.server.name(), BTreeSet::from_iter(self.server.groups()));
        let missing =
            those(&|it| it.agreed.iter().any(|it| it.lists(me)) && !own.contains(&it.group));
        if !missing.is_empty() {
            return Some(format!(
                "missed in {missing}: the agreed roster lists this server, and its file and notes do not"
            ));
        }
        // Nobody can ask a server that has no operator port in the file, so that is no reason to wait.
        let has_port = |it: &&Name| fleet.server(it).is_some_and(|spec| spec.http.is_some());
        let silent = few(overview.unreachable.keys().filter(has_port), 8);
        let stopped = those(&|it| it.in_file && !it.has_primary);
        (!silent.is_empty() && !stopped.is_empty()).then(|| {
            format!(
                "no answer from {silent}: this server started with no note, and may be missed there \
                 by a group with no primary ({stopped})"
            )
        })
    }
}

fn problem_with(part: &Part, status: &ServerStatus) -> Option<String> {
    match status.app_states.get(&part.group) {
        _ if !part.in_primary => Some(format!("{}: {}", part.group, part.phase)),
        Some(AppState::Halted(why)) => Some(format!("{}: halted: {why}", part.group)),
        _ => None,
    }
}

fn time_to_listen(fleet: &Fleet) -> Duration {
    let of_groups = fleet.groups().iter().filter_map(|it| it.evict_after_ms);
    let evict_after =
        Duration::from_millis(of_groups.fold(fleet.settings().evict_after_ms, u64::max));
    LISTEN_BEFORE_READY + evict_after.min(LISTEN_FOR_THE_PATIENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Their first claim was seen to take up to 5.9 s.
    #[test]
    fn a_server_listens_for_longer_if_any_group_is_patient() {
        let fleet = Fleet::builder("test").server("a", "127.0.0.1:1").group("g", ["a"]);
        let listens_for =
            |ms| time_to_listen(&fleet.clone().evict_after_ms("g", ms).build().unwrap());
        assert_eq!([200, 30_000].map(listens_for), [3200, 7000].map(Duration::from_millis));
    }
}
