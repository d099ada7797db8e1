//! What is asked, and what the answer must be.
//!
//! A hot event is 50% reads of 64 seat maps of 1 KiB, 49% losing claims among 100,000 seats, 0.5% winning claims and
//! 0.5% changes to a map. A tenth of the maps and seats get a third of the requests.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use anyhow::{bail, ensure};

const MAPS: usize = 64;
const MAP_BYTES: usize = 1024;
const SEATS: usize = 100_000;

/// What all threads know.
pub struct Ledger {
    /// For each map, the change that was confirmed last.
    confirmed: [AtomicU32; MAPS],
    /// Keys that nobody has used are numbered from here.
    next_key: AtomicU64,
}

/// One byte of a map, and its value. A byte only grows, and the first says which map it is.
#[derive(Clone, Copy)]
pub struct Change {
    map: u8,
    offset: u16,
    value: u8,
}

#[derive(Clone, Copy)]
pub enum Request {
    /// It must show this change, which was confirmed before it was sent.
    ReadMap(Change),
    ChangeMap(Change),
    LosingClaim(u32),
    WinningClaim,
    Load,
}

pub enum Reply<'a> {
    Error(&'a [u8]),
    Nil,
    /// A string or a number.
    Value(&'a [u8]),
}

/// One thread's requests.
pub struct Workload<'a> {
    ledger: &'a Ledger,
    is_bulk: bool,
    /// The last change to each of its own bytes, if that has been confirmed. One in doubt could land at any time.
    settled: VecDeque<Change>,
}

impl Ledger {
    pub fn new() -> Ledger {
        let confirmed = std::array::from_fn(|map| Change::first(map).to_bits().into());
        Ledger { confirmed, next_key: (fastrand::u64(..1000) * 1_000_000_000).into() }
    }

    /// Puts the event on sale.
    pub fn fill(&self, server: &mut redis::Connection) -> anyhow::Result<()> {
        let mut commands = redis::pipe();
        for map in 0..MAPS {
            let mut bytes = vec![0; MAP_BYTES];
            bytes[0] = map as u8;
            commands.set(format!("map:{map}"), bytes);
        }
        (0..SEATS).for_each(|seat| _ = commands.set(format!("seat:{seat}"), seat));
        Ok(commands.exec(server)?)
    }
}

impl Change {
    fn first(map: usize) -> Change {
        Change { map: map as u8, offset: 0, value: map as u8 }
    }

    fn to_bits(self) -> u32 {
        u32::from(self.map) << 24 | u32::from(self.offset) << 8 | u32::from(self.value)
    }

    fn from_bits(bits: u32) -> Change {
        Change { map: (bits >> 24) as u8, offset: (bits >> 8) as u16, value: bits as u8 }
    }
}

