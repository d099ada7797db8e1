//! Lets peers hear of this process's death at once.
//!
//! Linux frees a dying process's memory before it closes its sockets, at about 130 ms for each GiB, and
//! nothing becomes stable meanwhile. It skips that step if another process shares the memory.

use std::io;

/// Has the kernel close this process's sockets before it frees its memory, however the process ends.
/// Peers then notice a crash in about a millisecond, and not 130 ms later for each GiB of memory.
///
/// It starts a child process called `viewsync-keeper`, which shares this one's memory, has none of its
/// files, and sleeps until this one ends. So `ps` shows the same resident memory twice. A library should
/// not start processes unasked, which is why [`Server`](crate::Server) does not call this.
///
/// Call it early in `main`, but after dropping any privileges. Later calls do nothing. It has no effect
/// before Linux 5.9, on other systems, or when both processes are killed together, as by the OOM killer.
///
/// # Errors
///
/// If the child cannot be started. Servers work all the same.
pub fn close_sockets_before_memory() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    if std::sync::OnceLock::set(&linux::CALLED, ()).is_ok() {
        linux::start_keeper()?;
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod linux {
    use std::ffi::{c_int, c_uint, c_void};
    use std::io;
    use std::mem::MaybeUninit;
    use std::os::fd::{AsRawFd, IntoRawFd};
    use std::ptr;
    use std::sync::OnceLock;

    const STACK_WORDS: usize = 1024;

    pub static CALLED: OnceLock<()> = OnceLock::new();

    pub fn start_keeper() -> io::Result<()> {
        let (reader, writer) = io::pipe()?;
        let stack = vec![0u128; STACK_WORDS].leak().as_mut_ptr_range().end;
        let argument = ptr::without_provenance_mut(reader.as_raw_fd() as usize);
        let (mut all, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
        // SAFETY: the child has an aligned stack that is never freed, and touches no other memory, but for this
        // thread's `errno` if a call fails, which at worst misreports one error. It is born with every signal blocked, so it never runs a handler. Each mask is written before it is read.
        let started = unsafe {
            libc::sigfillset(all.as_mut_ptr());
            libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
            // With no exit signal, the application's own calls to `wait` do not see it.
            let child = libc::clone(keep_memory, stack.cast(), libc::CLONE_VM, argument);
            let started = if child < 0 { Err(io::Error::last_os_error()) } else { Ok(()) };
            libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), ptr::null_mut());
            started
        };
        // The kernel closes it when this process ends, or runs another program.
        started.map(|()| _ = writer.into_raw_fd())
    }

    /// It has no thread-local storage of its own, so it makes only bare system calls.
    extern "C" fn keep_memory(pipe: *mut c_void) -> c_int {
        let (pipe, mut byte) = (pipe.addr(), 0u8);
        // SAFETY: the descriptors are this process's own copies, and both pointers outlive their calls.
        unsafe {
            let close = |first: usize, last: usize| {
                libc::syscall(libc::SYS_close_range, first, last, 0usize) == 0
            };
            // If it kept a socket open, it would hide the very crash that it is there to show.
            if (pipe == 0 || close(0, pipe - 1)) && close(pipe + 1, c_uint::MAX as usize) {
                libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"viewsync-keeper".as_ptr());
                libc::syscall(libc::SYS_read, pipe, &raw mut byte, 1usize);
            }
        }
        0
    }
}
