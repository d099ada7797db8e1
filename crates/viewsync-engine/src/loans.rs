//! The keys whose pops may still be [put back](crate::Engine::put_back).
//!
//! To put back must not undo a delete. But a `DEL` of a list that the pop emptied makes no edit, and nor does a `ZREM` of
//! the popped member. So a pop leaves a *loan*, which a delete ends, and a pop with no loan stays popped. To forget a loan
//! is always safe.
//!
//! A loan has the deadline that its key has, or had when it was last emptied, and ends when that passes. So to put back
//! never changes a deadline that clients have seen. Elements have none of their own.
//!
//! Loans are replicated beside the edits, where release 0.4.0 skips them. An owner's first changes are its whole table,
//! so no member keeps a loan that its owner does not know of, and would therefore not end.

mod table;

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::table::Table;
pub use self::table::{Loan, MAX_LOAN_BYTES, Moment};
use crate::Context;
use crate::commands::{Command, Words};
use crate::data::Keyspace;
use crate::format::FormatError;
use crate::format::edit::{Edit, PieceChange};
use crate::piece::Piece;

/// What a loan is filed under. Those that share a name only end each other.
pub type LoanName = u64;

pub fn name_of_key(key: &[u8]) -> LoanName {
    xxh3_64(key)
}

/// A popped member of a sorted set has a loan of its own, until it is added again. It could then be popped again, and
/// would be sold twice if it came back too.
pub fn name_of_member(key: &[u8], member: &[u8]) -> LoanName {
    xxh3_64_with_seed(member, name_of_key(key))
}

#[derive(Default, Encode, Decode)]
#[cbor(map)]
struct Changes {
    /// Every other loan has ended.
    #[n(0)]
    is_whole: bool,
    /// `None` for one that has ended.
    #[n(1)]
    loans: Vec<(LoanName, Option<Loan>)>,
}

impl Changes {
    fn whole<'a>(loans: impl Iterator<Item = (LoanName, &'a Loan)>) -> Changes {
        Changes { is_whole: true, loans: loans.map(|it| (it.0, Some(it.1.clone()))).collect() }
    }

    fn encode(&self) -> Vec<u8> {
        minicbor::to_vec(self).expect("writing to a Vec cannot fail")
    }
}

#[derive(Default)]
pub struct Loans {
    /// As the decisions that have been applied left them.
    settled: Table,
    own: Option<Own>,
    /// Those that the present request has given.
    deadlines: Vec<(LoanName, Option<u64>)>,
}

/// An owner's loans, with changes that are not settled.
#[derive(Default)]
struct Own {
    table: Table,
    /// The names of those that have changed since the last decision.
    changed: BTreeSet<LoanName>,
    /// The members have been sent its whole table.
    is_shared: bool,
    has_unsealed: bool,
}

impl Own {
    fn note_change(&mut self, name: LoanName) {
        self.changed.insert(name);
        self.has_unsealed = true;
    }
}

impl Loans {
    /// Begins an owner's work, with the loans that are settled or with none.
    pub fn take_over(&mut self, keeps: bool) {
        let table = if keeps { self.settled.clone() } else { Table::default() };
        self.own = Some(Own { has_unsealed: !self.settled.is_empty(), table, ..Own::default() });
    }

    pub fn is_taken_over(&self) -> bool {
        self.own.is_some()
    }

    pub fn discard(&mut self) {
        self.own = None;
    }

    /// An owner that has not taken them over has none.
    fn own(&mut self) -> &mut Own {
        let has_unsealed = !self.settled.is_empty();
        self.own.get_or_insert_with(|| Own { has_unsealed, ..Own::default() })
    }

    fn table(&self) -> &Table {
        self.own.as_ref().map_or(&self.settled, |it| &it.table)
    }

    pub fn are_any(&self) -> bool {
        !self.table().is_empty()
    }

    pub fn has_unsealed(&self) -> bool {
        self.own.as_ref().is_some_and(|it| it.has_unsealed)
    }

    pub fn seal(&mut self) -> Option<Vec<u8>> {
        let own = self.own.as_mut().filter(|it| it.has_unsealed)?;
        let names = std::mem::take(&mut own.changed);
        let changes = if own.is_shared && names.len() <= own.table.len() {
            let loans = names.into_iter().map(|name| (name, own.table.get(name).cloned()));
            Changes { is_whole: false, loans: loans.collect() }
        } else {
            Changes::whole(own.table.iter())
        };
        (own.is_shared, own.has_unsealed) = (true, false);
        Some(changes.encode())
    }

    pub fn apply(&mut self, changes: &[u8]) -> Result<(), FormatError> {
        let Changes { is_whole, loans } = minicbor::decode(changes)?;
        if is_whole {
            self.settled = Table::default();
        }
        // What has ended makes room for the rest.
        loans.iter().for_each(|(name, _)| _ = self.settled.remove(*name));
        for (name, loan) in loans {
            loan.map(|it| self.settled.insert(name, it));
        }
        Ok(())
    }

    pub fn snapshot(&self) -> Option<Vec<u8>> {
        (!self.settled.is_empty()).then(|| Changes::whole(self.settled.iter()).encode())
    }

    pub fn of_piece(&self, piece: &Piece) -> Option<Vec<u8>> {
        let loans = self.own.as_ref()?.table.iter().filter(|it| piece.contains(&it.1.key));
        Some(Changes::whole(loans)).filter(|it| !it.loans.is_empty()).map(|it| it.encode())
    }

