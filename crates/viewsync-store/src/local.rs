//! What only a local file system can tell.

use std::ffi::c_int;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;

use rustix::fs::{FlockOperation, FsWord, flock, fstatfs};

/// The `libc` crate lacks it.
const F_SETSIG: c_int = 10;

/// Whether its file system is known to keep room beyond a file's end, and to refuse a lease only for a writer.
pub(crate) fn is_local(file: &File) -> bool {
    let known = [
        libc::EXT4_SUPER_MAGIC,
        libc::XFS_SUPER_MAGIC,
        libc::BTRFS_SUPER_MAGIC,
        libc::TMPFS_MAGIC,
        libc::OVERLAYFS_SUPER_MAGIC,
    ];
    fstatfs(file).is_ok_and(|it| known.contains(&(it.f_type as _)))
}

pub(crate) fn is_btrfs(file: &File) -> bool {
    fstatfs(file).is_ok_and(|it| it.f_type == libc::BTRFS_SUPER_MAGIC as FsWord)
}

/// Shows that the file's writer heeds the directory's lock. A server that has stopped may still have files open.
pub(crate) fn announce_writer(file: &File) {
    if is_local(file) {
        _ = flock(file, FlockOperation::NonBlockingLockShared);
    }
}

/// Whether somebody has it open for writing, and has not announced that.
pub(crate) fn has_foreign_writer(file: File) -> bool {
    is_local(&file)
        && take_lease(&file).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        && flock(&file, FlockOperation::NonBlockingLockExclusive).is_ok()
}

/// The kernel refuses it while a process in any container has the file open for writing. It ends with the file.
fn take_lease(file: &File) -> io::Result<()> {
    // A writer that comes meanwhile sets off a signal. SIGIO would end this process, and SIGURG is ignored.
    for (command, argument) in [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, libc::F_RDLCK)] {
        // SAFETY: the descriptor is open, and both commands take a number.
        #[allow(unsafe_code)]
        if unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
