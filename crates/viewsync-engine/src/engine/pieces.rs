//! The part of the interface that is about pieces. All of it counts unsettled edits.

use std::sync::Arc;

use super::Engine;
use crate::copy::PieceCopy;
use crate::data::{Holding, LAST_ORDER};
use crate::format::edit::Edit;
use crate::format::writer::Writer;
use crate::piece::Piece;

/// One step of a cut looks at so many keys, which takes under a millisecond.
const CUT_AT_ONCE: usize = 1024;

/// One piece that a group holds.
#[derive(Debug, Clone, PartialEq)]
pub struct HeldPiece {
    /// Which it is.
    pub piece: Arc<Piece>,
    /// Its keys count towards memory, but are not served, listed, counted, flushed or expired.
    pub is_hidden: bool,
    /// How many it has.
    pub keys: usize,
    /// What they count against the limit on memory.
    pub bytes: usize,
    /// While it is being cut: the first slot of the later half, and how many thousandths are done.
    pub cut: Option<(u16, u16)>,
}

impl Engine {
    /// What [`Edit::Note`](crate::Edit::Note) last said. Until there is one, the group has no pieces, and which keys
    /// are its own is for the [`Host`](crate::Host) to say.
    pub fn note(&self) -> Option<&[u8]> {
        self.call.keys.note()
    }

    /// All that are held, in [order](Piece::order).
    pub fn pieces(&self) -> impl Iterator<Item = HeldPiece> {
        self.call.keys.holdings.all().chunk_by(|one, _| one.cut.is_some()).filter_map(|trees| {
            let Holding { piece, is_hidden, cut, .. } = &trees[0];
            Some(HeldPiece {
                piece: piece.clone()?,
                is_hidden: *is_hidden,
                keys: trees.iter().map(|it| it.contents.entries().len()).sum(),
                bytes: trees.iter().map(|it| it.contents.bytes()).sum(),
                cut: cut.map(|it| (it.at, (it.below * 1000 / LAST_ORDER) as u16)),
            })
        })
    }

    /// Those that a [served snapshot](Engine::served_snapshot) would have now, if the group has pieces.
    pub fn settled_pieces(&self) -> Option<Vec<Piece>> {
        let keys = self.settled_keys();
        let served = keys.holdings.all().iter().filter(|it| !it.is_hidden && it.cut.is_none());
        keys.note().map(|_| served.filter_map(|it| it.piece.as_deref().cloned()).collect())
    }

    /// Whether some piece is being cut.
    pub fn is_cutting(&self) -> bool {
        self.call.keys.holdings.all().iter().any(|it| it.cut.is_some())
    }

    /// Takes the next step of the cut that is under way, if there is one. [`Edit::Cut`] begins one.
    pub fn cut_some(&mut self) {
        let holdings = self.call.keys.holdings.all();
        let next = holdings.iter().zip(holdings.iter().skip(1)).find_map(|(new, old)| {
            let (cut, entries) = (new.cut?, old.contents.entries());
            let end = entries.len().min(entries.rank(cut.below, |_| false) + CUT_AT_ONCE);
            let below = entries.range(end..entries.len()).next().map_or(LAST_ORDER, |it| it.0 + 1);
            Some((new.piece.as_ref()?.encode(), cut.at, below))
        });
        if let Some((piece, at, below)) = next {
            let step = [Edit::Cut { piece: &piece, at, below }];
            self.make_edits(usize::MAX, step)
                .expect("a cut that has begun fits, and takes no room");
        }
    }

    /// The piece that has this key, if it is served. Run no request for any other key.
    pub fn served_piece(&self, key: &[u8]) -> Option<&Arc<Piece>> {
        self.call.keys.holdings.of_key(key).filter(|it| !it.is_hidden)?.piece.as_ref()
    }

    /// Begins a copy of this piece, if it is held, in place of any other. It takes no time for each key.
    pub fn begin_copy(&mut self, piece: &Piece) {
        self.end_copy();
        let keys = &self.call.keys;
        let trees = keys.holdings.of_piece(piece);
        self.call.copy = trees.first().and_then(|first| {
            let writer = Writer::new(trees.iter().map(|it| it.contents.entries()), keys);
            Some(PieceCopy::new(first.piece.clone()?, writer))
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
