//! Joining: all the slow work happens before the view change.

mod backlog;
mod damping;
mod donor;
#[cfg(test)]
mod donor_tests;
mod earlier;
mod feed;
mod item;
mod learner;
mod recipient;
mod retained_log;
mod stash;
mod throttle;

pub(crate) use backlog::Backlog;
pub(crate) use donor::Donor;
pub(crate) use learner::{LearnOutcome, Learner, Stores};
pub(crate) use stash::Stash;
