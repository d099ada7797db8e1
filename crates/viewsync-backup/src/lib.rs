//! Backups of the cache's groups.
//!
//! [`Backup`] fetches a snapshot of each group from the operator port of a member, where [`answerer`] hands it
//! out, and writes them all to one file. [`Restore`] checks such a file, and then refills each group as any
//! operator could, through a client port. It then fetches a snapshot of its own, and compares that with the file.

mod backup;
mod connection;
mod coverage;
mod destination;
mod draft;
mod fetch;
mod file;
mod filler;
mod inventory;
mod layout;
mod progress;
mod replacing;
mod restore;
mod source;
mod target;

pub use backup::Backup;
pub use restore::Restore;
pub use source::{Moment, answerer};
