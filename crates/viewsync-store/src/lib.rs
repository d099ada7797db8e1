//! What a server keeps on disk of a group's state. A record is a byte string, which only its writer
//! understands. Every call blocks, and none reads a clock or starts a thread.
//!
//! - [`Dir`] is a directory of files: a [`RealDir`], or a [`MemoryDir`] that fails as disks do.
//! - [`SavedFile`] is the file that a server writes for a group when it stops.
//! - [`small_file`] is for what is written in one piece, such as a note.
//! - [`log`] is for a group that must survive a power cut while it runs.
//! - [`ring`] lets all of a server's logs share one sync.
//!
//! Every file is called `GROUP.KIND`. A group's name may have dots, so a kind has none.

mod copies;
mod dir;
mod files;
mod local;
pub mod log;
mod memory;
mod real;
mod record;
mod record_file;
pub mod ring;
mod saved;
pub mod small_file;
mod ticket;

pub use copies::mark_outdated;
pub use dir::{Dir, File, is_full};
pub use files::states_set_aside;
pub use memory::{Image, MemoryDir};
pub use real::RealDir;
pub use record::{MAX_RECORD_BYTES, Run};
pub use record_file::Records;
pub use saved::{Found, SavedFile, Saving};
