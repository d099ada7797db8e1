//! Cuts frames into blocks, keeps each until it is reported, and gives way to TCP when the path is not fit.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tracing::debug;

use super::packet::{MOST_ORIGINALS, OVERHEAD_BYTES, Report, Shape};
use super::parity;
use super::receiver::{BYTES_FOR_A_BLOCK, REPORT_AFTER_BYTES};
use crate::link::output::Output;
use crate::time::Uptime;

/// The limits of what may be unreported. A path that cannot take the least loses too much, or is too slow.
const LEAST_WINDOW_BYTES: usize = 2 * REPORT_AFTER_BYTES;
const MOST_WINDOW_BYTES: usize = 2 << 20;
/// After the first block that parity could not mend, the window grows by this much in each round trip.
const GROWTH_BYTES: usize = 16 << 10;
/// More loss than this is congestion or a bad cable. TCP yields to the one, and its counts show the other.
const MOST_LOST_PER_MILLE: u8 = 80;
/// Parity goes by the mean of so many reports, since one is of only a few hundred datagrams. It follows at once a
/// rise beyond their noise.
const REPORTS_REMEMBERED: f32 = 256.0;
const NOISE: f32 = 0.015;
const FIRST_LOSS: f32 = 0.01;
/// The wait before a probe doubles with each, and halves for each such time in which datagrams have served.
const SHORTEST_REST: Duration = Duration::from_millis(10);
const LONGEST_REST: Duration = Duration::from_secs(10);
const REST_HALVES_IN: Duration = Duration::from_millis(250);
/// Datagrams that stop within this time have failed, and what they caused is over after as long again.
const TRIAL_LASTS: Duration = Duration::from_millis(500);
/// A stall may end one or two trials.
const MOST_FAILED_TRIALS: u8 = 3;
/// After so many probes in a row, datagrams are said to be blocked.
const PROBES_OF_A_BLOCKED_PATH: u8 = 5;

struct Flight {
    block: u64,
    bytes: Bytes,
    sent_at: Uptime,
}

pub(super) struct Sender {
    most_shard_bytes: usize,
    /// When it last began or ceased to send datagrams. [`Output::is_diverted`] says which.
    switched_at: Uptime,
    probe_at: Uptime,
    rest: Duration,
    unanswered_probes: u8,
    /// The rest of the frames that have been taken.
    uncut: Bytes,
    next_block: u64,
    flights: VecDeque<Flight>,
    flight_bytes: usize,
    window_bytes: usize,
    /// The next block at the time when the window was last halved, if it has been.
    halved_before: Option<u64>,
    /// The share of datagrams that parity allows for.
    loss: f32,
    /// How many times in a row datagrams have stopped soon after they began.
    failed_trials: u8,
    /// Only a loss on the connection from this time on is a reason to begin.
    pub loss_counts_from: Uptime,
}

