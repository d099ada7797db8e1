//! A group's keys, with a tree for each piece. So to hide, show or erase a piece takes no time, whatever its size.
//!
//! To *cut* a piece in two takes time for each key, so it is done in steps. Meanwhile the piece has a second tree.

use std::ops::Range;
use std::sync::Arc;

use smallvec::{SmallVec, smallvec};

use super::contents::{Contents, Place};
use super::{CURSOR_BITS, Entry, PREFETCH_BATCH, Pages, SweepCursor, order_of_name};
use crate::format::edit::PieceChange;
use crate::piece::{Piece, SlottedKey};
use crate::slot::slot;

/// Above the order of every key.
pub const LAST_ORDER: u64 = 1 << CURSOR_BITS;

/// The keys of one piece.
#[derive(Clone, Default)]
pub struct Holding {
    /// `None` while the group's keys have never been named as a piece. It then has no other.
    pub piece: Option<Arc<Piece>>,
    pub contents: Contents,
    /// They count towards memory, but are not served, listed, counted, flushed or expired.
    pub is_hidden: bool,
    /// Set in the second tree of a piece that is being cut, which comes just before the first.
    pub cut: Option<Cut>,
}

/// How far a cut has come.
#[derive(Clone, Copy)]
pub struct Cut {
    /// The first slot of the later half.
    pub at: u16,
    /// The second tree has the keys of the narrower half whose order is below this.
    pub below: u64,
}

impl Cut {
    /// The narrower, and then the wider.
    fn halves(self, piece: &Piece) -> [Range<u16>; 2] {
        let mut halves = [piece.slots.start..self.at, self.at..piece.slots.end];
        halves.sort_by_key(Range::len);
        halves
    }
}

/// How to take back one step of a cut. To keep the trees as they were would make the step copy a path for each key.
#[derive(Clone)]
pub struct CutStep {
    /// The index of the second tree.
    holding: usize,
    before: Cut,
    /// Where each key was in the first tree, as it was taken out.
    places: Vec<Place>,
}

/// In [the order of their pieces](Piece::order), which do not overlap.
#[derive(Clone)]
pub struct Holdings(SmallVec<[Holding; 1]>);

/// A [`Place`] in the holding with this index.
#[derive(Clone, Copy)]
pub struct Spot {
    pub holding: usize,
    pub place: Place,
}

impl Default for Holdings {
    fn default() -> Holdings {
        Holdings(smallvec![Holding::default()])
    }
}

impl Holdings {
    pub fn all(&self) -> &[Holding] {
        &self.0
    }

    pub fn served(&self) -> impl Iterator<Item = &Contents> {
        self.served_in(None)
    }

    /// Those of the pieces that this one includes, or else of all.
    pub fn served_in(&self, whole: Option<&Piece>) -> impl Iterator<Item = &Contents> {
        let is_in =
            move |it: &Holding| whole.zip(it.piece.as_ref()).is_none_or(|it| it.0.includes(it.1));
        self.0.iter().filter(move |it| !it.is_hidden && is_in(it)).map(|it| &it.contents)
    }

    /// Whether they are still the one that a group begins with.
    pub fn are_unnamed(&self) -> bool {
        matches!(self.0[..], [Holding { piece: None, .. }])
    }

    /// Its one tree, or two while it is being cut.
    pub fn of_piece(&self, piece: &Piece) -> &[Holding] {
        &self.0[self.indices_of(piece)]
    }

    fn indices_of(&self, piece: &Piece) -> Range<usize> {
        let first = self.0.iter().position(|it| it.piece.as_deref() == Some(piece));
        first.map_or(0..0, |it| it..it + 1 + usize::from(self.0[it].cut.is_some()))
    }

    pub fn of_key(&self, key: &[u8]) -> Option<&Holding> {
        Some(&self.0[self.search(key)?])
    }

    fn search(&self, key: &[u8]) -> Option<usize> {
        let mut slotted = SlottedKey::new(key);
        self.0.iter().position(|it| {
            let Some(piece) = &it.piece else { return true };
            slotted.is_in(piece)
                && it.cut.is_none_or(|cut| {
                    cut.halves(piece)[0].contains(&slotted.slot()) && order_of_name(key) < cut.below
                })
        })
    }

    /// Whether a key is the group's has been checked before it comes here.
    fn index_of(&self, key: &[u8]) -> Option<usize> {
        if self.0.len() == 1 { Some(0) } else { self.search(key) }
    }

    pub fn find(&self, key: &[u8]) -> Option<(Spot, Option<&Entry>)> {
        let holding = self.index_of(key)?;
        let (place, entry) = self.0[holding].contents.find(key);
        Some((Spot { holding, place }, entry))
    }

