//! When a connection's backlog is refused instead of served.
//!
//! A client that gives up on a command and sends it again leaves the first copy in the socket. Once
//! commands wait there for longer than it does, every answer is too late, and the retries keep it so.
//! The way out is to skip to the newest commands, and to pay next to nothing for the rest.
//!
//! Being behind is not enough, since a bulk load always is. Nor is one long stall. The session must
//! have served the connection *slowly*, for a while, without ever reaching the end of its input.

use std::collections::VecDeque;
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
/// A connection that always has fewer bytes of commands unanswered is promised no refusal.
const MODEST_BYTES: u64 = 16 << 10;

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
    /// Where in the input each command began whose reply is not ready. `None` once it is not modest.
    unanswered: Option<VecDeque<u64>>,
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
            unanswered: Some(VecDeque::new()),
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

    /// Commands have been started up to the first of these places in the input, and read up to the second.
    pub fn note_input(&self, started_to: u64, read_to: u64) {
        let oldest = |starts: &VecDeque<u64>| starts.front().copied().unwrap_or(started_to);
        self.state().unanswered.take_if(|starts| read_to - oldest(starts) >= MODEST_BYTES);
    }

    /// The command that began at this place in the input will be answered later.
    pub fn note_deferred(&self, began_at: u64) {
        self.state().unanswered.iter_mut().for_each(|starts| starts.push_back(began_at));
    }

    /// The oldest of those has its reply.
    pub fn note_answered(&self) {
        self.state().unanswered.as_mut().and_then(VecDeque::pop_front);
    }

    pub fn is_modest(&self) -> bool {
        self.state().unanswered.is_some()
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

    #[test]
    fn a_connection_is_modest_until_it_has_had_16_kib_unanswered() {
        let overload = Overload::new();
        for began_at in (0..100).map(|number| number * 8000) {
            overload.note_input(began_at, began_at + 8000);
            overload.note_deferred(began_at);
            if began_at > 0 {
                overload.note_answered();
            }
        }
        overload.note_input(800_000, 792_000 + MODEST_BYTES - 1);
        assert!(overload.is_modest());
        overload.note_input(800_000, 792_000 + MODEST_BYTES);
        overload.note_answered();
        assert!(!overload.is_modest());
    }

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
