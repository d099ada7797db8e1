//! `WATCH` in two steps, so that one pipeline can guard many transactions, each by its own key and in any group.
//!
//! `viewsync-cache import` writes so. A stopped server or a cut link can deliver its pipeline long after it has gone,
//! but the stamps travel in that pipeline, and no write then passes a later edit of its key. Nor does it pass
//! a flush, or the `VOIDSTAMPS` with which the next import begins, although those may edit nothing.

use viewsync_engine::Command;
use viewsync_replica::{Watch, request};
use viewsync_resp::Value;

use super::backlog::Kind;
use super::{Connection, Context, Outcome, fail};

impl Connection {
    pub(super) fn stamp(&mut self, cx: &mut Context, key: &[u8]) -> Outcome {
        self.check_may_watch(cx, key)?;
        let id = self.group_of(cx, key)?;
        self.send(cx, id, Kind::Stamp, false, &[b"KEYSTAMP", key], |out| {
            request::watch(out, &[key])
        });
        Ok(())
    }

    pub(super) fn watch_from(
        &mut self,
        cx: &mut Context,
        key: &[u8],
        stamp: &[u8],
    ) -> Outcome<Value> {
        self.check_may_watch(cx, key)?;
        let Some(since) = Watch::from_reply(stamp) else {
            return fail("ERR that is not a reply to KEYSTAMP");
        };
        self.watch_since(cx, key, since).map(|()| Value::OK)
    }

    fn check_may_watch(&mut self, cx: &mut Context, key: &[u8]) -> Outcome {
        let words = [b"watch", key];
        self.check_permitted(cx, Command::resolve(&words).expect("it is a command"), &words)
    }
}
