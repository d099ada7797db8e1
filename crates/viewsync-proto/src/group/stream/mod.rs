//! The steady state: each sender's numbered chunks, and when they are stable.

mod blocks;
mod streams;

pub(crate) use streams::{Changes, Streams};
