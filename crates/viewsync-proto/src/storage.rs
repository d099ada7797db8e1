//! What a node asks of the disk, so that a stop loses nothing.

use std::io::{self, ErrorKind};

use bytes::Bytes;

use crate::format::Format;
use crate::note::Note;
use crate::view::Member;

/// One step on a group's saved file, which is a sequence of records of about 300 KiB at most.
///
/// A driver carries out each group's requests in order, and answers every one with
/// [`Node::handle_file`](crate::Node::handle_file).
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FileRequest {
    /// Append to a new file, beside the old one.
    Write {
        /// Whether the new file begins here.
        is_first: bool,
        /// What to append.
        records: Vec<Bytes>,
        /// Whether it then replaces the old file, spent or not. Answer once that is synced.
        is_last: bool,
    },
    /// Drop a file that is half written.
    Cancel,
    /// Answer with the next records, or with none if the file has no more.
    Read {
        /// Whether to begin again at the first record.
        is_first: bool,
        /// About how much to read. One record may be larger.
        bytes: usize,
    },
    /// Mark the file as spent: a state, and no longer a vote. Answer once that is synced.
    Spend,
    /// Delete the file.
    Delete,
    /// Keep the file for an operator, and never load it again.
    SetAside,
}

/// Records for a group's log.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Append {
    /// What to add, which may be nothing.
    pub records: Vec<Bytes>,
    /// Whether to put the mark for the next checkpoint after them.
    pub is_marked: bool,
    /// Whether they may be committed through the ring that all of the server's logs share.
    pub is_shared: bool,
    /// Whether an earlier append was still unanswered. If that one fails, fail this one too, and leave no gap in the log.
    pub overlaps: bool,
}

/// Why a [`FileRequest`] failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    /// The disk has answered, and the file is not what was written. A file that is being loaded is set aside.
    #[error("{0}")]
    Damaged(String),
    /// Any other error. It says nothing of the file, so the node tries again.
    #[error("{0}")]
    Failed(String),
}

impl From<io::Error> for FileError {
    fn from(error: io::Error) -> FileError {
        match error.kind() {
            ErrorKind::InvalidData | ErrorKind::NotFound => FileError::Damaged(error.to_string()),
            _ => FileError::Failed(error.to_string()),
        }
    }
}

/// A member that has loaded a saved file, and may resume only once the whole of a large fleet has answered.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ResumeQuestion {
    /// Its new name.
    pub member: Member,
    /// Of the view that it would resume.
    pub note: Note,
}

/// Why a stop saved nothing, and so was no better than a crash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unsaved {
    /// [`Node::keep_files`](crate::Node::keep_files) was never called.
    #[error("the server has no data_dir")]
    NoDisk,
    /// The application had gone, or did not finish the snapshot that it was asked for.
    #[error("the application gave no snapshot")]
    NoSnapshot,
    /// The disk failed or hung, and the group has gone on without this server.
    #[error("the file could not be written")]
    WriteFailed,
}

/// A record of a saved file that this build cannot use.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadRecord {
    /// No build can, so its file may be set aside.
    #[error("a saved record cannot be used: {0}")]
    Useless(String),
    /// A later build wrote it, and can read it. Its file must stay as it is.
    #[error("{0}")]
    OfLaterBuild(String),
}

impl BadRecord {
    /// Refuses what is stored in a format that this build lacks.
    pub fn check(format: Format) -> Result<(), BadRecord> {
        if format.is_beyond_this_build() {
            let why =
                format!("it has format {format}, and this build's newest is {}", Format::NEWEST);
            return Err(BadRecord::OfLaterBuild(why));
        }
        Ok(())
    }
}
