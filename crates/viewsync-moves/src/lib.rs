#![doc = include_str!("../README.md")]

mod entries;
mod ledger;
mod mover;
mod placing;
mod roll_call;
mod step;
#[cfg(test)]
mod tests;

pub use ledger::{Holding, Ledger, Plan, Split};
pub use mover::{Mover, STALLED_AFTER};
pub use step::{Facts, Step};
