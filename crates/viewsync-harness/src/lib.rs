//! Starts, signals and measures real processes on Linux, for the tests, the lab and the on-sale.
//!
//! It knows nothing of viewsync. Ports come from `viewsync_ops::free_ports`, since `dev` needs them too.

pub mod network;
mod process;

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

pub use rustix::process::Signal;

pub use self::process::{Process, cpu_time, pause_this_process, signal, status_field};

/// Opens a log that outlives restarts.
pub fn append_to(path: impl AsRef<Path>) -> io::Result<File> {
    File::options().create(true).append(true).open(path)
}

/// How a test waits.
#[derive(Clone, Copy)]
pub struct Wait {
    /// When it gives up.
    pub limit: Duration,
    /// The pause between attempts.
    pub pause: Duration,
}

impl Wait {
    /// The first thing that `attempt` finds. Panics at the limit.
    #[track_caller]
    pub fn until<T>(self, what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
        let began = Instant::now();
        loop {
            if let Some(found) = attempt() {
                return found;
            }
            assert!(began.elapsed() < self.limit, "gave up waiting: {what}");
            std::thread::sleep(self.pause);
        }
    }
}
