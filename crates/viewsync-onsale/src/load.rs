//! Starts operations on a schedule, whether or not earlier ones have been answered.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::front_end::FrontEnd;

pub struct Load {
    /// Threads of their own, so that a backlog of operations cannot hold up the faults and probes.
    pub threads: Handle,
    /// Operations a second; or none, to start one whenever there is room.
    pub rate: Option<u32>,
    pub at_once: usize,
    pub at_least: u64,
    pub front_ends: usize,
    /// How long a front end waits for each reply.
    pub timeout: Duration,
}

impl Load {
    /// Calls `start` with each operation's number and due time, until there have been enough and
    /// the faults are over. Hands what they return to `record`.
    pub async fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        faults: impl Future<Output = anyhow::Result<()>>,
        mut start: impl FnMut(Arc<FrontEnd>, u64, Instant) -> F,
        mut record: impl FnMut(T),
    ) -> anyhow::Result<()> {
        let front_ends: Vec<_> =
            (0..self.front_ends).map(|_| Arc::new(FrontEnd::new(self.timeout))).collect();
        let mut faults = std::pin::pin!(faults);
        let (mut running, mut started, mut calm) = (JoinSet::new(), 0, false);
        let began = Instant::now();
        loop {
            let due = self.rate.map(|rate| began + Duration::from_secs(started) / rate);
            let more = (!calm || started < self.at_least) && running.len() < self.at_once;
            let turn = async {
                if let Some(due) = due.filter(|&due| due > Instant::now()) {
                    sleep_until(due).await;
                }
            };
            tokio::select! {
                biased;
                ended = &mut faults, if !calm => calm = ended.map(|()| true)?,
                Some(done) = running.join_next() => record(done?),
                () = turn, if more => {
                    let front_end = front_ends[started as usize % self.front_ends].clone();
                    let operation = start(front_end, started, due.unwrap_or_else(Instant::now));
                    running.spawn_on(operation, &self.threads);
                    started += 1;
                }
                else => return Ok(()),
            }
        }
    }
}
