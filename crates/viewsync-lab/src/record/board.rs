//! A few pages that one server process shares with the lab. Neither wakes the other to use them.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::{Acquire, Release};

use super::words::Words;
use crate::clock::{Micros, NEVER};
use crate::histogram::{BUCKETS, Histogram, bucket_of, top_of};

/// A number on the board. All start at 0.
#[derive(Clone, Copy)]
pub enum Gauge {
    // Written by the server.
    /// How many notes it has written.
    Notes,
    Delivered,
    Stable,
    /// The longest time from schedule to stable, which the lab takes and clears.
    RecentWorst,
    SlowestDelivery,
    // Written by the lab.
    /// When the latest fault began to hold the server.
    HeldFrom,
    /// When that fault was undone. Messages scheduled earlier were held up here, and are not timed.
    HeldUntil,
    /// The application takes this long over each delivery, in nanoseconds.
    DeliveryNanos,
    /// 1 if it blocks its thread for that time, and 0 if it lets the library run.
    Blocking,
    /// The server is to stop itself in the next flush of the group numbered one less than this,
    /// or in that of [`ANY_GROUP`].
    Trap,
    /// When the lab last saw the process alive.
    AliveAt,
    PeakRssKib,
}

pub const ANY_GROUP: i64 = -1;
const GAUGES: usize = Gauge::PeakRssKib as usize + 1;

pub struct Board(Words);

impl Board {
    /// Opens the board in a process's folder, making it if need be.
    pub fn open(folder: &Path) -> io::Result<Board> {
        let path = folder.join("board");
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Words::map(&file, 0, GAUGES + BUCKETS).map(Board)
    }

    pub fn get(&self, gauge: Gauge) -> i64 {
        self.0[gauge as usize].load(Acquire)
    }

    pub fn set(&self, gauge: Gauge, value: i64) {
        self.0[gauge as usize].store(value, Release);
    }

    pub fn add(&self, gauge: Gauge, more: i64) {
        add(&self.0[gauge as usize], more);
    }

    pub fn raise(&self, gauge: Gauge, value: i64) {
        if value > self.get(gauge) {
            self.set(gauge, value);
        }
    }

    /// Notes that a fault holds the server from this time on.
    pub fn hold(&self, from: Micros) {
        self.set(Gauge::HeldFrom, from);
        self.set(Gauge::HeldUntil, NEVER);
    }

    /// Whether the latest fault held the server at this time.
    pub fn was_held(&self, at: Micros) -> bool {
        // The end is read first, so that a new fault's end is never paired with an old one's start.
        at < self.get(Gauge::HeldUntil) && at >= self.get(Gauge::HeldFrom)
    }

    pub fn time_deliveries(&self, latency: Micros, count: i64) {
        add(&self.0[GAUGES + bucket_of(latency)], count);
        self.raise(Gauge::SlowestDelivery, latency);
    }

    pub fn delivery_times(&self) -> Histogram {
        let (mut times, slowest) = (Histogram::default(), self.get(Gauge::SlowestDelivery));
        for (bucket, count) in self.0[GAUGES..].iter().enumerate() {
            times.record(top_of(bucket).min(slowest), count.load(Acquire) as u64);
        }
        times
    }
}

/// Each counter has one writer, so it needs no locked instruction.
fn add(counter: &AtomicI64, more: i64) {
    counter.store(counter.load(Acquire) + more, Release);
}