impl Sender {
    pub fn new(packet_bytes: usize) -> Sender {
        Sender {
            most_shard_bytes: (packet_bytes - OVERHEAD_BYTES) & !1,
            switched_at: Uptime::default(),
            probe_at: Uptime::default(),
            rest: SHORTEST_REST,
            unanswered_probes: 0,
            uncut: Bytes::new(),
            next_block: 0,
            flights: VecDeque::new(),
            flight_bytes: 0,
            window_bytes: LEAST_WINDOW_BYTES,
            halved_before: None,
            loss: FIRST_LOSS,
            failed_trials: 0,
            loss_counts_from: Uptime::default(),
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.unanswered_probes > PROBES_OF_A_BLOCKED_PATH
    }

    /// When the oldest block that has not been reported was sent.
    pub fn waits_since(&self) -> Uptime {
        self.flights.front().map_or(Uptime::NEVER, |it| it.sent_at)
    }

    /// Whether to send a probe now.
    pub fn take_probe(&mut self, now: Uptime, output: &Output) -> bool {
        let is_due = now >= self.probe_at && !output.is_diverted && output.has_waves();
        if is_due {
            self.rest = (2 * self.rest).min(LONGEST_REST);
            self.probe_at = now + self.rest;
            self.unanswered_probes = self.unanswered_probes.saturating_add(1);
        }
        is_due
    }

    /// A late echo shows a queue, to which datagrams would only add.
    pub fn handle_echo(
        &mut self,
        now: Uptime,
        probed_at: Uptime,
        timeout: Duration,
        output: &mut Output,
    ) {
        self.unanswered_probes = 0;
        let is_prompt = probed_at >= self.switched_at && now - probed_at < timeout;
        if is_prompt && !output.is_diverted && !output.has_blocks() {
            debug!("began to send datagrams");
            (output.is_diverted, self.switched_at) = (true, now);
            // An empty block follows the frames that TCP has taken, and so keeps datagrams from passing them.
            let (block, empty) = self.cut();
            output.push_block(block, &empty);
        }
    }

    /// Goes back to TCP. The blocks that may not have arrived are written to it first, so the order holds.
    pub fn stop(&mut self, now: Uptime, why: &'static str, output: &mut Output) {
        if !std::mem::take(&mut output.is_diverted) {
            return;
        }
        debug!(why, "went back from datagrams to TCP");
        self.flights.drain(..).for_each(|it| output.push_block(it.block, &it.bytes));
        while !self.uncut.is_empty() {
            let (block, bytes) = self.cut();
            output.push_block(block, &bytes);
        }
        let has_failed = now - self.switched_at < TRIAL_LASTS;
        self.failed_trials = if has_failed { self.failed_trials.saturating_add(1) } else { 0 };
        if self.failed_trials >= MOST_FAILED_TRIALS {
            self.give_up(now);
        }
        let served = (now - self.switched_at).div_duration_f32(REST_HALVES_IN);
        self.rest = self.rest.mul_f32((-served).exp2()).max(SHORTEST_REST);
        (self.switched_at, self.probe_at) = (now, now + self.rest);
        (self.flight_bytes, self.window_bytes, self.halved_before) = (0, LEAST_WINDOW_BYTES, None);
    }

    /// Parity may be what overfills the path. So it is not tried again unless TCP loses packets without it.
    pub fn give_up(&mut self, now: Uptime) {
        self.loss_counts_from = now + TRIAL_LASTS;
    }

    pub fn handle_report(&mut self, now: Uptime, report: Report, output: &mut Output) {
        let is_window_used = 2 * self.flight_bytes >= self.window_bytes;
        while let Some(&Flight { block, .. }) = self.flights.front()
            && (report.has(block) || report.has_passed(block))
            && let Some(Flight { bytes, .. }) = self.flights.pop_front()
        {
            let cost = bytes.len() + BYTES_FOR_A_BLOCK;
            self.flight_bytes -= cost;
            if !report.has(block) {
                debug!("sent over TCP a block that parity could not mend");
                output.push_block(block, &bytes);
                if self.halved_before.is_none_or(|it| block >= it) {
                    self.window_bytes = (self.window_bytes / 2).max(LEAST_WINDOW_BYTES);
                    self.halved_before = Some(self.next_block);
                }
            } else if is_window_used {
                let slowly = |_| GROWTH_BYTES * cost / self.window_bytes;
                let growth = self.halved_before.map_or(cost, slowly);
                self.window_bytes = (self.window_bytes + growth).min(MOST_WINDOW_BYTES);
            }
        }
        let reported = f32::from(report.lost_per_mille) / 1000.0;
        self.loss = (self.loss + (reported - self.loss) / REPORTS_REMEMBERED).max(reported - NOISE);
        if report.lost_per_mille > MOST_LOST_PER_MILLE && output.is_diverted {
            self.stop(now, "too many were lost", output);
            self.give_up(now);
        }
    }

    pub fn has_block(&self, output: &Output) -> bool {
        output.is_diverted
            && self.flight_bytes < self.window_bytes
            && (!self.uncut.is_empty() || output.has_waves())
    }

    pub fn take_block(&mut self, now: Uptime, output: &mut Output) -> Option<(u64, Bytes, Shape)> {
        if !self.has_block(output) {
            return None;
        } else if self.uncut.is_empty() {
            self.uncut = output.take_waves();
        }
        let (block, bytes) = self.cut();
        self.flight_bytes += bytes.len() + BYTES_FOR_A_BLOCK;
        self.flights.push_back(Flight { block, bytes: bytes.clone(), sent_at: now });
        let shape = parity::shape(bytes.len(), self.most_shard_bytes, self.loss);
        Some((block, bytes, shape))
    }

    fn cut(&mut self) -> (u64, Bytes) {
        self.next_block += 1;
        let bytes = self.uncut.len().min(MOST_ORIGINALS * self.most_shard_bytes);
        (self.next_block - 1, self.uncut.split_to(bytes))
    }
}
