//! The part of the interface that replicates [loans](crate::loans). Their changes go beside a decision's edits.

use super::Engine;
use crate::{FormatError, Piece};

impl Engine {
    /// Call it before an owner's first request, and again after each [discard](Engine::discard). It may keep the
    /// loans only if every owner since they were last [sealed](Engine::seal_loans) would have ended them.
    pub fn take_loans_over(&mut self, keeps: bool) {
        self.call.loans.take_over(keeps);
    }

    /// Whether that has been done.
    pub fn has_taken_loans_over(&self) -> bool {
        self.call.loans.is_taken_over()
    }

    /// If so, only a member that keeps them may answer a write, even one that makes no edit.
    pub fn has_loans(&self) -> bool {
        self.call.loans.are_any()
    }

    /// Whether the next round must be a decision, even if it has no edits.
    pub fn has_unsealed_loans(&self) -> bool {
        self.call.loans.has_unsealed()
    }

    /// What has become of them since the last call, if anything.
    pub fn seal_loans(&mut self) -> Option<Vec<u8>> {
        self.call.loans.seal()
    }

    /// Every member applies that with its decision, and so does the owner.
    ///
    /// # Errors
    ///
    /// If it is damaged. None of it is then applied.
    pub fn apply_loans(&mut self, changes: &[u8]) -> Result<(), FormatError> {
        self.call.loans.apply(changes)
    }

    /// Those that have been applied, for a copy to [apply](Engine::apply_loans) after its snapshot.
    pub fn loans_for_snapshot(&self) -> Option<Vec<u8>> {
        self.call.loans.snapshot()
    }

    /// At the owner, those that go with a piece that has been hidden.
    pub fn loans_of(&self, piece: &Piece) -> Option<Vec<u8>> {
        self.call.loans.of_piece(piece)
    }

    /// Takes those, once the piece is shown here.
    pub fn adopt_loans(&mut self, given: &[u8]) {
        self.call.loans.adopt(given);
    }
}
