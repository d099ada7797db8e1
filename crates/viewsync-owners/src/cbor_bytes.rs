//! [`Bytes`] as a CBOR byte string, for `#[cbor(with = ...)]`.

use bytes::Bytes;
use minicbor::{Decoder, Encoder, decode, encode};

/// Writes them.
pub fn encode<C, W: encode::Write>(
    bytes: &Bytes,
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), encode::Error<W::Error>> {
    encoder.bytes(bytes)?.ok()
}

/// Reads a copy.
pub fn decode<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Bytes, decode::Error> {
    decoder.bytes().map(Bytes::copy_from_slice)
}
