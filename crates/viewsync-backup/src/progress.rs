//! Telling the operator how far a long step has come.

use std::fmt::Display;
use std::time::{Duration, Instant};

use viewsync_ops::{print_error, size};

const EVERY: Duration = Duration::from_secs(1);

/// Whole lines, so that they read as well in a log as on a terminal.
pub struct Progress {
    total_bytes: Option<u64>,
    shown_at: Instant,
}

impl Progress {
    pub fn new(total_bytes: Option<u64>) -> Progress {
        Progress { total_bytes, shown_at: Instant::now() }
    }

    pub fn show(&mut self, step: impl Display, bytes: u64) {
        if self.shown_at.elapsed() >= EVERY {
            self.shown_at = Instant::now();
            let total = self.total_bytes.map(|it| format!(" of {}", size(it))).unwrap_or_default();
            print_error(format!("{step}: {}{total}", size(bytes)));
        }
    }
}
