//! The steady state: each sender's numbered chunks, who carries them, and when they are stable.

mod spread;
mod streams;

pub(crate) use spread::Spread;
pub(crate) use streams::Streams;
