//! Reports and offers on one connection, each after its length.

use std::io;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use viewsync::directory::{REPORT_EVERY, decode, encode};

/// Room for the whole record of the largest fleet.
const MOST_BYTES: u32 = 16 << 20;
/// Every report is answered, so each end hears from the other more often than this.
const DEAD_AFTER: Duration = REPORT_EVERY.saturating_mul(2);

pub(super) async fn read<T: for<'b> Decode<'b, ()>>(
    input: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let length = tokio::time::timeout(DEAD_AFTER, input.read_u32()).await??;
    if length > MOST_BYTES {
        return Err(io::Error::other("the message is too long"));
    }
    let mut bytes = vec![0; length as usize];
    for part in bytes.chunks_mut(64 << 10) {
        tokio::time::timeout(DEAD_AFTER, input.read_exact(part)).await??;
    }
    decode(&bytes).map_err(io::Error::other)
}

pub(super) async fn write(
    output: &mut (impl AsyncWrite + Unpin),
    value: &impl Encode<()>,
) -> io::Result<()> {
    let bytes = encode(value);
    output.write_all(&[&(bytes.len() as u32).to_be_bytes(), &bytes[..]].concat()).await?;
    output.flush().await
}
