//! Stands in for a few of the C library's functions in a server under test, by `LD_PRELOAD`.
//!
//! Each makes the real system call. A sync, and a `pwrite` to a file that was opened with `O_DSYNC`, then
//! wait for as long as the simulated disk would take. `connect` first binds the server's own address.
//! Calls that bypass the C library are not seen, and reads are free. `viewsync-conditions` has the model.

#![expect(unsafe_code, reason = "these functions replace the C library's")]

use std::collections::HashMap;
use std::ffi::{c_int, c_long, c_void};
use std::net::SocketAddrV4;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use libc::{off64_t, size_t, sockaddr, socklen_t, ssize_t};
use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat};
use rustix::thread::set_current_timer_slack;
use viewsync_conditions::{Guest, Nanos, Volume, now};

const PAGE_BYTES: u64 = 4096;

static GUEST: LazyLock<Option<Guest>> = LazyLock::new(|| {
    let text = std::env::var(Guest::VARIABLE).ok()?;
    Some(serde_json::from_str(&text).expect("the rig and this library are of one build"))
});

static DISK: LazyLock<Option<Mutex<Disk>>> = LazyLock::new(|| {
    Some(Mutex::new(Disk { volume: GUEST.as_ref()?.volume()?, unsynced: HashMap::new() }))
});

struct Disk {
    volume: Volume,
    /// By inode.
    unsynced: HashMap<u64, Unsynced>,
}

struct Unsynced {
    span: Range<u64>,
    has_grown: bool,
}

impl Disk {
    /// When a sync of this file ends. With nothing written, it is the metadata that has changed.
    fn sync(&mut self, file: &Stat) -> Nanos {
        if FileType::from_raw_mode(file.st_mode).is_dir() {
            return self.volume.sync_directory(now());
        }
        let unsynced = self.unsynced.remove(&file.st_ino);
        self.flush(unsynced.unwrap_or(Unsynced { span: 0..1, has_grown: true }))
    }

    fn flush(&mut self, Unsynced { span, has_grown }: Unsynced) -> Nanos {
        let pages = span.end.div_ceil(PAGE_BYTES) - span.start / PAGE_BYTES;
        self.volume.sync(now(), pages * PAGE_BYTES, has_grown)
    }

    /// When a write ends, given the file as it was before.
    fn write(&mut self, file: &Stat, span: Range<u64>, is_synced: bool) -> Nanos {
        let written = Unsynced { has_grown: span.end > file.st_size as u64, span };
        if is_synced {
            return self.flush(written);
        }
        let widen = |it: &mut Unsynced| {
            it.span = it.span.start.min(written.span.start)..it.span.end.max(written.span.end);
            it.has_grown |= written.has_grown;
        };
        self.unsynced.entry(file.st_ino).and_modify(widen).or_insert(written);
        0
    }
}

fn borrow<'a>(fd: c_int) -> Option<BorrowedFd<'a>> {
    // SAFETY: it is used only in the call that was given it. The kernel refuses one that is not open.
    (fd >= 0).then(|| unsafe { BorrowedFd::borrow_raw(fd) })
}

/// Sleeps until the moment that the simulated disk gives, if there is such a disk.
fn wait_for(ends: impl FnOnce(&mut Disk) -> Nanos) {
    let Some(disk) = &*DISK else { return };
    let ends = ends(&mut disk.lock().expect("a panic here ends the process"));
    if let Ok(left) = u64::try_from(ends - now()) {
        // Linux would otherwise add 50 µs.
        _ = set_current_timer_slack(NonZero::new(1_000));
        std::thread::sleep(Duration::from_nanos(left));
    }
}

fn sync(call: c_long, fd: c_int) -> c_int {
    // SAFETY: it takes no pointer.
    let result = unsafe { libc::syscall(call, fd) } as c_int;
    if let Some(file) = borrow(fd).filter(|_| result == 0).and_then(|fd| fstat(fd).ok()) {
        wait_for(|disk| disk.sync(&file));
    }
    result
}

/// As fsync(2).
#[unsafe(no_mangle)]
pub extern "C" fn fsync(fd: c_int) -> c_int {
    sync(libc::SYS_fsync, fd)
}

/// As fdatasync(2).
#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(fd: c_int) -> c_int {
    sync(libc::SYS_fdatasync, fd)
}

/// As pwrite(2).
///
/// # Safety
///
/// `bytes` must point to `size` readable bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn pwrite64(
    fd: c_int,
    bytes: *const c_void,
    size: size_t,
    at: off64_t,
) -> ssize_t {
    let before = borrow(fd).and_then(|fd| fstat(fd).ok().zip(fcntl_getfl(fd).ok()));
    // SAFETY: the caller vouches for the arguments.
    let written = unsafe { libc::syscall(libc::SYS_pwrite64, fd, bytes, size, at) };
    if let Some((file, flags)) = before.filter(|_| written > 0) {
        let is_synced = flags.intersects(OFlags::from_bits_retain(libc::O_DSYNC as u32));
        wait_for(|disk| disk.write(&file, at as u64..(at + written) as u64, is_synced));
    }
    written as ssize_t
}

/// The same, under its other name.
///
/// # Safety
///
/// As for [`pwrite64`].
#[unsafe(no_mangle)]
pub unsafe extern "C" fn pwrite(
    fd: c_int,
    bytes: *const c_void,
    size: size_t,
    at: off64_t,
) -> ssize_t {
    // SAFETY: the caller vouches for the arguments.
    unsafe { pwrite64(fd, bytes, size, at) }
}

/// As connect(2).
///
/// # Safety
///
/// `address` must point to `size` readable bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn connect(fd: c_int, address: *const sockaddr, size: socklen_t) -> c_int {
    if let Some((socket, source)) = borrow(fd).zip(GUEST.as_ref().and_then(|it| it.source)) {
        // This fails, and changes nothing, for a socket of another family or one that is bound already.
        _ = rustix::net::bind(socket, &SocketAddrV4::new(source, 0));
    }
    // SAFETY: the caller vouches for the arguments.
    unsafe { libc::syscall(libc::SYS_connect, fd, address, size) as c_int }
}
