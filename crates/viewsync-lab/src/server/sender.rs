//! The sending half of a slot: makes each send when it is due, and tapes what becomes of it.
//!
//! Sends are known by their places in the schedule. One that finds the library's queue full is
//! made late, and is still timed from when it was due.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::Arc;

use fastrand::Rng;
use viewsync::{Group, Outcome, Receipt, SendError};

use super::payload::{self, Stamp};
use super::recorder::Recorder;
use crate::clock::{MILLISECOND, Micros, NEVER, Window};
use crate::plan::arrivals::{Arrivals, Traffic};
use crate::record::board::Gauge;
use crate::record::life::News;
use crate::record::tape::{Entry, Step};

/// The most sends between two looks at everything else.
const SENDS_AT_ONCE: u64 = 1024;
/// How long a closed loop waits after a refusal.
const RETRY: Micros = 10 * MILLISECOND;

pub struct Sender {
    group: Group,
    writer: OutcomeWriter,
    traffic: Traffic,
    /// The schedule after `due`. A closed loop has none.
    arrivals: Option<Arrivals>,
    end: Micros,
    /// The place of the next send, and when it is due.
    next: u64,
    due: Micros,
    wants_room: bool,
    /// Set by a minority, and cleared by the first send that is taken in during it.
    pub expects_refusals: bool,
    flights: VecDeque<Flight>,
    doubts: VecDeque<Flight>,
    /// The sends that may yet be reported committed, which happens in this order.
    uncommitted: VecDeque<Flight>,
    payload: Vec<u8>,
}

#[derive(Clone)]
struct Flight {
    place: u64,
    due: Micros,
    receipt: Receipt,
}

impl Sender {
    pub fn new(group: Group, number: usize, traffic: Traffic, recorder: Arc<Recorder>) -> Sender {
        Sender {
            group,
            writer: OutcomeWriter { recorder, group: number, names: Vec::new(), pending: None },
            traffic,
            arrivals: None,
            end: NEVER,
            next: 0,
            due: NEVER,
            wants_room: false,
            expects_refusals: false,
            flights: VecDeque::new(),
            doubts: VecDeque::new(),
            uncommitted: VecDeque::new(),
            payload: Vec::new(),
        }
    }

    /// Takes up the schedule, leaving out what was due before `since`.
    pub fn go(&mut self, window: Window, since: Micros) {
        (self.arrivals, self.end) = (self.traffic.arrivals(window), window.end);
        self.due = window.warmup;
        if let Some(arrivals) = &mut self.arrivals {
            self.due = arrivals.next().unwrap_or(NEVER);
            while self.due < since {
                (self.next, self.due) = (self.next + 1, arrivals.next().unwrap_or(NEVER));
            }
        }
    }

    /// From here on, sends are made under this name, and numbered from 1.
    pub fn rename(&mut self, name: String) {
        self.writer.names.push((self.next, name));
    }

    pub fn next_place(&self) -> u64 {
        self.next
    }

    /// When [`Sender::issue`] next has something to do, unless it is waiting for room.
    pub fn due(&self) -> Micros {
        if self.wants_room { NEVER } else { self.due }
    }

    pub fn is_drained(&self) -> bool {
        self.end != NEVER && self.due == NEVER && self.flights.is_empty() && self.doubts.is_empty()
    }

    /// Makes the sends that are due. True if there are more.
    pub fn issue(&mut self, now: Micros) -> bool {
        let (first, closed_loop) = (self.next, self.arrivals.is_none());
        if closed_loop && self.due <= now {
            self.due = if now < self.end { now } else { NEVER };
        }
        self.wants_room = false;
        while self.due <= now && !self.wants_room && self.next - first < SENDS_AT_ONCE {
            self.send_one(now);
        }
        self.writer.flush();
        if closed_loop && self.next > first {
            let (group, count) = (self.writer.group, self.next - first);
            self.writer.recorder.tape(Entry { group, first, count, step: Step::Issued, at: now });
        }
        self.due() <= now
    }

