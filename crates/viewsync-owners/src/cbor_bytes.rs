//! [`Bytes`] as a CBOR byte string, for `#[cbor(with = ...)]`.

use bytes::Bytes;
use minicbor::encode::{Error, Write};
use minicbor::{Decoder, Encoder};

/// Writes them.
pub fn encode<C, W: Write>(
    bytes: &Bytes,
    encoder: &mut Encoder<W>,
    _: &mut C,
) -> Result<(), Error<W::Error>> {
    encoder.bytes(bytes)?.ok()
}

/// Reads a copy.
pub fn decode<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Bytes, minicbor::decode::Error> {
    decoder.bytes().map(Bytes::copy_from_slice)
}
