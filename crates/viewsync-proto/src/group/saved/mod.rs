//! The file that a server writes as it stops, and reads as it starts.
//!
//! [`stop`](super::stop) and [`restart`](super::restart) say when, and what follows from it.

mod clearance;
mod file;
mod loader;
mod record;
mod saver;
#[cfg(test)]
mod tests;

pub(super) use self::clearance::Clearance;
pub(crate) use self::file::SavedFile;
pub(super) use self::loader::{Loaded, Loader, Place};
pub(crate) use self::record::{Head, Record, RemainsMarks, StreamMarks, Votes};
pub(super) use self::saver::Saver;
