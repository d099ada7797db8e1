//! Words an error so that a stock client does not send the commands beside it again.
//!
//! In Redis, `LOADING` and `CLUSTERDOWN` mean that the server is carrying nothing out, so some clients take
//! them as leave to resend a whole pipeline. Here they concern one key's group, and the others go on.
//!
//! The rest of a pipeline may arrive only after an error has left. So a library that is known to resend never
//! gets the words that it resends on. Other clients get them when nothing that has arrived could be repeated.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use viewsync_resp::{Library, Value};

/// What one connection has sent. Nothing marks where a pipeline begins, so any earlier write may be part of it.
#[derive(Default)]
pub struct Neighbours {
    started: AtomicU64,
    may_have_written: AtomicBool,
}

/// A command that has yet to be answered.
pub struct Unanswered {
    neighbours: Arc<Neighbours>,
    number: u64,
    is_write: bool,
    library: Library,
    /// Every earlier command had been answered when it started, so it may begin a pipeline.
    is_first: bool,
}

impl Neighbours {
    /// Call it before the command waits for anything.
    pub fn start(self: &Arc<Self>, is_write: bool, library: Library) -> Unanswered {
        let is_first = Arc::strong_count(self) == 1;
        let number = self.started.fetch_add(1, Relaxed) + 1;
        Unanswered { neighbours: self.clone(), number, is_write, library, is_first }
    }
}

impl Unanswered {
    /// Call it in the order of the commands.
    pub fn answer(self, reply: Value) -> Value {
        let Neighbours { started, may_have_written } = &*self.neighbours;
        let is_followed = started.load(Relaxed) > self.number;
        let may_be_followed_in = |library| is_followed || self.library == library;
        let error = if let Value::Error(text) = &reply { text.split_once(' ') } else { None };
        match error {
            // go-redis resends a pipeline whose first reply is either word and then a space.
            Some(("LOADING" | "CLUSTERDOWN", _))
                if self.is_first && may_be_followed_in(Library::GoRedis) =>
            {
                Value::error("CLUSTERDOWN")
            }
            // redis-py resends one with `LOADING` anywhere.
            Some(("LOADING", why))
                if may_be_followed_in(Library::RedisPy) || may_have_written.load(Relaxed) =>
            {
                Value::error(format!("CLUSTERDOWN {why}"))
            }
            Some(("LOADING" | "CLUSTERDOWN", _)) => reply,
            _ => {
                may_have_written.fetch_or(self.is_write, Relaxed);
                reply
            }
        }
    }
}
