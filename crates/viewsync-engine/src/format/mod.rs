//! What is stored on disk and sent between builds. All of it is CBOR, with numbered fields.
//!
//! A reader skips a field that it does not know, so add one only if that is harmless. Anything else needs a new
//! kind of edit, or a new [`VERSION`], both of which an older build refuses. Never reuse a number.

pub mod decision;
pub mod edit;
pub mod effects;
pub mod snapshot;
pub mod stream;
pub mod writer;

const VERSION: u32 = 1;

/// Why a decision or a part of a snapshot was not taken.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    /// The bytes are damaged, or have a kind of edit that only a later build knows.
    #[error("it is damaged, or was written by a later build: {0}")]
    Illegible(#[from] minicbor::decode::Error),
    /// The format has this version, which this build does not read.
    #[error("its format has version {0}, and this build reads only version {VERSION}")]
    Version(u32),
    /// Something has been skipped, or is repeated.
    #[error("it is out of sequence: it is numbered {found}, where {expected} comes next")]
    OutOfSequence {
        /// The number of the edit or the part that comes next.
        expected: u64,
        /// The number that came.
        found: u64,
    },
    /// An edit is for a key, a type or a rank that is not there.
    #[error("an edit does not fit the data that is held")]
    Misfit,
    /// A snapshot lacks its end, or something follows the end.
    #[error("it does not end where it should")]
    BadEnd,
}

fn check_version(version: u32) -> Result<(), FormatError> {
    if version == VERSION { Ok(()) } else { Err(FormatError::Version(version)) }
}

pub fn check_sequence(expected: u64, found: u64) -> Result<(), FormatError> {
    if expected == found { Ok(()) } else { Err(FormatError::OutOfSequence { expected, found }) }
}

pub fn append(value: impl minicbor::Encode<()>, out: &mut Vec<u8>) {
    minicbor::encode(value, out).expect("writing to a Vec cannot fail");
}
