//! A child process that does not outlive its owner.

use std::ops::{Deref, DerefMut};
use std::process::{Child, Command};
use std::time::Duration;
use std::{fs, io};

use rustix::process::{Pid, Signal, kill_process};

/// A [`Child`] that is killed and reaped when it is dropped.
pub struct Process(Child);

impl Process {
    /// Starts it from this thread.
    pub fn spawn(command: &mut Command) -> io::Result<Process> {
        command.spawn().map(Process)
    }

    /// Starts it from a thread that then idles for ever, for a test that runs beside others.
    ///
    /// A thread blocks signals while it starts a process. A SIGCHLD for it at that moment goes to some
    /// other test's thread, and interrupts a read that the stock Redis client cannot resume.
    #[track_caller]
    pub fn spawn_in_test(mut command: Command) -> Process {
        let (parent, child) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            parent.send(Process::spawn(&mut command)).expect("the test is waiting");
            drop(command);
            loop {
                std::thread::park();
            }
        });
        child.recv().expect("the thread answers").expect("the program starts")
    }

    /// It must not have been waited for, or its id could be another's.
    pub fn signal(&self, which: Signal) -> io::Result<()> {
        signal(self.id(), which)
    }

    /// Whether a SIGSTOP has taken effect.
    pub fn is_paused(&self) -> bool {
        status_field(self.id(), "State").is_some_and(|state| state.starts_with('T'))
    }

    /// Its resident memory: now, and at its peak. `None` once it has ended.
    pub fn resident_kib(&self) -> Option<(u64, u64)> {
        let status = status(self.id())?;
        let kib = |name| field(&status, name)?.strip_suffix(" kB")?.parse().ok();
        kib("VmRSS").zip(kib("VmHWM"))
    }

    /// How many descriptors it holds.
    pub fn open_files(&self) -> io::Result<usize> {
        let path = format!("/proc/{}/fd", self.id());
        // Since Linux 6.2 the directory's size is the count, which saves listing it.
        match fs::metadata(&path)?.len() {
            0 => fs::read_dir(path).map(Iterator::count),
            count => Ok(count as usize),
        }
    }
}

impl Deref for Process {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl DerefMut for Process {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Signals any process, such as a child's child.
pub fn signal(id: u32, which: Signal) -> io::Result<()> {
    let pid = Pid::from_raw(id.cast_signed()).ok_or(io::ErrorKind::InvalidInput)?;
    Ok(kill_process(pid, which)?)
}

/// Returns after a SIGCONT. The signal goes to the calling thread, which thus runs no further.
pub fn pause_this_process() {
    // SAFETY: SIGSTOP runs no handler.
    #[allow(unsafe_code)]
    let outcome = unsafe { libc::raise(libc::SIGSTOP) };
    assert_eq!(outcome, 0, "a process can stop itself");
}

/// What all of a process's threads have used. Unlike `/proc`, this does not round to a tick.
pub fn cpu_time(id: u32) -> Option<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call only writes through its pointer, to a local of the right type.
    #[allow(unsafe_code)]
    let is_read = unsafe {
        libc::clock_getcpuclockid(id.cast_signed(), &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// A line of `/proc/ID/status`, without its name.
pub fn status_field(id: u32, name: &str) -> Option<String> {
    field(&status(id)?, name).map(String::from)
}

fn status(id: u32) -> Option<String> {
    fs::read_to_string(format!("/proc/{id}/status")).ok()
}

fn field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| Some(line.strip_prefix(name)?.strip_prefix(':')?.trim()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Wait;

    #[test]
    fn a_process_is_measured_and_does_not_outlive_its_owner_even_if_paused() {
        let wait = Wait { limit: Duration::from_secs(60), pause: Duration::from_millis(5) };
        let busy = Process::spawn(Command::new("sh").args(["-c", "while :; do :; done"])).unwrap();
        wait.until("work", || cpu_time(busy.id()).filter(|it| it.as_millis() >= 10));
        assert!(!busy.is_paused());
        busy.signal(Signal::STOP).unwrap();
        wait.until("the pause", || busy.is_paused().then_some(()));
        assert!(busy.resident_kib().is_some() && busy.open_files().unwrap() > 0);

        let id = busy.id();
        drop(busy);
        assert_eq!(status_field(id, "State"), None);
    }
}
