//! Whether the keys of a request are this group's, in the state that is to answer it.
//!
//! Keys that are used together must be in one piece, and not just in one group, so that pieces can part again.

use std::sync::Arc;

use viewsync_engine::{CROSS_SLOT, Command, Piece, Route};

use crate::host::Confinement;
use crate::refusal;
use crate::request::{Request, Words};
use crate::state::State;

/// What a request touches.
pub struct Reach<'a> {
    state: &'a State,
    /// Until the group first takes part in a move, it has just its share.
    has_pieces: bool,
    piece: Option<&'a Arc<Piece>>,
    has_several_pieces: bool,
    has_foreign_key: bool,
    has_script: bool,
    has_scan: bool,
    /// Its piece is about to be given, or its writers are too far ahead of the copy.
    pub must_wait: bool,
}

impl<'a> Reach<'a> {
    pub fn new(state: &'a State) -> Reach<'a> {
        let (has_several_pieces, has_foreign_key, has_script, has_scan) = Default::default();
        Reach {
            state,
            has_pieces: state.engine.note().is_some(),
            piece: None,
            has_several_pieces,
            has_foreign_key,
            has_script,
            has_scan,
            must_wait: false,
        }
    }

    pub fn add_command(&mut self, command: &Command, words: &Words) {
        self.has_script |= command.name.starts_with("eval");
        self.has_scan |= command.name == "scan";
        command.keys(words).for_each(|key| self.add_key(key));
    }

    pub fn add_key(&mut self, key: &[u8]) {
        if !self.has_pieces {
            self.has_foreign_key |= !self.state.host.holds(key);
        } else if let Some(piece) = self.state.engine.served_piece(key) {
            self.has_several_pieces |= !Arc::ptr_eq(self.piece.get_or_insert(piece), piece);
            self.must_wait |= self.state.paused_piece.as_ref() == Some(piece);
        } else {
            self.has_foreign_key = true;
        }
    }

    /// Gives the error for the request, or else tells the host what its scripts and scans may touch.
    pub fn confine(&mut self, request: &Request, last: Option<&Command>) -> Result<(), String> {
        let state = self.state;
        // A router sends such a command to several groups too, so no program can rely on its being atomic.
        let may_be_split = matches!(request, Request::Command(_))
            && last.is_some_and(|it| it.route == Route::EachKey);
        if self.has_foreign_key {
            return Err(refusal::foreign_key(&state.group));
        } else if self.has_several_pieces && !may_be_split {
            return Err(CROSS_SLOT.text().into());
        } else if !self.has_script && !self.has_scan {
            return Ok(());
        }
        // A cursor counts pieces, so it means nothing here unless the router has the same ones.
        let named = if let Request::Scan(piece, _) = request { Some(&**piece) } else { None };
        let confinement = if self.has_pieces {
            let mut served = state.engine.pieces().filter(|it| !it.is_hidden).map(|it| it.piece);
            let piece = match (named, self.piece) {
                (Some(named), _) => served.find(|it| **it == *named),
                _ if self.has_scan => None,
                (None, own) => own.cloned().or_else(|| served.next()),
            };
            let piece = piece.ok_or_else(|| refusal::other_pieces(&state.group))?;
            self.must_wait |= state.paused_piece.as_ref() == Some(&piece);
            Some(Confinement { piece, is_the_only_piece: state.engine.piece_count() == 1 })
        } else if named.is_some_and(|it| Some(it) != state.first_piece().as_ref()) {
            return Err(refusal::other_pieces(&state.group));
        } else {
            None
        };
        *state.host.confinement() = confinement;
        Ok(())
    }
}
