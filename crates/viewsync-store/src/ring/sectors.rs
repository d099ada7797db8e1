//! The ring's bytes, and how a start tells a torn write from damage.
//!
//! ```text
//! sector = checksum:u32 position:u64 page_in_batch:u16 batch_pages:u16 unsynced_pages:u32 batch_bytes:u32 payload
//! ```
//!
//! Positions only grow, and the file holds the last lap. It is filled with blank sectors before its first use, and never
//! holds zeros. So each sector reads as **new**, **old** (of an earlier lap, or blank) or **bad**. A power cut leaves
//! sectors old, and damage makes them bad.
//!
//! A **batch** is one write of whole pages. Its last page is the XOR of the others, which repairs the loss of any one.

use crate::dir::{PAGE_BYTES, SECTOR_BYTES};

const HEAD_BYTES: usize = 24;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - HEAD_BYTES;
const SECTORS_PER_PAGE: usize = PAGE_BYTES / SECTOR_BYTES;
const PAGE_PAYLOAD_BYTES: usize = SECTORS_PER_PAGE * PAYLOAD_BYTES;

/// How many pages a batch of so many bytes takes.
pub(super) fn pages_for(bytes: usize) -> u64 {
    bytes.div_ceil(PAGE_PAYLOAD_BYTES).max(1) as u64 + 1
}

/// What is fixed for the life of a ring.
#[derive(Debug, Clone, Copy)]
pub(super) struct Shape {
    /// It salts the checksums, so that no other ring's sectors pass.
    pub id: u32,
    pub pages: u64,
}

/// What each sector says of its batch. Positions are in pages.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
struct Head {
    at: u64,
    pages: u64,
    /// How far the ring was synced when the batch was begun.
    synced: u64,
    bytes: usize,
}

#[derive(Clone, Copy)]
enum Sector<'a> {
    New(Head, &'a [u8]),
    Old,
    Bad,
}

/// What a ring's file holds.
pub(super) struct Scan {
    /// In order, up to the first that cannot be read or repaired.
    pub batches: Vec<Vec<u8>>,
    /// Whether a batch after those may have been confirmed.
    pub may_lack_a_commit: bool,
}

/// Takes a batch's bytes straight to their places between the sectors' heads.
pub(super) struct Payloads<'a> {
    sectors: &'a mut [u8],
    at: usize,
}

impl Payloads<'_> {
    pub fn put(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.at.is_multiple_of(SECTOR_BYTES) {
                self.at += HEAD_BYTES;
            }
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(SECTOR_BYTES - self.at % SECTOR_BYTES));
            self.sectors[self.at..][..part.len()].copy_from_slice(part);
            self.at += part.len();
        }
    }
}

fn xor(into: &mut [u8], from: &[u8]) {
    into.iter_mut().zip(from).for_each(|(into, from)| *into ^= from);
}

