//! A group's two lines of work for the disk: appends, which answers wait for, and all that is slow.
//!
//! Both borrow a few of the runtime's blocking [threads](super::threads), so an idle group has none. Those threads never take the node's
//! lock, so a sync costs two wake-ups, and the runtime never waits for a thread that has lost its processor.

mod appends;
mod turns;

use std::sync::Arc;
use std::time::Instant;

use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::sleep;
use viewsync_proto::{Append, FileError, FileRequest, Name};

use self::appends::Appends;
use self::turns::{Turn, Turns};
use super::log::GroupLog;
use super::pace::Pace;
use super::ring::RingDriver;
use super::threads::Threads;
use super::worker::{Outcome, Worker};
use crate::state::{DiskJob, Shared, State, Store};

/// With whoever waits for it, if that is not the node.
type Request = (Store, FileRequest, Option<oneshot::Sender<Outcome>>);

#[derive(Debug)]
pub(super) struct Queues {
    requests: mpsc::UnboundedSender<Request>,
    appends: mpsc::UnboundedSender<Append>,
    tasks: [JoinHandle<Option<()>>; 2],
}

pub(super) struct Lines {
    pub shared: Arc<Shared>,
    pub group: Name,
    pub log: Arc<GroupLog>,
    pub ring: Arc<RingDriver>,
    pub threads: Threads,
    pub needs_tending: Notify,
}

impl Queues {
    pub fn start(lines: Lines, worker: Worker) -> Queues {
        let lines = Arc::new(lines);
        lines.needs_tending.notify_one();
        let (requests, requested) = mpsc::unbounded_channel();
        let (appends, to_append) = mpsc::unbounded_channel();
        let slow = tokio::spawn(lines.clone().carry_out(worker, requested));
        Queues {
            requests,
            appends,
            tasks: [slow, tokio::spawn(Appends::new(lines).run(to_append))],
        }
    }

    /// A send fails only if the runtime is shutting down.
    pub fn push(&self, job: DiskJob) {
        match job {
            DiskJob::Request(store, request) => drop(self.requests.send((store, request, None))),
            DiskJob::Append(append) => drop(self.appends.send(append)),
        }
    }

    pub fn delete_all(&self) -> [oneshot::Receiver<Outcome>; 2] {
        [Store::Saved, Store::Log].map(|store| {
            let (answer, deleted) = oneshot::channel();
            drop(self.requests.send((store, FileRequest::Delete, Some(answer))));
            deleted
        })
    }

    pub async fn finish(self) {
        drop((self.requests, self.appends));
        for task in self.tasks {
            let _ = task.await;
        }
    }
}

impl Lines {
    async fn carry_out(
        self: Arc<Self>,
        mut worker: Worker,
        requests: mpsc::UnboundedReceiver<Request>,
    ) -> Option<()> {
        let mut turns = Turns::new(requests);
        loop {
            let turn = turns.next(&self.needs_tending, self.log.has_room()).await?;
            let Turn::Request((store, request, waiter)) = turn else {
                let log = self.log.clone();
                self.threads.upkeep.run(move || log.tend()).await?;
                self.tell_node(|_| {});
                continue;
            };
            let is_retried = store == Store::Saved
                && matches!(request, FileRequest::Write { .. } | FileRequest::Spend);
            let is_checkpoint = store == Store::Log && matches!(request, FileRequest::Write { .. });
            let is_last = matches!(request, FileRequest::Write { is_last: true, .. });
            if is_checkpoint && is_last {
                self.log.set_servers_logged_bytes(self.ring.logged_bytes());
            }
            let pace = if is_checkpoint { self.pace() } else { Pace::FLAT_OUT };
            let began = Instant::now();
            let outcome;
            (outcome, worker) = self
                .threads
                .upkeep
                .run(move || (worker.carry_out(store, request, pace), worker))
                .await?;
            if let Some(waiter) = waiter {
                drop(waiter.send(outcome));
                continue;
            }
            let outcome = outcome.map_err(FileError::from);
            self.tell_node(|state| {
                if is_retried {
                    state.set_save_problem(&self.group, outcome.as_ref().err());
                }
                state.node.handle_file(self.shared.now(), &self.group, outcome);
            });
            if let Some(rest) = pace.rest_after(began.elapsed()).filter(|_| !is_last) {
                sleep(rest).await;
            }
        }
    }

    /// A checkpoint is awaited if the member has no other, or if the disk needs the room that it will free.
    fn pace(&self) -> Pace {
        let is_whole = self.shared.lock().is_some_and(|it| it.node.is_log_whole(&self.group));
        let is_awaited = !is_whole || self.log.is_tight();
        self.ring.usual_commit().map_or(Pace::FLAT_OUT, |it| Pace::beside(it, is_awaited))
    }

    /// `None` if the server has stopped.
    fn tell_node(&self, news: impl FnOnce(&mut State)) -> Option<()> {
        let mut state = self.shared.lock()?;
        news(&mut state);
        state.node.set_log_room(&self.group, self.log.has_room() || self.log.will_gain_room());
        if self.log.wants_a_checkpoint(state.snapshot_bytes(&self.group)) {
            state.node.want_checkpoint(&self.group);
        }
        state.node.set_log_overlong(&self.group, self.log.is_overlong());
        Some(())
    }
}
