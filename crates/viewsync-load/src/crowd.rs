//! Many connections on a few threads, and how their buyers behave.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use mio::{Events, Interest, Poll, Token};
use viewsync::tls::tokio_rustls::rustls::ClientConfig;

use crate::tally::Tally;
use crate::wire::Wire;
use crate::workload::{Ledger, Reply, Request, Workload};

const STEP: Duration = Duration::from_millis(1);
const BUFFER_BYTES: usize = 64 << 10;
/// So that one busy connection holds up no other.
const BUFFERS_AT_ONCE: usize = 8;
const DIALS_PER_STEP: usize = 64;

#[derive(Clone)]
pub struct Crowd {
    pub addresses: Vec<SocketAddr>,
    pub tls: Option<Arc<ClientConfig>>,
    pub connections: usize,
    pub threads: usize,
    /// A later answer is of no use.
    pub timeout: Duration,
}

#[derive(Clone, Copy)]
pub enum Buyers<'a> {
    /// Each connection keeps so many requests under way. It may hang up at a timeout, and dial again.
    Waiting { depth: usize, hang_up: bool },
    /// The same, with writes of new keys.
    Loading { depth: usize },
    /// So many arrive in each second after this time. Each takes the connection that has been free for longest.
    Paced { rate: u32, from: Duration },
    /// In each second so many arrive, answered or not, and share the connections. Each asks once more, after a timeout
    /// or at once after an error or a broken connection. A request that has timed out is still sent.
    ///
    /// After the seconds of a `flood`, no more arrive than half of those that it answered in time, since the machine may
    /// have become slower.
    Arriving {
        rates: &'a [u32],
        flood: Option<&'a Range<usize>>,
        all_reconnect_at: Option<Duration>,
    },
}

#[derive(Clone, Copy)]
struct Attempt {
    due_us: u32,
    is_last: bool,
}

#[derive(Default)]
struct Connection {
    wire: Option<Wire>,
    /// Those that have no answer yet, oldest first. The first so many have timed out.
    attempts: VecDeque<Attempt>,
    timed_out: usize,
    /// One for each of the first attempts.
    sent: VecDeque<Request>,
    output: Vec<u8>,
    input: Vec<u8>,
    is_full: bool,
    is_listed: bool,
    has_been_free: bool,
}

struct Thread<'a> {
    crowd: &'a Crowd,
    buyers: Buyers<'a>,
    index: usize,
    began: Instant,
    now_us: u32,
    poll: Poll,
    connections: Vec<Connection>,
    /// Those that may have something to read or to write.
    listed: Vec<(usize, bool)>,
    buffer: Vec<u8>,
    workload: Workload<'a>,
    arrived: f64,
    /// Of paced buyers: the connections that are free, and when each buyer came who has yet to get one.
    free: VecDeque<usize>,
    unseated_us: VecDeque<u32>,
    tally: Tally,
}

impl Crowd {
    /// Latencies are recorded after `warm_up`. Fails at the first wrong answer.
    pub fn run(
        &self,
        ledger: &Ledger,
        buyers: Buyers,
        warm_up: Duration,
        length: Duration,
    ) -> anyhow::Result<Tally> {
        let (began, threads) = (Instant::now(), self.threads.min(self.connections));
        let run = |index| {
            let count = (index..self.connections).step_by(threads).len();
            let is_bulk = matches!(buyers, Buyers::Loading { .. });
            let thread = Thread {
                crowd: self,
                buyers,
                index,
                began,
                now_us: 0,
                poll: Poll::new()?,
                connections: (0..count).map(|_| Connection::default()).collect(),
                listed: Vec::new(),
                buffer: vec![0; BUFFER_BYTES],
                workload: Workload::new(ledger, is_bulk, index, threads),
                arrived: 0.0,
                free: VecDeque::new(),
                unseated_us: VecDeque::new(),
                tally: Tally::new(warm_up, length),
            };
            thread.run(length)
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..threads).map(|index| scope.spawn(move || run(index))));
            threads.into_iter().try_fold(Tally::new(warm_up, length), |all, thread| {
                Ok(all.and(thread.join().expect("no thread panics")?))
            })
        })
    }
}

