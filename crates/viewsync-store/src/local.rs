//! What only a local file system can tell.

use std::ffi::c_int;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;

use rustix::fs::fstatfs;

/// The `libc` crate lacks it.
const F_SETSIG: c_int = 10;
const EXT4: u32 = libc::EXT4_SUPER_MAGIC as u32;
const XFS: u32 = libc::XFS_SUPER_MAGIC as u32;
const TMPFS: u32 = libc::TMPFS_MAGIC as u32;
const BTRFS: u32 = libc::BTRFS_SUPER_MAGIC as u32;
const OVERLAY: u32 = libc::OVERLAYFS_SUPER_MAGIC as u32;

fn is_on(file: &File, kinds: &[u32]) -> bool {
    fstatfs(file).is_ok_and(|it| kinds.contains(&(it.f_type as _)))
}

/// Network file systems refuse a lease for other reasons than a writer.
fn has_leases(file: &File) -> bool {
    is_on(file, &[EXT4, XFS, TMPFS, BTRFS, OVERLAY])
}

pub(crate) fn is_btrfs(file: &File) -> bool {
    is_on(file, &[BTRFS])
}

/// Whether any process has it open for writing.
pub(crate) fn has_writer(file: File) -> bool {
    has_leases(&file) && take_lease(&file).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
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
