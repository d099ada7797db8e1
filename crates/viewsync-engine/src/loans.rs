//! The keys whose pops may still be [put back](crate::Engine::put_back).
//!
//! To put back must not undo a delete. But a `DEL` of a list that the pop emptied makes no edit, and nor does a `ZREM` of
//! the popped member. So only the owner can know, and a pop that it has no record of stays popped.

use std::collections::BTreeMap;

use crate::commands::{Command, Words};
use crate::data::{Keyspace, order_of_name};
use crate::format::edit::Edit;

/// Beyond this, the half that were popped from longest ago are forgotten.
const MOST_KEYS: usize = 1 << 14;

/// For each end of a list, front first: what has been put back there since any other change at that end. Each run of
/// elements has the version of its pop, and a length.
pub type Returned = [Vec<(u64, usize)>; 2];

/// A popped member of a sorted set has a loan of its own, under this name, until it is added again. It could then be
/// popped again, and would be sold twice if it came back too.
pub fn name_of_member(key: &[u8], member: &[u8]) -> [u8; 16] {
    (u128::from(order_of_name(key)) << 64 | u128::from(order_of_name(member))).to_le_bytes()
}

/// By the hash of a key. Keys that share one only end each other's loans.
#[derive(Default)]
pub struct Loans(BTreeMap<u64, Loan>);

struct Loan {
    /// The versions before its first and last pops. Nothing has been deleted from the key since the first.
    first: u64,
    last: u64,
    returned: Returned,
}

impl Loans {
    pub fn lend(&mut self, key: &[u8], version: u64) {
        if self.0.len() >= MOST_KEYS {
            let mut ages = Vec::from_iter(self.0.values().map(|it| it.last));
            let median = *ages.select_nth_unstable(MOST_KEYS / 2).1;
            self.0.retain(|_, it| it.last > median);
        }
        let new = Loan { first: version, last: version, returned: Returned::default() };
        self.0.entry(order_of_name(key)).or_insert(new).last = version;
    }

    /// `None` unless the pop after this version may be put back.
    pub fn returned(&mut self, key: &[u8], version: u64) -> Option<&mut Returned> {
        self.0
            .get_mut(&order_of_name(key))
            .filter(|it| it.first <= version)
            .map(|it| &mut it.returned)
    }

    pub fn end(&mut self, key: &[u8]) {
        if !self.0.is_empty() {
            self.0.remove(&order_of_name(key));
        }
    }

    /// Call it after a command, whether or not that made an edit. A write ends its keys' loans unless it is known to be harmless.
    pub fn note_command(&mut self, keys: &Keyspace, command: &Command, words: &Words) {
        if self.0.is_empty() || !command.writes {
            return;
        }
        let is_harmless = match command.name {
            "lpush" | "rpush" | "lpushx" | "rpushx" | "linsert" | "lpop" | "rpop" | "lmpop"
            | "lmove" | "rpoplpush" | "zadd" | "zincrby" | "zpopmin" | "zpopmax" | "zmpop"
            | "xadd" | "xack" | "xclaim" | "xautoclaim" | "xdel" | "xtrim" => true,
            // Each of a script's commands comes here too.
            "eval" | "evalsha" => true,
            "expire" | "pexpire" | "expireat" | "pexpireat" | "persist" => {
                keys.get(words[1]).is_some()
            }
            _ => command.blocking.is_some(),
        };
        if !is_harmless {
            command.keys(words).for_each(|key| self.end(key));
        }
    }

    pub fn note_edit(&mut self, edit: Edit) {
        let (key, ends) = match edit {
            _ if self.0.is_empty() => return,
            Edit::Expire { key } => return self.end(key),
            Edit::PutScore { key, member, .. } => return self.end(&name_of_member(key, member)),
            Edit::Insert { key, rank, .. } | Edit::RemoveRange { key, rank, .. } => {
                (key, if rank == 0 { 0..1 } else { 1..2 })
            }
            Edit::Delete { key } => (key, 0..2),
            _ => return,
        };
        if let Some(loan) = self.0.get_mut(&order_of_name(key)) {
            loan.returned[ends].fill(Vec::new());
        }
    }
}
