//! What one loan says, and a table of them whose size has a limit.

use std::collections::BTreeMap;
use std::ops::Range;

use minicbor::{Decode, Encode};

use super::LoanName;

/// Beyond this, the half that were popped from longest ago are forgotten before the next pop.
const USUAL_BYTES: usize = 2 << 20;
/// A table takes no more, and [its changes](crate::Engine::seal_loans) are no larger.
pub const MAX_LOAN_BYTES: usize = 2 * USUAL_BYTES;
/// At least what a loan's own numbers, and each item of its lists, take when they are encoded.
const LOAN_BYTES: usize = 64;
const ITEM_BYTES: usize = 32;
/// A pop counts until its key has been popped from in so many later terms.
const MOST_TERMS: usize = 32;
/// A loan that is in use is renewed after so many others have changed.
const RENEW_AFTER: u64 = 1024;

/// When a pop was made. Versions are comparable only within a [term](crate::Context::term).
#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
pub struct Moment {
    #[n(0)]
    pub term: u64,
    #[n(1)]
    pub version: u64,
}

#[derive(Clone, Default, Encode, Decode)]
#[cbor(map)]
pub struct Loan {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub(super) key: Vec<u8>,
    /// The first pop of each term, oldest first. Nothing has been deleted from the key since.
    #[n(1)]
    firsts: Vec<Moment>,
    /// For each end of a list, front first: what has been put back there since any other change at that end. Each run of
    /// elements has its pop, and a length.
    #[n(2)]
    returned: [Vec<(Moment, u32)>; 2],
    /// Higher for one that has changed later.
    #[n(3)]
    serial: u64,
    /// The deadline that the key has, or had when it was last emptied.
    #[n(4)]
    pub deadline_ms: Option<u64>,
}

impl Loan {
    pub(super) fn new(key: &[u8]) -> Loan {
        Loan { key: key.into(), ..Loan::default() }
    }

    pub(super) fn covers(&self, pop: Moment) -> bool {
        self.firsts.iter().rev().any(|it| it.term == pop.term && it.version <= pop.version)
    }

    /// Whether the key's time would be up. No later deadline can then save what has been popped.
    pub fn has_lapsed(&self, expired_before_ms: u64) -> bool {
        self.deadline_ms.is_some_and(|it| it < expired_before_ms)
    }

    pub(super) fn extended_to(mut self, pop: Moment, deadline_ms: Option<u64>) -> Loan {
        self.deadline_ms = deadline_ms;
        if !self.covers(pop) {
            self.firsts.push(pop);
            self.firsts.drain(..self.firsts.len().saturating_sub(MOST_TERMS));
        }
        self
    }

    /// How many elements that were popped earlier from this end are back already.
    pub fn depth(&self, end: usize, pop: Moment) -> usize {
        let order =
            |pop: Moment| (self.firsts.iter().position(|it| it.term == pop.term), pop.version);
        let earlier = self.returned[end].iter().filter(|it| order(it.0) < order(pop));
        earlier.map(|it| it.1 as usize).sum()
    }

    pub fn note_return(&mut self, end: usize, pop: Moment, elements: usize) {
        self.returned[end].push((pop, elements as u32));
    }

    /// `None` if it has none at those ends.
    pub(super) fn without_returns(&self, ends: Range<usize>) -> Option<Loan> {
        let mut loan =
            self.returned[ends.clone()].iter().any(|it| !it.is_empty()).then(|| self.clone())?;
        loan.returned[ends].fill(Vec::new());
        Some(loan)
    }

    fn bytes(&self) -> usize {
        let items = self.firsts.len() + self.returned.iter().map(Vec::len).sum::<usize>();
        LOAN_BYTES + self.key.len() + ITEM_BYTES * items
    }
}

#[derive(Clone, Default)]
pub struct Table {
    loans: BTreeMap<LoanName, Loan>,
    bytes: usize,
    /// The highest of any loan.
    serial: u64,
}

impl Table {
    pub fn len(&self) -> usize {
        self.loans.len()
    }

    pub fn is_empty(&self) -> bool {
        self.loans.is_empty()
    }

    pub fn get(&self, name: LoanName) -> Option<&Loan> {
        self.loans.get(&name)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LoanName, &Loan)> {
        self.loans.iter().map(|(name, loan)| (*name, loan))
    }

    pub fn is_recent(&self, loan: &Loan) -> bool {
        self.serial - loan.serial < RENEW_AFTER
    }

    pub fn remove(&mut self, name: LoanName) -> Option<Loan> {
        self.loans.remove(&name).inspect(|it| self.bytes -= it.bytes())
    }

    /// Returns whether there was room. If not, the name has no loan.
    pub fn insert(&mut self, name: LoanName, loan: Loan) -> bool {
        self.remove(name);
        let has_room = self.bytes + loan.bytes() <= MAX_LOAN_BYTES;
        if has_room {
            (self.bytes, self.serial) = (self.bytes + loan.bytes(), self.serial.max(loan.serial));
            self.loans.insert(name, loan);
        }
        has_room
    }

    pub fn insert_newest(&mut self, name: LoanName, loan: Loan) -> bool {
        self.insert(name, Loan { serial: self.serial.saturating_add(1), ..loan })
    }

    /// Those that are to be forgotten.
    pub fn surplus(&self) -> Vec<LoanName> {
        if self.bytes <= USUAL_BYTES {
            return Vec::new();
        }
        let mut by_age =
            Vec::from_iter(self.iter().map(|(name, it)| (it.serial, name, it.bytes())));
        by_age.sort_unstable();
        let mut left = self.bytes;
        let is_surplus = |it: &(u64, LoanName, usize)| {
            left -= it.2;
            left + it.2 > USUAL_BYTES / 2
        };
        by_age.into_iter().take_while(is_surplus).map(|it| it.1).collect()
    }
}
