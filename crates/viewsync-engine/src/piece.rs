//! What moves between groups.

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
        (piece.has_every_slot()
            || piece.slots.contains(self.slot.get_or_insert_with(|| slot(self.key))))
            && piece.covers(self.key)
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
