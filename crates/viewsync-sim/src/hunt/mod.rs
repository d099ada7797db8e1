//! Follows the protocol from one decisive step to the next, and strikes at each.
//!
//! The schedules that break a consensus protocol have several steps, each of which must come at
//! the right moment: a coordinator is cut off with its proposal on the wire, a rival decides and is
//! cut off in turn, and the first comes back. Independent faults almost never line up like that.
//! So a hunt draws a plan, whose every step waits for one of the protocol's marks and makes a move.

mod hunter;
mod moves;
mod plans;

pub(crate) use hunter::hunt;
pub use plans::hunted_marks;