    fn send_one(&mut self, now: Micros) {
        let (place, due) = (self.next, self.due);
        let (me, seq) = self.writer.name_of(place);
        let mut rng = Rng::with_seed(self.traffic.seed ^ place.wrapping_mul(0xd1b5_4a32_d192_ed03));
        let bytes = self.draw_size(&mut rng);
        let stamp = Stamp::new(due, self.writer.recorder.board.was_held(due));
        let sum = payload::make(&mut self.payload, bytes, seq, stamp, &mut rng);
        let taken = match self.group.try_send(&self.payload) {
            Err(SendError::Full) => return self.wants_room = true,
            Err(SendError::Refused(_)) => None,
            other => Some(other.expect("the scenario's sizes were checked")),
        };
        // `now` was read before the call, and nothing else has run since.
        let OutcomeWriter { recorder, group, .. } = &self.writer;
        recorder.tell(now, *group, me, format_args!(r#""send","seq":{seq},"sum":{sum}"#));
        self.next += 1;
        match &mut self.arrivals {
            Some(arrivals) => self.due = arrivals.next().unwrap_or(NEVER),
            None if taken.is_none() => self.due = now + RETRY,
            None => {}
        }
        let Some(receipt) = taken else {
            return self.writer.record(place, Step::Refused, now);
        };
        if std::mem::take(&mut self.expects_refusals) {
            recorder.note(now, *group, News::TakenInMinority(seq));
        }
        let flight = Flight { place, due, receipt };
        self.uncommitted.push_back(flight.clone());
        self.flights.push_back(flight);
    }

    fn draw_size(&self, rng: &mut Rng) -> usize {
        let sizes = &self.traffic.payload;
        let mut left = rng.f64() * sizes.iter().map(|size| size.share).sum::<f64>();
        let drawn = sizes.iter().find(|size| {
            left -= size.share;
            left < 0.0
        });
        drawn.unwrap_or(&sizes[0]).bytes
    }

    /// Tapes the outcomes that have come, none of which can have come after `now`: the library
    /// runs on this thread. Returns the number of this member's latest send to become stable.
    pub fn collect(&mut self, now: Micros) -> Option<u64> {
        let is_known = |flight: &&Flight| {
            flight.receipt.is_committed() || final_outcome(&flight.receipt).is_some()
        };
        while let Some(flight) = self.uncommitted.front().filter(is_known) {
            if flight.receipt.is_committed() {
                self.writer.record(flight.place, Step::Committed, now);
            }
            self.uncommitted.pop_front();
        }
        let (mut latest, mut waited) = (None, 0);
        while let Some(outcome) = self.flights.front().and_then(|flight| flight.receipt.peek()) {
            let flight = self.flights.pop_front()?;
            self.writer.record(flight.place, step_of(outcome), now);
            match outcome {
                Outcome::Stable => {
                    (latest, waited) = (Some(flight.place), waited.max(now - flight.due))
                }
                Outcome::InDoubt => self.doubts.push_back(flight),
                Outcome::Refused(_) => {}
            }
        }
        while let Some(outcome) =
            self.doubts.front().and_then(|flight| final_outcome(&flight.receipt))
        {
            let flight = self.doubts.pop_front()?;
            if outcome != Outcome::InDoubt {
                self.writer.record(flight.place, step_of(outcome), now);
            }
        }
        self.writer.flush();
        self.writer.recorder.board.raise(Gauge::RecentWorst, waited);
        let (first, _) = self.writer.names.last()?;
        Some(latest?.checked_sub(*first)? + 1)
    }

    /// Waits for a commit, an outcome or room. Cancel-safe.
    pub async fn news(&mut self) {
        let Sender { group, flights, doubts, uncommitted, wants_room, .. } = self;
        let commit = async {
            match uncommitted.front() {
                Some(flight) => flight.receipt.commit_resolved().await,
                None => pending().await,
            }
        };
        let outcome = async {
            match flights.front_mut() {
                Some(flight) => (&mut flight.receipt).await,
                None => pending().await,
            }
        };
        let resolution = async {
            match doubts.front() {
                Some(flight) => flight.receipt.resolved().await,
                None => pending().await,
            }
        };
        tokio::select! {
            biased;
            _ = commit => {}
            _ = outcome => {}
            _ = resolution => {}
            () = group.room(), if *wants_room => {}
        }
    }
}

/// The outcome after which no other will come, if that has come.
fn final_outcome(receipt: &Receipt) -> Option<Outcome> {
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    match std::pin::pin!(receipt.resolved()).poll(&mut context) {
        std::task::Poll::Ready(outcome) => Some(outcome),
        std::task::Poll::Pending => None,
    }
}

fn step_of(outcome: Outcome) -> Step {
    match outcome {
        Outcome::Stable => Step::Stable,
        Outcome::Refused(_) => Step::Refused,
        Outcome::InDoubt => Step::InDoubt,
    }
}

/// Writes outcomes down, a run of them at a time.
struct OutcomeWriter {
    recorder: Arc<Recorder>,
    group: usize,
    /// The names under which sends were made, each with the place of its first.
    names: Vec<(u64, String)>,
    pending: Option<Entry>,
}

impl OutcomeWriter {
    /// Who made a send, and its number among theirs.
    fn name_of(&self, place: u64) -> (&str, u64) {
        let (first, name) = (self.names.iter().rfind(|(first, _)| *first <= place))
            .expect("a seat has a name from the start");
        (name, place - first + 1)
    }

    fn record(&mut self, place: u64, step: Step, at: Micros) {
        match &mut self.pending {
            Some(run) if run.end() == place && run.step == step => run.count += 1,
            _ => {
                self.flush();
                self.pending = Some(Entry { group: self.group, first: place, count: 1, step, at });
            }
        }
    }

    fn flush(&mut self) {
        let Some(run) = self.pending.take() else { return };
        self.recorder.tape(run);
        let word = match run.step {
            Step::Stable => {
                self.recorder.board.add(Gauge::Stable, run.count as i64);
                "stable"
            }
            Step::Committed => "committed",
            Step::InDoubt => "in_doubt",
            _ => "refused",
        };
        for place in (run.first..run.end()).take_while(|_| self.recorder.keeps_history()) {
            let (me, seq) = self.name_of(place);
            self.recorder.tell(run.at, self.group, me, format_args!(r#""{word}","seq":{seq}"#));
        }
    }
}
