//! When a connection's backlog is refused instead of served.
//!
//! A client that gives up on a command and sends it again leaves the first copy in the socket. Once
//! commands wait there for longer than it does, every answer is too late, and the retries keep it so.
//! The way out is to skip to the newest commands, and to pay next to nothing for the rest.
//!
//! Being behind is not enough, since a bulk load always is. Nor is one long stall. The session must
//! have served the connection *slowly*, for a while, without ever reaching the end of its input.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// The reply to a command that was refused.
pub(crate) const BUSY: &[u8] = b"-BUSY overloaded\r\n";

/// Waiting on the session for longer than this for each byte of commands and replies is slow. It
/// comes to about 2,500 small commands a second.
const FAIR_WAIT_PER_BYTE: Duration = Duration::from_micros(6);
/// The most that one wait counts for, so that a stall is not taken for overload.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
const OVERLOADED_AT: Duration = Duration::from_secs(2);
/// Under overload, how long a command may wait to start. Any less, and the refused return sooner.
const STALE_AFTER: Duration = Duration::from_millis(250);
/// Overload is over when nothing has been refused for this long.
const CALM_AFTER: Duration = Duration::from_secs(5);

/// Shared by the two sides of one connection.
pub(crate) struct Overload(Mutex<State>);

struct State {
    /// When the socket was last found empty, and so the earliest that unread input can have arrived.
    caught_up: Instant,
    /// The last read left input in the socket.
    is_behind: bool,
    /// How much longer than is fair the session has kept the connection waiting, while behind.
    arrears: Duration,
    until: Option<Instant>,
}

impl State {
    fn credit(&mut self, bytes: usize) {
        self.arrears = self.arrears.saturating_sub(FAIR_WAIT_PER_BYTE * bytes as u32);
    }
}

impl Overload {
    pub fn new() -> Overload {
        let state = State {
            caught_up: Instant::now(),
            is_behind: false,
            arrears: Duration::ZERO,
            until: None,
        };
        Overload(Mutex::new(state))
    }

    /// `is_behind` unless the read found the socket empty, before or after these bytes.
    pub fn note_read(&self, bytes: usize, is_behind: bool) {
        let mut state = self.state();
        state.credit(bytes);
        state.is_behind = is_behind;
        if !is_behind {
            (state.caught_up, state.arrears) = (Instant::now(), Duration::ZERO);
        }
    }

    pub fn note_written(&self, bytes: usize) {
        self.state().credit(bytes);
    }

    /// The next reply was not ready for this long. Waiting for the client to read does not count.
    pub fn note_wait(&self, wait: Duration) {
        let mut state = self.state();
        if state.is_behind {
            state.arrears += wait.min(LONGEST_WAIT);
        }
    }

    /// Whether the commands that have been read, but not started, should be refused.
    pub fn is_refusing(&self) -> bool {
        let mut state = self.state();
        if state.arrears < OVERLOADED_AT && state.until.is_none() {
            return false;
        }
        let now = Instant::now();
        state.until.take_if(|until| *until <= now);
        let is_overloaded = state.arrears >= OVERLOADED_AT || state.until.is_some();
        let is_refusing = is_overloaded && now - state.caught_up > STALE_AFTER;
        if is_refusing && state.until.replace(now + CALM_AFTER).is_none() {
            tracing::warn!("overloaded: refusing a client's oldest commands with BUSY");
        }
        is_refusing
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while holding this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Over a socket this is hard to show, since a fast reader keeps finding it empty.
    #[test]
    fn traffic_either_way_makes_up_for_waiting() {
        let is_refused = |read, written| {
            let overload = Overload::new();
            std::thread::sleep(2 * STALE_AFTER);
            for _ in 0..100 {
                overload.note_read(read, true);
                overload.note_written(written);
                overload.note_wait(Duration::from_millis(50));
            }
            overload.is_refusing()
        };
        assert!(is_refused(1000, 1000));
        assert!(!is_refused(16 << 10, 0));
        assert!(!is_refused(100, 120 << 10));
    }
}
