//! The bytes of whatever is stored or sent: a format's number, and then the value in the tagged codec.

use minicbor::{Decode, Decoder, Encode};
use viewsync_proto::{Format, tagged};

const FORMAT: Format = Format::V8;

/// Bytes that this build cannot read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadBytes {
    /// A later build wrote them.
    #[error("it is in format {0}, which this build lacks: upgrade it")]
    TooNew(Format),
    /// No build wrote them.
    #[error("it is damaged: {0}")]
    Damaged(String),
}

/// The value's bytes. They have no checksum, which is the file's job or the connection's.
pub fn encode(value: &impl Encode<()>) -> Vec<u8> {
    tagged::append(tagged::append(Vec::new(), &FORMAT), value)
}

/// The value that [`encode`] was given.
pub fn decode<T: for<'b> Decode<'b, ()>>(bytes: &[u8]) -> Result<T, BadBytes> {
    let damaged = |error: minicbor::decode::Error| BadBytes::Damaged(error.to_string());
    let mut input = Decoder::new(bytes);
    let format: Format = input.decode().map_err(damaged)?;
    if format > FORMAT {
        return Err(BadBytes::TooNew(format));
    }
    let value = input.decode().map_err(damaged)?;
    if format < FORMAT || input.position() < bytes.len() {
        return Err(BadBytes::Damaged("it is no part of a directory".to_owned()));
    }
    Ok(value)
}
