//! Watches that ioredis has dropped with their connection, and that its caller still counts on.
//!
//! ioredis replaces its connection at any group's change of owner, says nothing, and sends `EXEC` on the next. Nothing ties
//! that one to the last, but it comes from the same address soon afterwards. So its first transaction is refused if it
//! looks like the rest of one that was cut short. A wrong guess costs an error, where a missed one can sell a seat twice.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::net::IpAddr;

use foldhash::fast::FixedState;
use viewsync_proto::Time;
use viewsync_resp::Library;

use super::transaction::Transaction;
use super::{Connection, Context, Outcome, fail};
use crate::limits::LOST_WATCHES;
use crate::timing::{NEWS_LASTS, RECONNECTING};

/// A client's address, a key that it watched or else `None` for any, and when it hung up.
type Lost = (Option<IpAddr>, Option<u64>, Time);

#[derive(Default)]
pub struct LostWatches {
    all: BTreeSet<Lost>,
    oldest_first: VecDeque<Lost>,
    undated: Vec<(Option<IpAddr>, Option<u64>)>,
}

fn hash(key: &[u8]) -> u64 {
    FixedState::default().hash_one(key)
}

impl LostWatches {
    /// Call it when a client hangs up, and when its connection ends.
    pub fn note(&mut self, connection: &Connection) {
        let transaction = &connection.transaction;
        if connection.handshake.library != Library::Ioredis
            || connection.last_command == "quit"
            || !transaction.is_watching()
        {
            return;
        }
        let keys = transaction.watched_keys().take(LOST_WATCHES / 100).map(|it| Some(hash(it)));
        self.undated.extend(keys.chain([None]).map(|key| (connection.host(), key)));
    }

    /// A hang-up comes with no time, and an idle server's last is old.
    pub fn date(&mut self, now: Time) {
        for lost in self.undated.drain(..).map(|(host, key)| (host, key, now)) {
            self.oldest_first.extend(self.all.insert(lost).then_some(lost));
            if self.oldest_first.len() > LOST_WATCHES {
                self.oldest_first.pop_front().map(|oldest| self.all.remove(&oldest));
            }
        }
    }

    /// This server may see the hang-up a little after the next connection.
    fn has(&self, connection: &Connection, key: Option<u64>) -> bool {
        let at = |time| (connection.host(), key, time);
        let opened_at = connection.opened_at;
        self.all.range(at(opened_at - RECONNECTING)..=at(opened_at + NEWS_LASTS)).next().is_some()
    }
}

impl Connection {
    fn host(&self) -> Option<IpAddr> {
        self.handshake.address.map(|it| it.ip())
    }

    /// Programs also hang up on purpose in a watch. So unless an owner has changed, only the same keys count.
    pub(super) fn check_no_watch_is_lost(
        &self,
        cx: &Context,
        transaction: &Transaction,
    ) -> Outcome {
        if self.has_ended_a_transaction
            || self.handshake.library != Library::Ioredis
            || !cx.lost_watches.has(self, None)
        {
            return Ok(());
        }
        let own = BTreeSet::from_iter(transaction.watched_keys());
        let is_lost =
            |key: &Vec<u8>| !own.contains(&key[..]) && cx.lost_watches.has(self, Some(hash(key)));
        let has_new_owner =
            || cx.net.groups.all().any(|it| it.owner_since > self.opened_at - RECONNECTING);
        if transaction.queued_keys().iter().any(is_lost) || own.is_empty() && has_new_owner() {
            return fail(
                "EXECABORT a WATCH from this address was lost when ioredis connected again: start again",
            );
        }
        Ok(())
    }
}
