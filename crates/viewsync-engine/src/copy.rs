//! A copy of one piece for another group: its keys as they were, and then every edit to them since.

use std::collections::VecDeque;
use std::sync::Arc;

use minicbor::Decoder;

use crate::format::edit::{Edit, PieceChange};
use crate::format::writer::Writer;
use crate::piece::Piece;

/// A part ends with the edit that takes it past this size. The other group applies one in about 2 ms.
const PART_BYTES: usize = 64 << 10;
/// That time goes by the number of keys, and each part costs a round. So a part of large keys may be larger.
const LARGE_PART_BYTES: usize = 192 << 10;
const LARGE_PART_EDITS: usize = 1200;

/// It includes edits that are not settled, so it ends when any are [taken back](crate::Engine::discard).
pub struct PieceCopy {
    piece: Arc<Piece>,
    /// Until it has all been given out.
    writer: Option<Writer>,
    /// The parts that follow that.
    backlog: VecDeque<Vec<u8>>,
    edited_bytes: usize,
}

impl PieceCopy {
    pub(crate) fn new(piece: Arc<Piece>, writer: Writer) -> PieceCopy {
        PieceCopy { piece, writer: Some(writer), backlog: VecDeque::new(), edited_bytes: 0 }
    }

    /// Takes the encoded edits of one request.
    pub(crate) fn follow(&mut self, edits: &[u8]) {
        let mut decoder = Decoder::new(edits);
        while decoder.position() < edits.len() {
            let start = decoder.position();
            let edit = decoder.decode().expect("this engine has just encoded it");
            let encoded = &edits[start..decoder.position()];
            match edit {
                Edit::Flush | Edit::LoadScript { .. } | Edit::FlushScripts => self.add(encoded),
                Edit::Piece { change: PieceChange::Flush, piece }
                    if *piece == self.piece.encode() =>
                {
                    self.add(&minicbor::to_vec(Edit::Flush).expect("writing to a Vec cannot fail"))
                }
                _ if edit.key().is_some_and(|key| self.piece.contains(key)) => self.add(encoded),
                _ => {}
            }
        }
    }

    fn add(&mut self, edit: &[u8]) {
        match self.backlog.back_mut().filter(|it| it.len() < PART_BYTES) {
            Some(part) => part.extend_from_slice(edit),
            None => self.backlog.push_back(edit.into()),
        }
        self.edited_bytes += edit.len();
    }

    /// The next edits, for an [`Edit::Hidden`] at the other group. There may be none.
    pub fn next_part(&mut self) -> Vec<u8> {
        let (mut part, mut edits) = (Vec::new(), 0);
        while let Some(writer) = &mut self.writer
            && part.len() < if edits < LARGE_PART_EDITS { LARGE_PART_BYTES } else { PART_BYTES }
        {
            edits += 1;
            if writer.advance(&mut part).is_none() {
                self.writer = None;
            }
        }
        if part.is_empty() { self.backlog.pop_front().unwrap_or_default() } else { part }
    }

    /// How many more parts there are so far, once the keys as they were have been given out.
    pub fn parts_left(&self) -> Option<usize> {
        self.writer.is_none().then_some(self.backlog.len())
    }

    /// The size of all edits to the piece since the copy began.
    pub fn edited_bytes(&self) -> usize {
        self.edited_bytes
    }
}
