//! A file that shows whether 0.2.0 has started on the directory since this build did.
//!
//! That release moves no end marks, so nothing else would give away a copy that undoes its writes. It takes this file
//! for the draft of a save, and deletes it. A copy brings it back with another birth time.

use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};
use viewsync_store::{Dir, small_file};

use super::checked_json::{self, Stamped};

/// The group whose draft it seems to be.
pub(super) const GROUP: &str = "viewsync-rollback-tripwire";
const FILE: &str = "viewsync-rollback-tripwire.saving";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Tripwire {
    Intact,
    Gone,
    Copied,
}

#[derive(Serialize, Deserialize)]
struct Empty {}

pub(super) fn inspect(dir: &dyn Dir) -> io::Result<Tripwire> {
    let found = match checked_json::read::<Stamped<Empty>>(dir, FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        found => found?,
    };
    Ok(match found.and_then(|it| it.born) {
        None => Tripwire::Gone,
        Some(born) if born == small_file::birth(dir, FILE)? => Tripwire::Intact,
        Some(_) => Tripwire::Copied,
    })
}

pub(super) fn lay(dir: &dyn Dir) -> io::Result<()> {
    checked_json::replace_stamped(dir, FILE, &Empty {})
}
