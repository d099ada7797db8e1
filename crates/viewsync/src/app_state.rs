//! What an application says of itself, for operators to see beside what the protocol knows.

use serde::{Deserialize, Serialize};

/// A reason is shown in a table's cell, and comes with every status.
const MAX_REASON_CHARS: usize = 400;

/// How an application is doing in one group, by its own account: see [`Group::report`](crate::Group::report).
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", content = "reason", rename_all = "snake_case")]
pub enum AppState {
    /// It has nothing to report.
    #[default]
    Serving,
    /// It is serving, but an operator should look at this.
    Degraded(String),
    /// Some of its requests fail until an operator acts, so `viewsync status` fails. The server stays
    /// ready, since it serves the rest, and taking it out of a load balancer would cure nothing.
    Failing(String),
    /// It refuses to serve, for this reason. The server is then not ready, and `viewsync status` fails.
    Halted(String),
}

impl AppState {
    /// Makes the reason one short line, which is safe to print on a terminal.
    pub(crate) fn tidied(mut self) -> AppState {
        if let AppState::Degraded(reason) | AppState::Failing(reason) | AppState::Halted(reason) =
            &mut self
        {
            let printable = |c: char| if c.is_control() { ' ' } else { c };
            *reason = reason.chars().take(MAX_REASON_CHARS).map(printable).collect();
        }
        self
    }
}
