//! Trouble with a peer that the node cannot see and an operator must fix: DNS and certificates.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use tracing::warn;
use viewsync_proto::Name;

use super::MOST_NAMES;

/// Dials are repeated several times a second, and their failures must not drown the log.
const WARN_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Problems(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    by_server: HashMap<Name, String>,
    warned_at: Option<Instant>,
}

impl Problems {
    /// Why the latest dial of this server failed, unless that was just the network or a crash.
    pub fn of(&self, server: &Name) -> Option<String> {
        self.lock().by_server.get(server).cloned()
    }

    pub(super) fn note(&self, server: &Name, error: &io::Error) {
        // Our own errors are of the first kind, and rustls's of the second.
        let problem = match error.kind() {
            ErrorKind::Other => error.to_string(),
            ErrorKind::InvalidData => crate::tls::explain_handshake(
                error,
                format_args!("TLS failed, so check both certificates: {error}"),
            ),
            _ => return self.clear(server),
        };
        let mut inner = self.lock();
        if inner.may_warn() {
            warn!(%server, "cannot talk to a peer: {problem}");
        }
        // A real problem is noted again at the next dial.
        if inner.by_server.len() >= MOST_NAMES {
            inner.by_server.clear();
        }
        inner.by_server.insert(server.clone(), problem);
    }

    pub(super) fn clear(&self, server: &Name) {
        self.lock().by_server.remove(server);
    }

    pub(super) fn cannot_accept(&self, error: &io::Error) {
        if self.lock().may_warn() {
            warn!(%error, "cannot accept a connection from a peer");
        }
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Inner {
    fn may_warn(&mut self) -> bool {
        let due = self.warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY);
        if due {
            self.warned_at = Some(Instant::now());
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn made_up_names_take_bounded_memory_and_hide_no_real_problem() {
        let (problems, error) = (Problems::default(), io::Error::other("it has no address"));
        let names = Vec::from_iter((0..3 * MOST_NAMES).map(|it| format!("s{it}").parse().unwrap()));
        names.iter().for_each(|name| problems.note(name, &error));
        assert!(problems.lock().by_server.len() <= MOST_NAMES);
        assert!(problems.of(names.last().unwrap()).is_some());
    }
}
