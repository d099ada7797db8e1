//! The file that a server writes as it stops, or the log that it keeps as it runs, and reads as it starts.
//!
//! [`stop`](super::stop), [`logging`](super::logging) and [`restart`](super::restart) say when, and what follows from it.

mod clearance;
mod file;
mod loader;
mod log;
mod record;
mod saver;
#[cfg(test)]
mod tests;

pub(super) use self::clearance::Clearance;
pub(crate) use self::file::{Kind, SavedFile};
pub(super) use self::loader::{Loaded, Loader, Place};
pub(super) use self::log::Position;
pub(crate) use self::record::{Head, Record, RemainsMarks, StreamMarks, Votes};
pub(super) use self::saver::Saver;
