//! The steady state: each sender's numbered chunks, when they are committed, stable and released, and how
//! many may be unreleased.

mod blocks;
mod shares;
mod streams;
mod tally;

pub(crate) use shares::Shares;
pub(crate) use streams::{Logged, Streams};
pub(crate) use tally::Tally;
