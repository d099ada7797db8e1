//! Telling the kernel that a thread works only for moments, and that somebody waits for each.
//!
//! From Linux 6.12, a thread that wakes need not wait for the time slice of a running one, which is about 3 ms, if
//! its own is shorter. That takes no privilege, and gives it no larger share. Earlier kernels ignore the request.

#[cfg(target_os = "linux")]
pub(super) fn with_short_slices(work: impl FnOnce()) {
    /// The least that the kernel allows.
    const SLICE_NANOS: u64 = 100_000;
    const BYTES: usize = size_of::<libc::sched_attr>();

    // SAFETY: it is plain numbers, and each call reads or writes no more than its size.
    #[allow(unsafe_code)]
    let (usual, set) = unsafe {
        let mut usual: libc::sched_attr = std::mem::zeroed();
        let is_known = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut usual, BYTES, 0) == 0;
        let set =
            |it: libc::sched_attr| libc::syscall(libc::SYS_sched_setattr, 0, &raw const it, 0);
        (is_known.then_some(usual), set)
    };
    let usual = usual.filter(|it| it.sched_policy == libc::SCHED_OTHER as u32);
    usual.map(|it| set(libc::sched_attr { sched_runtime: SLICE_NANOS, ..it }));
    work();
    // The thread is the runtime's.
    usual.map(set);
}

#[cfg(not(target_os = "linux"))]
pub(super) fn with_short_slices(work: impl FnOnce()) {
    work();
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    /// `None` if this kernel does not say.
    fn slice() -> Option<String> {
        let all = std::fs::read_to_string("/proc/thread-self/sched").ok()?;
        all.lines().find(|it| it.starts_with("se.slice")).map(str::to_owned)
    }

    #[test]
    fn the_work_is_done_and_the_thread_gets_its_slice_back() {
        let (before, mut is_done) = (slice(), false);
        super::with_short_slices(|| is_done = true);
        assert_eq!((slice(), is_done), (before, true));
    }
}
