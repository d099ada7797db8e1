//! The file that a server writes as it stops, or the log that it keeps as it runs, and reads as it starts.
//!
//! [`stop`](super::stop), [`logging`](super::logging) and [`restart`](super::restart) say when, and what follows from it.

mod loader;
mod measure;
mod saver;
mod trial_read;

pub(super) use self::loader::{Loaded, Loader, Place};
pub(super) use self::saver::Saver;
pub(super) use self::trial_read::TrialRead;
pub(crate) use measure::Measure;
