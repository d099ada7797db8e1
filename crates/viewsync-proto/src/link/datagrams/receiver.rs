//! Puts blocks together, hands them over in order and once each, and says what has come.

use std::collections::BTreeMap;
use std::time::Duration;

use super::packet::{Report, Shard};
use super::parity::Assembly;
use crate::time::Uptime;
use crate::wire::Malformed;

/// The longest that a report waits for a datagram which is going that way anyway. One of its own costs a wake-up.
pub(super) const REPORT_WAITS: Duration = Duration::from_millis(8);
/// Nor does it wait behind more blocks than cost this much.
pub(super) const REPORT_AFTER_BYTES: usize = 32 << 10;
/// What a block costs beside its bytes, in a socket's buffer or here.
pub(super) const BYTES_FOR_A_BLOCK: usize = 1 << 10;
/// What may wait behind a missing block. Datagrams beyond it are dropped.
const MOST_HELD_BYTES: usize = 4 << 20;
/// The estimate of loss stands for about so many of the latest datagrams.
const DATAGRAMS_REMEMBERED: f32 = 256.0;
/// A gap counts for so many losses at most. Parity is no cure for an outage.
const LONGEST_GAP: u64 = 4;
/// A probe begins a new trial of the path, in which the old estimate counts for this much at most.
const LOSS_REMEMBERED: f32 = 0.03;

enum Block {
    Partial(Assembly),
    Whole(Vec<u8>),
}

pub(super) struct Receiver {
    /// The highest number of any datagram, and which of the 128 up to that have come, from the lowest bit down.
    newest: u64,
    seen: u128,
    loss: f32,
    /// The first block that has not been handed over.
    next: u64,
    /// Each with what it costs, and the sum of that.
    held: BTreeMap<u64, (Block, usize)>,
    held_bytes: usize,
    unreported_bytes: usize,
    pub report_at: Uptime,
}

impl Receiver {
    pub fn new() -> Receiver {
        Receiver {
            newest: 0,
            seen: 1,
            loss: 0.0,
            next: 0,
            held: BTreeMap::new(),
            held_bytes: 0,
            unreported_bytes: 0,
            report_at: Uptime::NEVER,
        }
    }

    /// Notes a datagram's number. False if that has come before, or is too old to tell.
    pub fn admit(&mut self, number: u64) -> bool {
        match self.newest.checked_sub(number) {
            Some(age) if age >= 128 || self.seen >> age & 1 == 1 => return false,
            Some(age) => {
                self.seen |= 1 << age;
                self.loss = (self.loss - 1.0 / DATAGRAMS_REMEMBERED).max(0.0);
            }
            None => {
                let step = number - std::mem::replace(&mut self.newest, number);
                self.seen = if step < 128 { self.seen << step | 1 } else { 1 };
                let lost = (step - 1).min(LONGEST_GAP) as f32;
                self.loss += (lost - self.loss * (lost + 1.0)) / DATAGRAMS_REMEMBERED;
            }
        }
        true
    }

    pub fn is_newest(&self, number: u64) -> bool {
        number == self.newest
    }

    pub fn lost_per_mille(&self) -> u8 {
        (self.loss * 1000.0) as u8
    }

    pub fn handle_probe(&mut self) {
        self.loss = self.loss.min(LOSS_REMEMBERED);
    }

    pub fn handle_shard(&mut self, now: Uptime, shard: Shard<'_>) {
        if shard.block < self.next {
            return;
        }
        if !self.held.contains_key(&shard.block) && self.held_bytes < MOST_HELD_BYTES {
            let assembly = Assembly::new(shard.shape);
            let cost = assembly.capacity() + BYTES_FOR_A_BLOCK;
            self.held.insert(shard.block, (Block::Partial(assembly), cost));
            self.held_bytes += cost;
        }
        let Some((block, _)) = self.held.get_mut(&shard.block) else { return };
        let Block::Partial(assembly) = block else { return };
        let Some(bytes) = assembly.add(shard) else { return };
        self.unreported_bytes += bytes.len() + BYTES_FOR_A_BLOCK;
        *block = Block::Whole(bytes);
        // A report that is half due goes now, since this server is awake.
        let is_urgent = shard.block > self.next
            || self.unreported_bytes >= REPORT_AFTER_BYTES
            || self.report_at <= now + REPORT_WAITS / 2;
        self.report_at = self.report_at.min(if is_urgent { now } else { now + REPORT_WAITS });
    }

    /// A block has come over TCP. Each before it has come that way too, or has been reported.
    pub fn handle_block(&mut self, number: u64, bytes: &[u8]) -> Result<(), Malformed> {
        if number > self.next {
            return Err(Malformed("a block follows one that is missing"));
        } else if number == self.next {
            let replaced = self.held.insert(number, (Block::Whole(bytes.to_vec()), 0));
            self.held_bytes -= replaced.map_or(0, |(_, cost)| cost);
        }
        Ok(())
    }

    /// Call it until there is none, after each shard or block.
    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let first = self.held.first_entry().filter(|it| *it.key() == self.next);
        let (Block::Whole(bytes), cost) =
            first.filter(|it| matches!(it.get().0, Block::Whole(_)))?.remove()
        else {
            return None;
        };
        self.next += 1;
        self.held_bytes -= cost;
        Some(bytes)
    }

    /// For a datagram that is about to leave.
    pub fn take_report(&mut self) -> Report {
        (self.unreported_bytes, self.report_at) = (0, Uptime::NEVER);
        let later = self.held.range(self.next + 1..=self.next + 64);
        let whole = later.filter(|(_, (block, _))| matches!(block, Block::Whole(_)));
        let ahead = whole.fold(0, |bits, (number, _)| bits | 1 << (number - self.next - 1));
        Report { next: self.next, ahead, lost_per_mille: self.lost_per_mille() }
    }
}
