//! A group's appends, which answers wait for. Each goes to the ring if that will take it, and else straight to the log.
//! Either way they are answered in order.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use viewsync_proto::Append;

use super::Lines;
use super::turns::LOOK_FOR_ROOM_EVERY;
use crate::data_dir::lock;

pub(super) struct Appends {
    lines: Arc<Lines>,
    /// One for each append that the ring has yet to answer.
    landing: VecDeque<oneshot::Receiver<()>>,
    /// Until the node has heard of it, and so begins afresh.
    failure: Option<String>,
}

impl Appends {
    pub fn new(lines: Arc<Lines>) -> Appends {
        Appends { lines, landing: VecDeque::new(), failure: None }
    }

    /// `None` once the server stops.
    pub async fn run(mut self, mut asked: mpsc::UnboundedReceiver<Append>) -> Option<()> {
        loop {
            let is_landing = !self.landing.is_empty();
            tokio::select! {
                biased;
                landed = async { (&mut self.landing[0]).await }, if is_landing => match landed {
                    Ok(()) => self.answer_landed()?,
                    // The ring has closed.
                    Err(_) => self.write_to_log(Append { is_shared: true, ..Append::default() }, 0).await?,
                },
                next = asked.recv() => self.take(next?, &mut asked).await?,
            }
        }
    }

    async fn take(
        &mut self,
        mut append: Append,
        asked: &mut mpsc::UnboundedReceiver<Append>,
    ) -> Option<()> {
        self.failure.take_if(|_| !append.overlaps);
        if let Some(failure) = &self.failure {
            return self.answer(1, Err(failure.clone()));
        } else if append.is_shared && self.offer_to_ring(&append) {
            return Some(());
        }
        // Those that wait behind it share its syncs.
        let mut count = 1;
        while !append.is_marked
            && let Ok(next) = asked.try_recv()
        {
            append.records.extend(next.records);
            append.is_shared &= next.is_shared;
            (append.is_marked, count) = (next.is_marked, count + 1);
        }
        self.write_to_log(append, count).await
    }

    fn offer_to_ring(&mut self, append: &Append) -> bool {
        let (Lines { log, ring, needs_tending, .. }, (done, landed)) =
            (&*self.lines, oneshot::channel());
        let Some(appended) = log.offer(append, Box::new(move || _ = done.send(()))) else {
            return false;
        };
        ring.wake_writer();
        if log.has_a_slice() {
            ring.wake_drain();
        }
        if appended.needs_tending {
            needs_tending.notify_one();
        }
        if self.landing.is_empty() {
            lock(&log.meter).begin_sync();
        }
        self.landing.push_back(landed);
        true
    }

    fn answer_landed(&mut self) -> Option<()> {
        let count = 1 + self.landing.iter().skip(1).take_while(|it| !it.is_empty()).count();
        self.landing.drain(..count);
        let mut meter = lock(&self.lines.log.meter);
        meter.end_sync();
        if !self.landing.is_empty() {
            meter.begin_sync();
        }
        drop(meter);
        self.answer(count, Ok(()))
    }

    /// It is made of `count` of the node's. It also writes, and so answers, all that the ring has yet to.
    async fn write_to_log(&mut self, append: Append, count: usize) -> Option<()> {
        let count = count + std::mem::take(&mut self.landing).len();
        let outcome = self.write_whole(append).await?.map_err(|it| it.to_string());
        self.failure = outcome.clone().err();
        self.answer(count, outcome)
    }

    /// Waits for room if it must.
    async fn write_whole(&self, append: Append) -> Option<io::Result<()>> {
        let (Append { records: mut rest, is_marked, is_shared, .. }, lines) = (append, &self.lines);
        loop {
            let (log, ring) = (lines.log.clone(), is_shared.then(|| lines.ring.ring()).flatten());
            let outcome;
            (outcome, rest) = lines
                .threads
                .urgent
                .run_at_once(move || (log.append(&rest, is_marked, ring.as_ref()), rest))
                .await?;
            if outcome.as_ref().is_ok_and(|it| it.needs_tending) {
                lines.needs_tending.notify_one();
            }
            let Ok(Some(synced)) = outcome.as_ref().map(|it| it.only) else {
                return Some(outcome.map(drop));
            };
            rest.drain(..synced);
            lines.tell_node(|_| {})?;
            sleep(LOOK_FOR_ROOM_EVERY).await;
        }
    }

    fn answer(&self, count: usize, outcome: Result<(), String>) -> Option<()> {
        let Lines { shared, group, .. } = &*self.lines;
        self.lines.tell_node(|state| {
            let now = shared.now();
            (0..count).for_each(|_| state.node.handle_append(now, group, outcome.clone()))
        })
    }
}