impl<'a> Workload<'a> {
    pub fn new(ledger: &'a Ledger, is_bulk: bool, thread: usize, threads: usize) -> Workload<'a> {
        let offsets = (1 + thread as u16..MAP_BYTES as u16).step_by(threads);
        let in_each_map = |offset| (0..MAPS as u8).map(move |map| Change { map, offset, value: 0 });
        Workload { ledger, is_bulk, settled: offsets.flat_map(in_each_map).collect() }
    }

    /// Draws a request, and appends it.
    pub fn write(&mut self, out: &mut Vec<u8>) -> Request {
        let uneven = |count: usize| (fastrand::f64().powi(2) * count as f64) as usize;
        let new_key = || self.ledger.next_key.fetch_add(1, SeqCst);
        let roll = fastrand::u8(..200);
        if self.is_bulk {
            command(out, "SET", "stock:", new_key(), &[b"free"]);
            Request::Load
        } else if roll == 0 {
            command(out, "SET", "new:", new_key(), &[b"buyer", b"NX", b"GET"]);
            Request::WinningClaim
        } else if roll == 1
            && let Some(last) = self.settled.pop_front().filter(|it| it.value < u8::MAX)
        {
            let (change, mut offset) =
                (Change { value: last.value + 1, ..last }, itoa::Buffer::new());
            let words = [offset.format(change.offset).as_bytes(), &[change.value]];
            command(out, "SETRANGE", "map:", change.map.into(), &words);
            Request::ChangeMap(change)
        } else if roll < 100 {
            let seat = uneven(SEATS);
            command(out, "SET", "seat:", seat as u64, &[b"buyer", b"NX", b"GET"]);
            Request::LosingClaim(seat as u32)
        } else {
            let map = uneven(MAPS);
            command(out, "GET", "map:", map as u64, &[]);
            Request::ReadMap(Change::from_bits(self.ledger.confirmed[map].load(SeqCst)))
        }
    }

    /// Fails if the answer is wrong. An error is no answer, so it passes.
    pub fn check(&mut self, request: Request, reply: &Reply) -> anyhow::Result<()> {
        match (request, reply) {
            (_, Reply::Error(_)) | (Request::WinningClaim, Reply::Nil) => {}
            (Request::Load, Reply::Value(b"OK")) => {}
            (Request::ReadMap(Change { map, offset, value }), Reply::Value(bytes)) => {
                ensure!(bytes.len() == MAP_BYTES && bytes[0] == map, "this is not map {map}");
                ensure!(bytes[usize::from(offset)] >= value, "map {map} lacks a confirmed change");
            }
            (Request::ChangeMap(change), Reply::Value(b"1024")) => {
                self.ledger.confirmed[usize::from(change.map)].store(change.to_bits(), SeqCst);
                self.settled.push_back(change);
            }
            (Request::LosingClaim(seat), Reply::Value(holder)) => {
                let is_right = *holder == itoa::Buffer::new().format(seat).as_bytes();
                ensure!(is_right, "seat {seat} has the wrong holder");
            }
            (Request::LosingClaim(seat), Reply::Nil) => bail!("seat {seat} was sold twice"),
            _ => bail!("a reply is of the wrong kind for its request"),
        }
        Ok(())
    }
}

fn command(out: &mut Vec<u8>, name: &str, prefix: &str, key: u64, rest: &[&[u8]]) {
    out.extend_from_slice(&[b'*', b'2' + rest.len() as u8, b'\r', b'\n']);
    word(out, b"", name.as_bytes());
    word(out, prefix.as_bytes(), itoa::Buffer::new().format(key).as_bytes());
    rest.iter().for_each(|it| word(out, b"", it));
}

fn word(out: &mut Vec<u8>, prefix: &[u8], rest: &[u8]) {
    let mut length = itoa::Buffer::new();
    let length = length.format(prefix.len() + rest.len()).as_bytes();
    for part in [b"$", length, b"\r\n", prefix, rest, b"\r\n"] {
        out.extend_from_slice(part);
    }
}

impl<'a> Reply<'a> {
    /// Takes one off the front, if it is whole.
    pub fn take(input: &mut &'a [u8]) -> anyhow::Result<Option<Reply<'a>>> {
        let Some(end) = input.iter().position(|&it| it == b'\n') else { return Ok(None) };
        let (line, mut rest) = input.split_at(end + 1);
        let reply = match line.trim_ascii_end() {
            b"$-1" => Reply::Nil,
            [b'-', text @ ..] => Reply::Error(text),
            [b'+' | b':', text @ ..] => Reply::Value(text),
            [b'$', length @ ..] => {
                let length: usize = str::from_utf8(length)?.parse()?;
                let Some(value) = rest.split_off(..length + 2) else { return Ok(None) };
                Reply::Value(&value[..length])
            }
            other => bail!("this is no reply: {}", other.escape_ascii()),
        };
        *input = rest;
        Ok(Some(reply))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_map_and_a_seat_sold_twice_are_caught() {
        let ledger = Ledger::new();
        let (mut workload, mut map) = (Workload::new(&ledger, false, 0, 1), [0; MAP_BYTES]);
        let change = Change { map: 0, offset: 7, value: 1 };
        workload.check(Request::ChangeMap(change), &Reply::Value(b"1024")).unwrap();
        let mut requests = std::iter::repeat_with(|| workload.write(&mut Vec::new()));
        let read = requests.find(|it| matches!(it, Request::ReadMap(Change { map: 0, .. })));
        assert!(workload.check(read.unwrap(), &Reply::Value(&map)).is_err());
        map[7] = 1;
        assert!(workload.check(read.unwrap(), &Reply::Value(&map)).is_ok());
        let verdicts = [Reply::Value(b"5"), Reply::Value(b"6"), Reply::Nil]
            .map(|reply| workload.check(Request::LosingClaim(5), &reply).is_ok());
        assert_eq!(verdicts, [true, false, false]);
    }
}
