//! What servers say to each other, and how it is laid out in bytes.

mod data;
mod durable;
mod frame;
mod hello;
mod message;
mod path;
mod recovery;
#[cfg(test)]
mod samples;
mod standing;

pub(crate) use data::{
    Ack, Agreed, Answer, Branch, Data, Gap, Header, News, Progress, ShareRequest, Wave,
};
pub(crate) use durable::{Backed, Backings, Reach, Replays, Span};
pub use frame::Envelope;
pub(crate) use frame::{
    Deframer, FRAME_TARGET_BYTES, Frame, GroupKey, Head, Malformed, Piece, Pieces, digest, parse,
};
pub use hello::MAGIC;
pub(crate) use hello::{Hello, MAX_HELLO_BYTES, probe_bytes};
pub(crate) use message::*;
pub(crate) use path::PathFault;
pub use recovery::KnownView;
pub(crate) use recovery::*;
pub(crate) use standing::*;
pub use standing::{Standing, UNVERIFIED_CALLER};
