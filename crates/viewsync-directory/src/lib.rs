//! The fleet directory, as state machines with no I/O and no clock. `README.md` has the rules and the driver's duties.
//!
//! A [`Record`] describes a fleet. One group orders the [`Entry`]s that change it, and each of its members keeps a
//! [`Directory`]. Its owner runs the [`Controller`]. Every server keeps a [`LocalCopy`], sends [`Report`]s, and gets
//! [`Offer`]s back. An [`Adoption`] starts a directory, or replaces one.

mod adoption;
mod basis;
mod certainty;
mod codec;
mod controller;
mod copy;
mod custody;
mod description;
mod directory;
mod edit;
mod entry;
mod life;
mod message;
mod placement;
mod record;
mod remains;
mod version;
mod voters;

pub use adoption::{Adoption, CannotAdopt, Plan};
pub use basis::{Basis, StaleOrder};
pub use certainty::{Assurance, Behind, Certainty, Noted, Seen};
pub use codec::{BadBytes, decode, encode};
pub use controller::{Barrier, Controller, REPORT_EVERY, Summary};
pub use copy::{LocalCopy, Rejection, Unsynced};
pub use custody::Custody;
pub use description::{Description, GroupEntry, Item, Key, ServerEntry};
pub use directory::Directory;
pub use edit::{Edit, MAX_GROUPS, MAX_SERVERS, Refusal, Trouble};
pub use entry::Entry;
pub use life::{Life, Stage};
pub use message::{Answer, Findings, FoundGroup, GroupReport, Offer, Report};
pub use placement::{Placement, Swap, rack_key};
pub use record::{REPLACE_AFTER, REPLACE_AFTER_KEY, Record, Site};
pub use remains::Remains;
pub use version::{Generation, Version, is_directory_group};
pub use viewsync_proto::Time;
