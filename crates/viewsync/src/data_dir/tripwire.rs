//! A file that shows whether 0.2.0 has started on the directory since a later release did.
//!
//! That release moves no end marks and records no orders, so nothing else would give it away. It takes this file for the
//! draft of a save, and deletes it. A copy brings it back with another birth time.
//!
//! Release 0.3.0 does not trust its record of orders without this file, so it stays for as long as a fleet can roll back there.

use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};
use viewsync_proto::Format;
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

/// What the file holds.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Tenure {
    /// Drawn anew whenever the file has gone, or is a copy.
    pub id: u64,
    /// The newest format of the build that first used the directory. Builds before 0.4.0 did not say.
    pub began_with: Option<Format>,
}

pub(super) fn inspect(dir: &dyn Dir) -> io::Result<(Tripwire, Tenure)> {
    let found = match checked_json::read::<Stamped<Tenure>>(dir, FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        found => found?,
    };
    let tripwire = match found.as_ref().and_then(|it| it.born) {
        None => Tripwire::Gone,
        Some(born) if !small_file::is_copy(dir, FILE, born)? => Tripwire::Intact,
        Some(_) => Tripwire::Copied,
    };
    Ok((tripwire, found.map(|it| it.contents).unwrap_or_default()))
}

pub(super) fn lay(dir: &dyn Dir, began_with: Option<Format>) -> Tenure {
    let id = getrandom::u64().expect("the operating system has randomness");
    let tenure = Tenure { id, began_with };
    // A disk that takes no writes is reported with the next note.
    _ = checked_json::replace_stamped(dir, FILE, &tenure);
    tenure
}
