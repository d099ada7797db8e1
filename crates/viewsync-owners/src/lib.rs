//! One owner for each key of a group, as a state machine with no I/O and no clock.
//!
//! Applications use it as `viewsync::owners`, which explains the idea. The seat cache's replica and the
//! simulator drive an [`Ownership`] directly. The crate's `README.md` has the argument for its safety.

mod assignment;
mod audit;
mod decision;
mod log;
mod logs;
mod network;
mod ownership;
mod partition;
mod stored;
mod tenure;
#[cfg(test)]
mod tests;
mod watch;
mod wire;

pub use assignment::{Assignment, Policy, Stage, Term, likely_owner};
pub use decision::{Apply, Decision};
pub use network::{Network, Receipt};
pub use ownership::{Input, MAX_SPANNING_BYTES, Ownership, Update};
pub use wire::{MAX_DECISION_BYTES, NOTICE_TAG};
