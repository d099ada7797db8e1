//! Noticing that a copy has been put back over a log's own files.
//!
//! Those keep their birth times, and a copy that is newer than the end mark agrees with that too. So a log has a
//! **seal**: an empty file that takes room on the disk. `cp` truncates what it writes over, which frees the room.
//! The time of a file's last change would not do, since Kubernetes changes every file's owner at a mount.

use std::io;

use crate::files::Files;

pub(super) const SEAL: &str = "seal";
pub(super) const NEW_SEAL: &str = "seal-new";

/// Makes one, unless there is one, or the disk cannot. It gets its name only once its room is synced.
pub(super) fn make(files: &Files) {
    let Files { dir, .. } = files;
    let draft = files.name(NEW_SEAL);
    let attempt = || {
        let mut file = dir.create(&draft)?;
        file.seal()?;
        if file.is_sealed()? { files.rename_and_sync(NEW_SEAL, SEAL) } else { dir.remove(&draft) }
    };
    if dir.takes_seals() && files.has(SEAL).is_ok_and(|it| !it) {
        // A log must serve on a full disk. The next checkpoint tries again.
        _ = attempt();
    }
}

pub(super) fn is_broken(files: &Files) -> io::Result<bool> {
    Ok(files.has(SEAL)? && !files.dir.open(&files.name(SEAL))?.is_sealed()?)
}
