//! What moves between groups.

use std::fmt;
use std::ops::Range;

use minicbor::{Decode, Encode};

use crate::slot::{SLOTS, hash_tag, slot};

/// A prefix and a range of slots, less any longer prefixes.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Piece {
    /// The group that first had its keys.
    #[n(0)]
    pub origin: String,
    /// Each of its keys starts with this.
    #[n(1)]
    pub prefix: String,
    /// None starts with any of these.
    #[n(2)]
    pub except: Vec<String>,
    /// The slot of each is in this range.
    #[n(3)]
    pub slots: Range<u16>,
}

/// A key, whose slot is worked out once at most, however many pieces are asked about it.
pub struct SlottedKey<'a> {
    key: &'a [u8],
    slot: Option<u16>,
}

impl<'a> SlottedKey<'a> {
    /// It costs nothing yet.
    pub fn new(key: &'a [u8]) -> SlottedKey<'a> {
        SlottedKey { key, slot: None }
    }

    /// Whether the piece has it.
    pub fn is_in(&mut self, piece: &Piece) -> bool {
        (piece.has_every_slot() || piece.slots.contains(&self.slot())) && piece.covers(self.key)
    }

    pub(crate) fn slot(&mut self) -> u16 {
        *self.slot.get_or_insert_with(|| slot(self.key))
    }
}

/// As an operator is shown it: `"seat:" in slots 0-4095`.
impl fmt::Display for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.prefix.as_str() {
            "" => f.write_str("keys")?,
            prefix => write!(f, "{prefix:?}")?,
        }
        match self.slots.len() {
            _ if self.has_every_slot() => f.write_str(" in every slot")?,
            1 => write!(f, " in slot {}", self.slots.start)?,
            _ => write!(f, " in slots {}-{}", self.slots.start, self.slots.end.saturating_sub(1))?,
        }
        match &self.except[..] {
            [] => Ok(()),
            [only] => write!(f, " except {only:?}"),
            [first, more @ ..] => write!(f, " except {first:?} and {} more", more.len()),
        }
    }
}

impl Piece {
    /// Whether this key is in it.
    pub fn contains(&self, key: &[u8]) -> bool {
        SlottedKey::new(key).is_in(self)
    }

    /// Whether every key that begins so is in it.
    pub fn contains_all(&self, prefix: &[u8]) -> bool {
        self.contains(prefix)
            && (self.has_every_slot() || hash_tag(prefix).is_some())
            && !self.except.iter().any(|it| it.as_bytes().starts_with(prefix))
    }

    /// Whether some key may be in both.
    pub fn overlaps(&self, other: &Piece) -> bool {
        self.slots.start < other.slots.end
            && other.slots.start < self.slots.end
            && (self.covers(other.prefix.as_bytes()) || other.covers(self.prefix.as_bytes()))
    }

    /// Whether the other is this one, or can be cut from it.
    pub fn includes(&self, other: &Piece) -> bool {
        self.origin == other.origin
            && self.slots.start <= other.slots.start
            && other.slots.end <= self.slots.end
    }

    /// The same keys, but only in these slots.
    #[must_use]
    pub fn in_slots(&self, slots: Range<u16>) -> Piece {
        Piece { slots, ..self.clone() }
    }

    /// What is left of it without these, in the order of slots. Only those of its own origin count.
    pub fn without<'a>(&self, others: impl IntoIterator<Item = &'a Piece>) -> Vec<Piece> {
        let alike = others.into_iter().filter(|it| it.origin == self.origin);
        let mut taken = Vec::from_iter(alike.map(|it| (it.slots.start, it.slots.end)));
        taken.sort_unstable();
        let (mut left, mut from) = (Vec::new(), self.slots.start);
        for (start, end) in taken.into_iter().chain([(self.slots.end, self.slots.end)]) {
            let gap = from..start.min(self.slots.end);
            left.extend((!gap.is_empty()).then(|| self.in_slots(gap)));
            from = from.max(end);
        }
        left
    }

    /// `SCAN` visits a fleet's pieces in this order. It does not change when one moves, and a cut only inserts one.
    /// While each group has just its first piece, it is the order of their names, which release 0.3.0's cursors count.
    pub fn order(&self) -> (&str, u16) {
        (&self.origin, self.slots.start)
    }

    /// As an [`Edit`](crate::Edit) names it.
    pub fn encode(&self) -> Vec<u8> {
        minicbor::to_vec(self).expect("writing to a Vec cannot fail")
    }

    /// `None` if it is damaged, or has no slots.
    pub fn decode(encoded: &[u8]) -> Option<Piece> {
        let piece: Piece = minicbor::decode(encoded).ok()?;
        (!piece.slots.is_empty() && piece.slots.end <= SLOTS).then_some(piece)
    }

    /// Whether the key is in it, but perhaps for its slot.
    fn covers(&self, key: &[u8]) -> bool {
        // Comparing no bytes can take `memcmp` longer than comparing many.
        let has = |prefix: &String| prefix.is_empty() || key.starts_with(prefix.as_bytes());
        has(&self.prefix) && !self.except.iter().any(has)
    }

    fn has_every_slot(&self) -> bool {
        self.slots == (0..SLOTS)
    }
}