    pub fn at(&mut self, spot: Spot) -> &mut Contents {
        &mut self.0[spot.holding].contents
    }

    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        if let [only] = &self.0[..] {
            return only.contents.prefetch(keys.map(order_of_name));
        }
        let placed = keys.filter_map(|key| Some((self.search(key)?, order_of_name(key))));
        let mut placed = SmallVec::<[_; PREFETCH_BATCH]>::from_iter(placed);
        placed.sort_unstable();
        for alike in placed.chunk_by(|one, next| one.0 == next.0) {
            self.0[alike[0].0].contents.prefetch(alike.iter().map(|it| it.1));
        }
    }

    /// Returns whether the sweep is over.
    pub fn sweep(&mut self, cursor: &mut SweepCursor, pages: &mut dyn Pages) -> bool {
        if self.0.get_mut(cursor.holding).is_some_and(|it| it.contents.sweep(cursor, pages)) {
            *cursor = SweepCursor { holding: cursor.holding + 1, ..SweepCursor::default() };
        }
        cursor.holding >= self.0.len()
    }

    /// Empties those that are hidden, or else the others.
    pub fn flush(&mut self, hidden: bool) {
        let flushed = self.0.iter_mut().filter(|it| it.is_hidden == hidden);
        flushed.for_each(|it| it.contents = Contents::default());
    }

    /// Leaves a group that has never had a key with no piece. Gives `None` if it has keys of no piece.
    pub fn drop_unnamed(&mut self) -> Option<()> {
        if self.are_unnamed() {
            (self.0[0].contents.entries().len() == 0).then(|| self.0.clear())?;
        }
        Some(())
    }

    /// Gives `None` if it does not fit what is held.
    pub fn change(&mut self, change: PieceChange, piece: Piece) -> Option<()> {
        let indices = Some(self.indices_of(&piece)).filter(|it| !it.is_empty());
        match change {
            PieceChange::Name => {
                self.are_unnamed().then(|| self.0[0].piece = Some(Arc::new(piece)))?;
            }
            PieceChange::Add => {
                self.drop_unnamed()?;
                let mut others = self.0.iter().filter_map(|it| it.piece.as_deref());
                let before = others.clone().filter(|it| it.order() < piece.order()).count();
                (!others.any(|it| it.overlaps(&piece) || it.order() == piece.order()))
                    .then_some(())?;
                let piece = Some(Arc::new(piece));
                self.0.insert(before, Holding { piece, is_hidden: true, ..Holding::default() });
            }
            PieceChange::Show => self.0[indices?].iter_mut().for_each(|it| it.is_hidden = false),
            PieceChange::Hide => self.0[indices?].iter_mut().for_each(|it| it.is_hidden = true),
            PieceChange::Erase => drop(self.0.drain(indices?)),
            PieceChange::Flush => {
                self.0[indices?].iter_mut().for_each(|it| it.contents = Contents::default())
            }
        }
        Some(())
    }

    /// Gives the piece an empty second tree. Gives `None` if it does not fit what is held.
    pub fn begin_cut(&mut self, piece: &Piece, at: u16) -> Option<()> {
        let (cut, indices) = (Cut { at, below: 0 }, self.indices_of(piece));
        (!cut.halves(piece)[0].is_empty() && indices.len() == 1).then_some(())?;
        let (cut, contents) = (Some(cut), Contents::default());
        self.0.insert(indices.start, Holding { cut, contents, ..self.0[indices.start].clone() });
        Some(())
    }

    /// Takes a cut this far. Gives `None`, and changes nothing, if it does not fit what is held.
    pub fn advance_cut(&mut self, piece: &Piece, cut: Cut) -> Option<CutStep> {
        let ([narrow, _], indices) = (cut.halves(piece), self.indices_of(piece));
        let [new, old] = &mut self.0[indices.clone()] else { return None };
        let before = new.cut.filter(|it| it.at == cut.at && it.below <= cut.below)?;
        new.cut = Some(cut);
        let is_moved = |it: &Entry| narrow.contains(&slot(it.key()));
        let places = old.contents.move_to(&mut new.contents, before.below..cut.below, is_moved);
        Some(CutStep { holding: indices.start, before, places })
    }

    pub fn undo_cut_step(&mut self, CutStep { holding, before, places }: CutStep) {
        let [new, old, ..] = &mut self.0[holding..] else { unreachable!("a cut has two trees") };
        new.cut = Some(before);
        old.contents.take_back(&mut new.contents, places);
    }

    /// The piece becomes two. Its cut must have come to the [`LAST_ORDER`].
    pub fn end_cut(&mut self, piece: &Piece) -> Option<()> {
        let indices = self.indices_of(piece);
        let [new, old] = &mut self.0[indices] else { return None };
        let [narrow, wide] = new.cut.take()?.halves(piece);
        let is_reversed = wide.start < narrow.start;
        new.piece = Some(piece.in_slots(narrow).into());
        old.piece = Some(piece.in_slots(wide).into());
        if is_reversed {
            std::mem::swap(new, old);
        }
        Some(())
    }
}