impl Shape {
    fn checksum(self, sector: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.id);
        hasher.update(&sector[4..]);
        hasher.finalize().to_le_bytes()
    }

    fn seal(self, sector: &mut [u8], position: u64, head: Head) {
        let page_in_batch = position / SECTORS_PER_PAGE as u64 - head.at;
        sector[4..12].copy_from_slice(&position.to_le_bytes());
        sector[12..14].copy_from_slice(&(page_in_batch as u16).to_le_bytes());
        sector[14..16].copy_from_slice(&(head.pages as u16).to_le_bytes());
        sector[16..20].copy_from_slice(&((head.at - head.synced) as u32).to_le_bytes());
        sector[20..24].copy_from_slice(&(head.bytes as u32).to_le_bytes());
        let checksum = self.checksum(sector);
        sector[..4].copy_from_slice(&checksum);
    }

    /// Makes these pages of lap 0, which has no batches.
    pub fn blank(self, at: u64, pages: &mut [u8]) {
        for (position, sector) in
            (at * SECTORS_PER_PAGE as u64..).zip(pages.chunks_mut(SECTOR_BYTES))
        {
            self.seal(sector, position, Head { at, synced: at, ..Head::default() });
        }
    }

    /// Makes the pages of a batch, of which there must be [`pages_for`] its `bytes`. `fill` gives just so many.
    pub fn encode(
        self,
        at: u64,
        synced: u64,
        bytes: usize,
        pages: &mut [u8],
        fill: impl FnOnce(&mut Payloads),
    ) {
        let head = Head { at, pages: pages_for(bytes), synced, bytes };
        let (data, parity) = pages.split_at_mut(pages.len() - PAGE_BYTES);
        let mut payloads = Payloads { sectors: data, at: 0 };
        fill(&mut payloads);
        let end = payloads.at;
        data[end..].fill(0);
        // The heads are summed too, and then written over.
        parity.copy_from_slice(&data[..PAGE_BYTES]);
        data.chunks(PAGE_BYTES).skip(1).for_each(|page| xor(parity, page));
        for (position, sector) in
            (at * SECTORS_PER_PAGE as u64..).zip(pages.chunks_mut(SECTOR_BYTES))
        {
            self.seal(sector, position, head);
        }
    }

    fn read(self, file: &[u8], position: u64) -> Sector<'_> {
        let lap = self.pages * SECTORS_PER_PAGE as u64;
        let offset = (position % lap) as usize * SECTOR_BYTES;
        let Some(sector) = file.get(offset..offset + SECTOR_BYTES) else { return Sector::Bad };
        if sector[..4] != self.checksum(sector) {
            return Sector::Bad;
        }
        let number = |from: usize, to: usize| {
            sector[from..to].iter().rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte))
        };
        let own = number(4, 12);
        if own != position {
            let is_old = own < position && own % lap == position % lap;
            return if is_old { Sector::Old } else { Sector::Bad };
        }
        let at = (own / SECTORS_PER_PAGE as u64).saturating_sub(number(12, 14));
        let (pages, bytes) = (number(14, 16), number(20, 24) as usize);
        if pages != pages_for(bytes) {
            return Sector::Bad;
        }
        let head = Head { at, pages, synced: at.saturating_sub(number(16, 20)), bytes };
        Sector::New(head, &sector[HEAD_BYTES..])
    }

    /// Reads the batches from `tail` on. The ring is known to have been synced up to `marked`.
    ///
    /// The first batch that cannot be repaired was torn, and so was never confirmed, only if it has an old sector, and
    /// neither the mark nor a later batch says that it was synced.
    pub fn scan(self, file: &[u8], tail: u64, marked: u64) -> Scan {
        let positions =
            tail * SECTORS_PER_PAGE as u64..(tail + self.pages) * SECTORS_PER_PAGE as u64;
        let sectors = Vec::from_iter(positions.map(|it| self.read(file, it)));
        let heads = || {
            sectors
                .iter()
                .filter_map(|it| if let Sector::New(head, _) = it { Some(*head) } else { None })
        };
        let synced = heads().map(|it| it.synced).fold(marked, u64::max);
        let (mut heads, mut at, mut batches) = (heads(), tail, Vec::new());
        loop {
            let head = heads.find(|it| it.at >= at).filter(|it| it.at == at);
            let pages = head.map_or(pages_for(0), |it| it.pages);
            let rest = sectors.get((at - tail) as usize * SECTORS_PER_PAGE..).unwrap_or_default();
            let found = &rest[..rest.len().min(pages as usize * SECTORS_PER_PAGE)];
            let Some(batch) = head.and_then(|it| repair(it, found)) else {
                // Past a ring that is full lies its own tail.
                let is_torn = found.is_empty() || found.iter().any(|it| matches!(it, Sector::Old));
                return Scan { batches, may_lack_a_commit: synced > at || !is_torn };
            };
            batches.push(batch);
            at += pages;
        }
    }
}

/// A batch's bytes, unless it lacks the same sector of two pages.
fn repair(head: Head, sectors: &[Sector]) -> Option<Vec<u8>> {
    let mut bytes = vec![0; head.pages as usize * PAGE_PAYLOAD_BYTES];
    for column in 0..SECTORS_PER_PAGE {
        let (mut missing, mut sum) = (None, [0; PAYLOAD_BYTES]);
        for index in (column..head.pages as usize * SECTORS_PER_PAGE).step_by(SECTORS_PER_PAGE) {
            match sectors.get(index) {
                Some(&Sector::New(own, payload)) if own == head => {
                    bytes[index * PAYLOAD_BYTES..][..PAYLOAD_BYTES].copy_from_slice(payload);
                    xor(&mut sum, payload);
                }
                _ if missing.is_some() => return None,
                _ => missing = Some(index),
            }
        }
        if let Some(index) = missing {
            bytes[index * PAYLOAD_BYTES..][..PAYLOAD_BYTES].copy_from_slice(&sum);
        }
    }
    bytes.truncate(head.bytes);
    Some(bytes)
}

#[cfg(test)]
mod tests;
