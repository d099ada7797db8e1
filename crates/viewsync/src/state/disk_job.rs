//! What the node leaves for the data directory to do.

use viewsync_proto::{Append, FileRequest};

/// What the node asks of the disk.
pub(crate) enum DiskJob {
    Request(Store, FileRequest),
    Append(Append),
}

/// Which of a group's two stores a request is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Store {
    Saved,
    Log,
}
