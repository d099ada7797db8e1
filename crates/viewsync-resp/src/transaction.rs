//! `MULTI`, `EXEC` and `DISCARD` on a server that has no transactions.
//!
//! Clients send `MULTI`, its commands and `EXEC` in one write. If `MULTI` were simply unknown, the
//! commands would run, and the client would be told that they had not. So a transaction opens as in
//! Redis, and fails as one does there when its commands cannot be queued.

use crate::value::Value;

/// Whether a connection is between `MULTI` and `EXEC`.
#[derive(Default)]
pub(crate) struct Transaction {
    is_open: bool,
}

impl Transaction {
    /// The answer to a command that must not run: any that starts, ends or is in a transaction.
    pub fn intercept(&mut self, command: &str) -> Option<Value> {
        let was_open = self.is_open;
        self.is_open = command == "multi" || (was_open && !matches!(command, "exec" | "discard"));
        Some(match (command, was_open) {
            ("multi", false) | ("discard", true) => Value::OK,
            ("multi", true) => Value::error("ERR MULTI calls can not be nested"),
            ("exec", true) => {
                Value::error("EXECABORT Transaction discarded because of previous errors.")
            }
            ("exec", false) => Value::error("ERR EXEC without MULTI"),
            ("discard", false) => Value::error("ERR DISCARD without MULTI"),
            (_, true) => Value::error(
                "ERR Command not allowed inside a transaction: this server has no transactions, \
                 so send it without MULTI",
            ),
            (_, false) => return None,
        })
    }
}
