//! The tagged codec: CBOR with numbered fields, for control messages and for whatever is stored.
//!
//! A number is never reused, and a new field is optional, so that builds read each other's bytes. Any other change
//! needs a new format, as `docs/upgrades.md` says. The modules here are for `#[cbor(with = ...)]`.

use std::sync::Arc;

use minicbor::decode::Error;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};

use crate::chunk::Chunk;
use crate::name::Name;

type Written<W> = Result<(), minicbor::encode::Error<<W as Write>::Error>>;

/// The value's bytes, after those of `out`.
pub fn append(mut out: Vec<u8>, value: &impl Encode<()>) -> Vec<u8> {
    minicbor::encode(value, &mut out).expect("a vector takes any write");
    out
}

impl<C> Encode<C> for Name {
    fn encode<W: Write>(&self, out: &mut Encoder<W>, _: &mut C) -> Written<W> {
        out.str(self)?.ok()
    }
}

impl<'b, C> Decode<'b, C> for Name {
    fn decode(input: &mut Decoder<'b>, _: &mut C) -> Result<Name, Error> {
        input.str()?.parse().map_err(Error::custom)
    }
}

impl<C> Encode<C> for Chunk {
    fn encode<W: Write>(&self, out: &mut Encoder<W>, _: &mut C) -> Written<W> {
        out.bytes(self.bytes())?.ok()
    }
}

impl<'b, C> Decode<'b, C> for Chunk {
    fn decode(input: &mut Decoder<'b>, _: &mut C) -> Result<Chunk, Error> {
        Chunk::parse(input.bytes()?, ::bytes::Bytes::copy_from_slice)
            .ok_or_else(|| Error::message("a chunk does not parse"))
    }
}

/// [`Bytes`](::bytes::Bytes) as a byte string.
pub mod bytes {
    use ::bytes::Bytes;

    use super::{Decoder, Encoder, Error, Write, Written};

    /// Writes it.
    pub fn encode<C, W: Write>(it: &Bytes, out: &mut Encoder<W>, _: &mut C) -> Written<W> {
        out.bytes(it)?.ok()
    }

    /// Reads it.
    pub fn decode<C>(input: &mut Decoder, _: &mut C) -> Result<Bytes, Error> {
        input.bytes().map(Bytes::copy_from_slice)
    }
}

/// An [`Arc`] as its contents.
pub mod arc {
    use super::*;

    /// Writes it.
    pub fn encode<C, T: Encode<C>, W: Write>(
        it: &Arc<T>,
        out: &mut Encoder<W>,
        context: &mut C,
    ) -> Written<W> {
        T::encode(it, out, context)
    }

    /// Reads it.
    pub fn decode<'b, C, T: Decode<'b, C>>(
        input: &mut Decoder<'b>,
        context: &mut C,
    ) -> Result<Arc<T>, Error> {
        T::decode(input, context).map(Arc::new)
    }
}

/// Likewise, if there is one.
pub mod optional_arc {
    use super::*;

    /// Writes it.
    pub fn encode<C, T: Encode<C>, W: Write>(
        it: &Option<Arc<T>>,
        out: &mut Encoder<W>,
        context: &mut C,
    ) -> Written<W> {
        it.as_deref().encode(out, context)
    }

    /// Reads it.
    pub fn decode<'b, C, T: Decode<'b, C>>(
        input: &mut Decoder<'b>,
        context: &mut C,
    ) -> Result<Option<Arc<T>>, Error> {
        Ok(Option::decode(input, context)?.map(Arc::new))
    }
}
