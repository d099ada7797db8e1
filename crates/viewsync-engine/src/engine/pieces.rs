//! The part of the interface that is about pieces. All of it counts unsettled edits.

use std::sync::Arc;

use super::Engine;
use crate::copy::PieceCopy;
use crate::format::writer::Writer;
use crate::piece::Piece;

/// One piece that a group holds.
#[derive(Debug, Clone, PartialEq)]
pub struct HeldPiece {
    /// Which it is.
    pub piece: Arc<Piece>,
    /// Its keys count towards memory, but are not served, listed, counted, flushed or expired.
    pub is_hidden: bool,
    /// How many it has.
    pub keys: usize,
}

impl Engine {
    /// What [`Edit::Note`](crate::Edit::Note) last said. Until there is one, the group has no pieces, and which keys
    /// are its own is for the [`Host`](crate::Host) to say.
    pub fn note(&self) -> Option<&[u8]> {
        self.call.keys.note()
    }

    /// All that are held, in [order](Piece::order).
    pub fn pieces(&self) -> impl Iterator<Item = HeldPiece> {
        self.call.keys.holdings.all().iter().filter_map(|it| {
            let (piece, keys) = (it.piece.clone()?, it.contents.entries().len());
            Some(HeldPiece { piece, is_hidden: it.is_hidden, keys })
        })
    }

    /// How many those are.
    pub fn piece_count(&self) -> usize {
        self.call.keys.holdings.all().iter().filter(|it| it.piece.is_some()).count()
    }

    /// The piece that has this key, if it is served. Run no request for any other key.
    pub fn served_piece(&self, key: &[u8]) -> Option<&Arc<Piece>> {
        self.call.keys.holdings.of_key(key).filter(|it| !it.is_hidden)?.piece.as_ref()
    }

    /// Begins a copy of this piece, if it is held, in place of any other. It takes no time for each key.
    pub fn begin_copy(&mut self, piece: &Piece) {
        self.end_copy();
        let keys = &self.call.keys;
        self.call.copy = keys.holdings.of_piece(piece).and_then(|it| {
            let writer = Writer::new([it.contents.entries()].into_iter(), keys);
            Some(PieceCopy::new(it.piece.clone()?, writer))
        });
    }

    /// The copy that is under way.
    pub fn copy(&mut self) -> Option<&mut PieceCopy> {
        self.call.copy.as_mut()
    }

    /// Ends it, if there is one.
    pub fn end_copy(&mut self) {
        self.garbage.extend(self.call.copy.take().map(|it| Box::new(it) as _));
    }
}
