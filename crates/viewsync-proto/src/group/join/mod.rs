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
mod stash;
mod throttle;
mod trail;

pub(crate) use backlog::Backlog;
pub(crate) use donor::Donor;
pub(crate) use learner::{Learner, Lesson, Stores};
pub(crate) use stash::Stash;
