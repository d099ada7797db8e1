//! What the caller supplies for each connection.

use std::pin::Pin;
use std::sync::Arc;

use crate::command::{Command, CommandSpec};
use crate::reserve::Reserve;
use crate::unread::Account;
use crate::value::Value;

/// The state of one connection. It is dropped as soon as the client is known to have gone.
pub trait Session: Send + 'static {
    /// The commands that [`Session::call`] takes. Any other is answered with an error.
    const COMMANDS: &'static [CommandSpec];

    /// Whether a command's arguments count against the [`Limits`](crate::Limits) until it is
    /// answered. Say no if [`Session::call`] has its own bound on them, while it waits and afterwards.
    const KEEPS_ARGUMENTS: bool = true;

    /// Where the replies that the client has yet to read are counted. With one, a client may write a
    /// whole pipeline before it reads. When it is closed, so is the connection, and its replies are dropped.
    fn account(&self) -> Option<Arc<Account>> {
        None
    }

    /// What the next command borrows from, in place of the memory that all connections share. Give one
    /// while other connections' commands may be waiting for this one's.
    fn reserve(&self) -> Option<Reserve> {
        None
    }

    /// Whether a group waits for this connection. It then has its turns ahead of any crowd.
    fn is_urgent(&self) -> bool {
        false
    }

    /// Starts a command of an authenticated client.
    ///
    /// Commands start in order, and the next does not start until this returns (earlier replies
    /// still go out meanwhile). So wait here to push back on the client or to keep an order, and
    /// return [`Reply::later`] to have many commands in flight. If the client goes, the future is dropped.
    fn call(&mut self, command: Command) -> impl Future<Output = Reply> + Send;
}

/// The answer to a command. Answers go out in the order of their commands.
pub enum Reply {
    /// The answer is known.
    Now(Value),
    /// The future is first polled once all earlier replies are done, so anything that should
    /// overlap with them must have been set going already.
    Later(Pin<Box<dyn Future<Output = Value> + Send>>),
}

impl Reply {
    /// Boxes a future as [`Reply::Later`].
    pub fn later(answer: impl Future<Output = Value> + Send + 'static) -> Reply {
        Reply::Later(Box::pin(answer))
    }
}

impl From<Value> for Reply {
    fn from(value: Value) -> Reply {
        Reply::Now(value)
    }
}
