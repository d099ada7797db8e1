//! The steady state: each sender's numbered chunks, who carries them, and when they are stable.

mod edge;
mod spread;
mod streams;

pub(crate) use spread::{DIRECT, Spread};
pub(crate) use streams::Streams;
