//! A group's state on disk: its records, and the requests that are on their way there.
//!
//! Any part of a group may use this. [`saved`](super::saved) writes and loads whole states with it.

mod file;
mod files;
mod log;
mod record;
#[cfg(test)]
mod tests;

pub(crate) use self::file::{Kind, SavedFile};
pub(crate) use self::files::Files;
pub(super) use self::log::Position;
pub use self::record::LogSummary;
pub(crate) use self::record::{Head, LeftoversMarks, Record, StreamMarks, Votes};
