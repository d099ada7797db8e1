//! Adapters for the types that `minicbor` does not know.
//!
//! Whatever is stored has numbered fields. A number is never reused, and a new field is optional, so
//! that a build reads what the builds before it wrote.

use std::sync::Arc;

use minicbor::decode::Error;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};

use crate::chunk::Chunk;
use crate::name::Name;

type Written<W> = Result<(), minicbor::encode::Error<<W as Write>::Error>>;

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

pub(crate) mod bytes {
    use ::bytes::Bytes;

    use super::{Decoder, Encoder, Error, Write, Written};

    pub fn encode<C, W: Write>(it: &Bytes, out: &mut Encoder<W>, _: &mut C) -> Written<W> {
        out.bytes(it)?.ok()
    }

    pub fn decode<C>(input: &mut Decoder, _: &mut C) -> Result<Bytes, Error> {
        input.bytes().map(Bytes::copy_from_slice)
    }
}

pub(crate) mod arc {
    use super::*;

    pub fn encode<C, T: Encode<C>, W: Write>(
        it: &Arc<T>,
        out: &mut Encoder<W>,
        context: &mut C,
    ) -> Written<W> {
        T::encode(it, out, context)
    }

    pub fn decode<'b, C, T: Decode<'b, C>>(
        input: &mut Decoder<'b>,
        context: &mut C,
    ) -> Result<Arc<T>, Error> {
        T::decode(input, context).map(Arc::new)
    }
}

pub(crate) mod optional_arc {
    use super::*;

    pub fn encode<C, T: Encode<C>, W: Write>(
        it: &Option<Arc<T>>,
        out: &mut Encoder<W>,
        context: &mut C,
    ) -> Written<W> {
        it.as_deref().encode(out, context)
    }

    pub fn decode<'b, C, T: Decode<'b, C>>(
        input: &mut Decoder<'b>,
        context: &mut C,
    ) -> Result<Option<Arc<T>>, Error> {
        Ok(Option::decode(input, context)?.map(Arc::new))
    }
}
