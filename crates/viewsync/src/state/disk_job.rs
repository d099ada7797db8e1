//! What the node leaves for the data directory to do.

use bytes::Bytes;
use viewsync_proto::FileRequest;

/// What the node asks of the disk.
pub(crate) enum DiskJob {
    Request(Store, FileRequest),
    Append { records: Vec<Bytes>, is_marked: bool },
}

/// Which of a group's two stores a request is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Store {
    Saved,
    Log,
}