    /// Takes what another group has given with a piece. What cannot be read is forgotten.
    pub fn adopt(&mut self, given: &[u8]) {
        self.make_room();
        for (name, loan) in minicbor::decode::<Changes>(given).unwrap_or_default().loans {
            loan.map(|it| self.put(name, it));
        }
    }

    /// Call it before a pop's loans are made, so that they do not push each other out.
    pub fn make_room(&mut self) {
        self.own().table.surplus().into_iter().for_each(|name| self.end(name));
    }

    /// For a key that has this deadline.
    pub fn lend_key(
        &mut self,
        key: &[u8],
        pop: Moment,
        deadline_ms: Option<u64>,
        context: &Context,
    ) {
        self.end_if_lapsed(key, context);
        self.lend(name_of_key(key), key, pop, deadline_ms);
    }

    /// Returns whether there was room.
    pub fn lend_member(&mut self, key: &[u8], member: &[u8], pop: Moment) -> bool {
        self.lend(name_of_member(key, member), key, pop, None)
    }

    fn lend(&mut self, name: LoanName, key: &[u8], pop: Moment, deadline_ms: Option<u64>) -> bool {
        let table = &self.own().table;
        let loan = match table.get(name) {
            // So a busy queue's pops add nothing to its decisions.
            Some(it) if it.covers(pop) && it.deadline_ms == deadline_ms && table.is_recent(it) => {
                return true;
            }
            Some(loan) => loan.clone(),
            None => Loan::new(key),
        };
        self.put(name, loan.extended_to(pop, deadline_ms))
    }

    /// Gives it otherwise.
    fn end_if_lapsed(&mut self, key: &[u8], context: &Context) -> Option<&Loan> {
        let name = name_of_key(key);
        if self.own().table.get(name)?.has_lapsed(context.expired_before_ms) {
            self.end(name);
        }
        self.own().table.get(name)
    }

    /// `None` unless this pop may be put back.
    pub fn covering(&self, name: LoanName, pop: Moment) -> Option<&Loan> {
        self.own.as_ref()?.table.get(name).filter(|it| it.covers(pop))
    }

    pub fn put(&mut self, name: LoanName, loan: Loan) -> bool {
        let own = self.own();
        own.note_change(name);
        own.table.insert_newest(name, loan)
    }

    fn end(&mut self, name: LoanName) {
        if self.own().table.remove(name).is_some() {
            self.own().note_change(name);
        }
    }

    pub fn end_where(&mut self, mut has_ended: impl FnMut(&[u8]) -> bool) {
        let ended = self.own().table.iter().filter(|it| has_ended(&it.1.key));
        Vec::from_iter(ended.map(|it| it.0)).into_iter().for_each(|name| self.end(name));
    }

    /// Whether this command ends a loan, whether or not it has made an edit. Any write does, unless it is known to be harmless.
    pub fn are_ended_by(&self, keys: &Keyspace, command: &Command, words: &Words) -> bool {
        if !command.writes || self.table().is_empty() {
            return false;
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
        !is_harmless && command.keys(words).any(|key| self.table().get(name_of_key(key)).is_some())
    }

    /// A request that is undone may end loans, but gives them no deadline.
    pub fn end_request(&mut self, stands: bool) {
        for (name, deadline_ms) in
            std::mem::take(&mut self.deadlines).into_iter().filter(|_| stands)
        {
            let loan = self.own().table.get(name).filter(|it| it.deadline_ms != deadline_ms);
            if let Some(mut loan) = loan.cloned() {
                loan.deadline_ms = deadline_ms;
                self.put(name, loan);
            }
        }
    }

    fn note_deadline(&mut self, key: &[u8], deadline_ms: Option<u64>, context: &Context) {
        let has_loan = self.end_if_lapsed(key, context).is_some();
        self.deadlines.extend(has_loan.then(|| (name_of_key(key), deadline_ms)));
    }

    pub fn end_for_key(&mut self, key: &[u8]) {
        self.end(name_of_key(key));
    }

    /// Call it before the edit is applied to `keys`.
    pub fn note_edit(&mut self, edit: Edit, keys: &Keyspace, context: &Context) {
        if self.table().is_empty() {
            return;
        }
        // A key that is made afresh has no deadline.
        if let Edit::Insert { key, .. } | Edit::PutScore { key, .. } = edit
            && keys.get(key).is_none()
        {
            self.note_deadline(key, None, context);
        }
        let (key, ends) = match edit {
            Edit::Expire { key } => return self.end_for_key(key),
            Edit::Deadline { key, deadline_ms } => {
                return self.note_deadline(key, deadline_ms, context);
            }
            Edit::PutScore { key, member, .. } => return self.end(name_of_member(key, member)),
            // Anything may have been deleted from a piece while it was away.
            Edit::Piece { change: PieceChange::Show | PieceChange::Erase, piece } => {
                let piece = Piece::decode(piece);
                return self.end_where(|key| piece.as_ref().is_none_or(|it| it.contains(key)));
            }
            Edit::Insert { key, rank, .. } | Edit::RemoveRange { key, rank, .. } => {
                (key, if rank == 0 { 0..1 } else { 1..2 })
            }
            Edit::Delete { key } => (key, 0..2),
            _ => return,
        };
        let name = name_of_key(key);
        if let Some(loan) = self.own().table.get(name).and_then(|it| it.without_returns(ends)) {
            self.put(name, loan);
        }
    }
}
