//! Joining: all the slow work happens before the view change, and holds nobody up.

mod backlog;
mod damping;
mod donor;
#[cfg(test)]
mod donor_tests;
mod earlier;
mod feed;
mod learner;
mod stash;
mod tail;
mod turns;

pub(crate) use backlog::Backlog;
pub(crate) use donor::Donor;
pub(crate) use learner::{Learner, Lesson};
pub(crate) use stash::Stash;
pub(crate) use tail::{Learnt, Tails};