impl Thread<'_> {
    fn run(mut self, length: Duration) -> anyhow::Result<Tally> {
        let (mut events, mut stepped_at) = (Events::with_capacity(256), Duration::ZERO);
        // Looking at every connection must stay a small part of the work.
        let step = STEP * self.connections.len().div_ceil(2000) as u32;
        while stepped_at < length {
            let wait = if self.listed.is_empty() { STEP } else { Duration::ZERO };
            if let Buyers::Paced { .. } = self.buyers {
                // Over loopback a server pays for waking a thread that waits on its sockets.
                if events.is_empty() {
                    std::thread::sleep(wait / 2);
                }
                self.poll.poll(&mut events, Some(Duration::ZERO))?;
            } else {
                self.poll.poll(&mut events, Some(wait))?;
            }
            for event in &events {
                self.connections[event.token().0]
                    .wire
                    .iter_mut()
                    .for_each(|it| it.note_event(event));
                if event.is_writable() {
                    self.note_writable(event.token().0);
                }
                self.listed.push((event.token().0, event.is_readable() || event.is_error()));
            }
            if self.read_clock() >= stepped_at + step {
                let before = std::mem::replace(&mut stepped_at, self.read_clock());
                self.step(before, stepped_at)?;
            }
            self.seat();
            for (id, may_read) in std::mem::take(&mut self.listed) {
                self.tend(id, may_read)?;
            }
        }
        Ok(self.tally)
    }

    fn read_clock(&mut self) -> Duration {
        let now = self.began.elapsed();
        self.now_us = now.as_micros() as u32;
        now
    }

    /// Does what the passing of time brings.
    fn step(&mut self, before: Duration, now: Duration) -> anyhow::Result<()> {
        let count = self.connections.len();
        let part = count as f64 / self.crowd.connections as f64;
        if let Buyers::Paced { rate, from } = self.buyers {
            // Each has its own moment, so a generator that is late shows in the latencies.
            let gap = 1.0 / (f64::from(rate) * part);
            while let due = from + Duration::from_secs_f64(self.arrived * gap)
                && due <= now
            {
                self.unseated_us.push_back(due.as_micros() as u32);
                self.arrived += 1.0;
            }
        } else if let Buyers::Arriving { rates, flood, all_reconnect_at } = self.buyers {
            let second = before.as_secs() as usize;
            let mut rate = rates.get(second).map_or(0.0, |&it| part * f64::from(it));
            if let Some(flood) = flood.filter(|it| second >= it.end) {
                rate = rate.min(self.tally.goodput(flood.clone()) / 2.0);
            }
            self.arrived += rate * (now - before).as_secs_f64();
            while self.arrived >= 1.0 {
                self.arrived -= 1.0;
                self.ask(fastrand::usize(..count), false);
                self.tally.note_arrival(self.now_us);
            }
            if all_reconnect_at.is_some_and(|at| (before..now).contains(&at)) {
                (0..count).for_each(|id| self.close(id));
            }
        }
        let (timeout_us, mut dials) = (self.crowd.timeout.as_micros() as u32, 0);
        for id in 0..count {
            while let connection = &mut self.connections[id]
                && let Some(&attempt) = connection.attempts.get(connection.timed_out)
                && self.now_us - attempt.due_us > timeout_us
            {
                connection.timed_out += 1;
                match self.buyers {
                    Buyers::Waiting { hang_up: true, .. } => self.close(id),
                    Buyers::Arriving { .. } if !attempt.is_last => self.ask(id, true),
                    _ => {}
                }
            }
            if self.connections[id].wire.is_none() && dials < DIALS_PER_STEP {
                dials += 1;
                self.dial(id)?;
            }
        }
        Ok(())
    }

    fn seat(&mut self) {
        while let Some(&due_us) = self.unseated_us.front()
            && let Some(id) = self.free.pop_front()
        {
            self.unseated_us.pop_front();
            self.add_attempt(id, Attempt { due_us, is_last: true });
        }
    }

    fn dial(&mut self, id: usize) -> anyhow::Result<()> {
        let address = self.crowd.addresses[(id + self.index) % self.crowd.addresses.len()];
        let mut wire = Wire::dial(address, self.crowd.tls.as_ref()).context("cannot dial")?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut wire.socket, Token(id), interest)?;
        (self.connections[id].wire, self.connections[id].is_full) = (Some(wire), true);
        Ok(())
    }

    /// Buyers who wait make their first requests once the dial is over.
    fn note_writable(&mut self, id: usize) {
        self.connections[id].is_full = false;
        if let Buyers::Waiting { depth, .. } | Buyers::Loading { depth } = self.buyers {
            (self.connections[id].attempts.len()..depth).for_each(|_| self.ask(id, true));
        } else if let Buyers::Paced { .. } = self.buyers
            && !std::mem::replace(&mut self.connections[id].has_been_free, true)
        {
            self.free.push_back(id);
        }
    }

    fn ask(&mut self, id: usize, is_last: bool) {
        self.add_attempt(id, Attempt { due_us: self.now_us, is_last });
    }

    fn add_attempt(&mut self, id: usize, attempt: Attempt) {
        let connection = &mut self.connections[id];
        connection.attempts.push_back(attempt);
        if !connection.is_full && !std::mem::replace(&mut connection.is_listed, true) {
            self.listed.push((id, false));
        }
    }

    fn close(&mut self, id: usize) {
        let old = std::mem::take(&mut self.connections[id]);
        if old.has_been_free {
            self.free.retain(|it| *it != id);
        }
        let retries = old.attempts.range(old.timed_out..).filter(|it| !it.is_last);
        retries.for_each(|_| self.ask(id, true));
    }

    fn tend(&mut self, id: usize, may_read: bool) -> anyhow::Result<()> {
        let Some(mut wire) = self.connections[id].wire.take() else { return Ok(()) };
        self.connections[id].is_listed = true;
        if (!may_read || self.read(id, &mut wire)?) && self.write(id, &mut wire).is_ok() {
            (self.connections[id].wire, self.connections[id].is_listed) = (Some(wire), false);
        } else {
            self.tally.broken += 1;
            self.close(id);
        }
        Ok(())
    }

    /// Returns whether the connection is still open.
    fn read(&mut self, id: usize, wire: &mut Wire) -> anyhow::Result<bool> {
        for _ in 0..BUFFERS_AT_ONCE {
            let Ok(bytes) = wire.read(&mut self.buffer) else { return Ok(false) };
            if bytes == 0 {
                return Ok(true);
            }
            self.read_clock();
            let mut input = std::mem::take(&mut self.connections[id].input);
            input.extend_from_slice(&self.buffer[..bytes]);
            let mut rest = &input[..];
            while let Some(reply) = Reply::take(&mut rest)? {
                self.hear(id, &reply)?;
            }
            input.drain(..input.len() - rest.len());
            self.connections[id].input = input;
        }
        self.listed.push((id, true));
        Ok(true)
    }

    fn hear(&mut self, id: usize, reply: &Reply) -> anyhow::Result<()> {
        let connection = &mut self.connections[id];
        let request = connection.sent.pop_front().context("nobody asked for this reply")?;
        let attempt = connection.attempts.pop_front().expect("each request is an attempt");
        let is_timely = connection.timed_out == 0;
        connection.timed_out -= usize::from(!is_timely);
        self.workload.check(request, reply)?;
        match reply {
            Reply::Error(text) => self.tally.note_error(text),
            _ => self.tally.note_answer(attempt.due_us, self.now_us, is_timely),
        }
        let is_refused = matches!(reply, Reply::Error(_)) && is_timely && !attempt.is_last;
        match self.buyers {
            Buyers::Paced { .. } => self.free.push_back(id),
            Buyers::Arriving { .. } if !is_refused => {}
            _ => self.ask(id, true),
        }
        Ok(())
    }

    fn write(&mut self, id: usize, wire: &mut Wire) -> std::io::Result<()> {
        let Connection { attempts, sent, output, is_full, .. } = &mut self.connections[id];
        for _ in 0..BUFFERS_AT_ONCE {
            while sent.len() < attempts.len() && output.len() < BUFFER_BYTES {
                sent.push_back(self.workload.write(output));
            }
            *is_full = !wire.write(output)?;
            if *is_full || sent.len() == attempts.len() {
                return Ok(());
            }
        }
        self.listed.push((id, false));
        Ok(())
    }
}
