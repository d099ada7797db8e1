//! A decision: a header, and then the edits that it counts.

use minicbor::{Decode, Decoder, Encode};
use smallvec::SmallVec;

use super::edit::Edit;
use super::{FormatError, VERSION, append, check_version};
use crate::data::PREFETCH_BATCH;

#[derive(Encode, Decode)]
#[cbor(map)]
struct Header {
    #[n(0)]
    format: u32,
    /// How many edits the group had made before these.
    #[n(1)]
    after: u64,
    #[n(2)]
    edits: u64,
}

/// `encoded` has the edits that took the group from one version to the other.
pub fn encode(from: u64, to: u64, encoded: &[u8]) -> Vec<u8> {
    let mut decision = Vec::with_capacity(size_of::<Header>() + encoded.len());
    append(Header { format: VERSION, after: from, edits: to - from }, &mut decision);
    decision.extend_from_slice(encoded);
    decision
}

/// Hands over the edits a batch at a time, with the number of edits that the group had made before that batch.
pub fn read<'a>(
    decision: &'a [u8],
    mut each: impl FnMut(u64, &[Edit<'a>]) -> Result<(), FormatError>,
) -> Result<(), FormatError> {
    let mut decoder = Decoder::new(decision);
    let header: Header = decoder.decode()?;
    check_version(header.format)?;
    let mut edits = SmallVec::<[Edit; PREFETCH_BATCH]>::new();
    for first in (0..header.edits).step_by(PREFETCH_BATCH) {
        edits.clear();
        for _ in (first..header.edits).take(PREFETCH_BATCH) {
            edits.push(decoder.decode()?);
        }
        each(header.after.saturating_add(first), &edits)?;
    }
    if decoder.position() == decision.len() { Ok(()) } else { Err(FormatError::BadEnd) }
}

/// What subscribers and tracking clients may need to be told of a decision.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect<'a> {
    /// This key was written, was renamed, or had its deadline changed.
    Changed(&'a [u8]),
    /// This key was deleted, or lost its last member: Redis's event `del`.
    Deleted(&'a [u8]),
    /// This key's time was up: Redis's event `expired`.
    Expired(&'a [u8]),
    /// Every key was deleted.
    Flushed,
    /// A message was published.
    Published {
        /// Where to.
        channel: &'a [u8],
        /// What it said.
        message: &'a [u8],
        /// Whether it came from `SPUBLISH`.
        is_sharded: bool,
    },
}

/// Hands over a decision's effects in order, with a run of changes to one key as one. It needs no engine, so
/// a server outside the group can use it too.
///
/// # Errors
///
/// If the decision cannot be read. It does not fail for one that [`Engine::apply`](crate::Engine::apply) took.
pub fn effects<'a>(
    decision: &'a [u8],
    mut each: impl FnMut(Effect<'a>),
) -> Result<(), FormatError> {
    let mut last = None;
    let mut tell = |effect| {
        if last.replace(effect) != Some(effect) || !matches!(effect, Effect::Changed(_)) {
            each(effect);
        }
    };
    read(decision, |_, edits| {
        for edit in edits {
            match *edit {
                Edit::Rename { from, to } => {
                    [from, to].into_iter().map(Effect::Changed).for_each(&mut tell)
                }
                Edit::Delete { key } => tell(Effect::Deleted(key)),
                Edit::Expire { key } => tell(Effect::Expired(key)),
                Edit::Flush => tell(Effect::Flushed),
                Edit::Publish { channel, message, is_sharded } => {
                    tell(Effect::Published { channel, message, is_sharded })
                }
                _ => edit.key().into_iter().map(Effect::Changed).for_each(&mut tell),
            }
        }
        Ok(())
    })
}
