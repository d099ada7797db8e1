//! The [`State`] as it goes to a joiner, or to disk at a stop, from where a later build may load it.
//!
//! Each part is two CBOR items: the [`VERSION`], and a [`Part`]. Fields have numbers, which are never reused. A new
//! field must be optional, and older builds skip it. A change that they must not overlook needs a new version.

use anyhow::ensure;
use minicbor::{Decode, Decoder, Encode, Encoder};
use viewsync::{Epoch, SnapshotWriter};

use crate::era::{Era, EraAge};
use crate::layout::Share;
use crate::ledger::Page;
use crate::record::Record;
use crate::skipped::Skipped;
use crate::state::{State, free_elsewhere};

const VERSION: u32 = 1;

const PART_BYTES: usize = 64 << 10;
/// Covers the encoding of a record.
const OVERHEAD_BYTES: usize = 18;

#[derive(Encode, Decode)]
pub enum Part {
    #[n(0)]
    Header {
        #[n(0)]
        share: Option<Share>,
        #[n(1)]
        epoch: Option<Epoch>,
        #[n(2)]
        halted: bool,
    },
    #[n(1)]
    Records(#[n(0)] Vec<Record>),
    #[n(2)]
    Ledger(#[n(0)] Page),
    #[n(3)]
    Skipped(#[n(0)] Skipped),
    /// Time on disk is left out of the age, as time in transit is.
    #[n(4)]
    Era(#[n(0)] EraAge),
}

impl Part {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut encoder = Encoder::new(Vec::new());
        encoder.u32(VERSION).and_then(|it| it.encode(self)).expect("writing to a Vec cannot fail");
        encoder.into_writer()
    }

    fn from_bytes(bytes: &[u8]) -> anyhow::Result<Part> {
        let mut decoder = Decoder::new(bytes);
        let version = decoder.u32()?;
        ensure!(
            version == VERSION,
            "its format is version {version}, and this build's is {VERSION}"
        );
        let part = decoder.decode()?;
        ensure!(decoder.position() == bytes.len(), "a part has bytes after its end");
        Ok(part)
    }
}

impl State {
    /// Captures the state now, and streams it while the group goes on.
    pub fn donate(&self, mut writer: SnapshotWriter) {
        let mut parts = self.parts();
        tokio::spawn(async move {
            while let Some(part) = parts.next() {
                if writer.write(part.to_bytes()).await.is_err() {
                    // The joiner has gone, or has turned to another donor.
                    return free_elsewhere(parts);
                }
                tokio::task::yield_now().await;
            }
            writer.finish();
        });
    }

    fn parts(&self) -> impl Iterator<Item = Part> + use<> {
        let (share, epoch, halted) = (self.share.clone(), self.epoch, self.halted);
        let first = [Part::Header { share, epoch, halted }, Part::Era(self.era.age())];
        let skipped = self.skipped.digest().map(|_| Part::Skipped(self.skipped.clone()));
        let pages = self.ledger.pages().into_iter().map(Part::Ledger);
        let mut records = self.store.snapshot();
        let records = std::iter::from_fn(move || {
            let (mut part, mut bytes) = (Vec::new(), 0);
            while bytes < PART_BYTES
                && let Some(record) = records.next()
            {
                bytes += record.size() + OVERHEAD_BYTES;
                part.push(record);
            }
            (!part.is_empty()).then_some(Part::Records(part))
        });
        first.into_iter().chain(skipped).chain(pages).chain(records)
    }

    pub fn restore(&mut self, part: &[u8]) -> anyhow::Result<()> {
        match Part::from_bytes(part)? {
            Part::Header { share, epoch, halted } => {
                ensure!(share.as_ref().is_none_or(Share::is_possible), "no fleet has its share");
                (self.share, self.epoch, self.halted) = (share, epoch, self.halted || halted);
            }
            Part::Era(donors) => self.era = Era::heard(donors),
            Part::Skipped(donors) => self.skipped.inherit(&donors),
            Part::Ledger(page) => self.ledger.restore(page),
            Part::Records(records) => records.into_iter().for_each(|it| self.store.insert(it)),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
