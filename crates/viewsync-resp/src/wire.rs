//! Lines and numbers, which commands and replies are both made of.

use std::fmt::{Display, Write};

use bytes::BytesMut;

use crate::limits::BUFFER_BYTES;

/// Bytes that are not RESP. Nothing after them can be trusted, so the connection must close.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("Protocol error: {0}")]
pub struct ProtocolError(pub(crate) &'static str);

/// The first line without its ending, and its length with it.
pub(crate) fn line(input: &[u8]) -> Result<Option<(&[u8], usize)>, ProtocolError> {
    match input.iter().take(BUFFER_BYTES).position(|&byte| byte == b'\n') {
        Some(end) => Ok(Some((input[..end].strip_suffix(b"\r").unwrap_or(&input[..end]), end + 1))),
        None if input.len() < BUFFER_BYTES => Ok(None),
        None => Err(ProtocolError("line too long")),
    }
}

pub(crate) fn number<T: std::str::FromStr>(digits: &[u8]) -> Option<T> {
    std::str::from_utf8(digits).ok()?.parse().ok()
}

pub(crate) fn put_line(out: &mut BytesMut, kind: char, text: impl Display) {
    write!(out, "{kind}{text}\r\n").expect("a buffer grows as needed");
}

pub(crate) fn put_bulk(out: &mut BytesMut, bytes: &[u8]) {
    put_line(out, '$', bytes.len());
    out.extend_from_slice(bytes);
    out.extend_from_slice(b"\r\n");
}
