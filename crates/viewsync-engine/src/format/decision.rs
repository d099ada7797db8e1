//! A decision: a header, and then the edits that it counts.

use minicbor::{Decode, Decoder, Encode};
use smallvec::SmallVec;

use super::edit::Edit;
use super::{FormatError, VERSION, append, check_version};
use crate::data::PREFETCH_BATCH;

#[derive(Encode, Decode)]
#[cbor(map)]
struct Header<'a> {
    #[n(0)]
    format: u32,
    /// How many edits the group had made before these.
    #[n(1)]
    after: u64,
    #[n(2)]
    edits: u64,
    /// Any [`Cause`](super::effects::Cause)s, end to end. Applying the edits does not need them.
    #[cbor(b(3), with = "minicbor::bytes")]
    causes: Option<&'a [u8]>,
}

/// `encoded` has the edits that took the group from one version to the other.
pub fn encode(from: u64, to: u64, encoded: &[u8], causes: &[u8]) -> Vec<u8> {
    let mut decision = Vec::with_capacity(size_of::<Header>() + causes.len() + encoded.len());
    let causes = Some(causes).filter(|it| !it.is_empty());
    append(Header { format: VERSION, after: from, edits: to - from, causes }, &mut decision);
    decision.extend_from_slice(encoded);
    decision
}

/// How many edits the group had made before it.
pub fn start(decision: &[u8]) -> Result<u64, FormatError> {
    Ok(minicbor::decode::<Header>(decision)?.after)
}

pub fn causes(decision: &[u8]) -> Result<&[u8], FormatError> {
    Ok(minicbor::decode::<Header>(decision)?.causes.unwrap_or_default())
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
