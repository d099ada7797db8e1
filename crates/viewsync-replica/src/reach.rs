//! Whether the keys of a request are this group's, in the state that is to answer it.
//!
//! Keys that are used together must be in one piece, and not just in one group, so that pieces can part again.

use std::sync::Arc;

use viewsync_engine::{CROSS_SLOT, Command, Piece, Route, slot};

use crate::host::Confinement;
use crate::refusal;
use crate::request::{Request, Words, keys_per_renewed_lock};
use crate::state::State;

/// What a request touches.
pub struct Reach<'a> {
    state: &'a State,
    /// Until the group is first instructed, it has just its share.
    has_pieces: bool,
    piece: Option<&'a Arc<Piece>>,
    other_pieces: Vec<Arc<Piece>>,
    has_keys: bool,
    /// Whether it may have several keys that must be together, and if so the slot of the last.
    compares_slots: bool,
    slot: Option<u16>,
    is_across_slots: bool,
    has_foreign_key: bool,
    has_script: bool,
    has_listing: bool,
    is_paused: bool,
}

/// Why a request cannot be run here and now.
pub enum Beyond {
    /// It gets this error.
    Refused(String),
    /// Its piece is about to be given, or its writers are too far ahead of the copy.
    Paused,
    /// Another group has its piece, or this one has yet to open it.
    Elsewhere,
}

impl<'a> Reach<'a> {
    pub fn new(state: &'a State, request: &Request) -> Reach<'a> {
        let (other_pieces, has_foreign_key, has_script, has_listing) = Default::default();
        Reach {
            state,
            has_pieces: state.engine.note().is_some(),
            piece: None,
            has_keys: false,
            compares_slots: !matches!(request, Request::Command(_)),
            slot: None,
            is_across_slots: false,
            other_pieces,
            has_foreign_key,
            has_script,
            has_listing,
            is_paused: false,
        }
    }

    pub fn add_command(&mut self, command: &Command, words: &Words) {
        self.has_script |= command.name.starts_with("eval");
        self.has_listing |= command.is_listing();
        self.compares_slots |= self.has_script
            || command.route != Route::EachKey && command.keys(words).nth(1).is_some();
        command.keys(words).for_each(|key| self.add_key(key));
    }

    pub fn add_key(&mut self, key: &[u8]) {
        self.has_keys = true;
        if self.compares_slots {
            let slot = slot(key);
            self.is_across_slots |= self.slot.replace(slot).is_some_and(|last| last != slot);
        }
        if !self.has_pieces {
            self.has_foreign_key |= !self.state.host.holds(key);
        } else if let Some(piece) = self.state.engine.served_piece(key) {
            let first = *self.piece.get_or_insert(piece);
            if !self.other_pieces.iter().chain([first]).any(|it| Arc::ptr_eq(it, piece)) {
                self.other_pieces.push(piece.clone());
            }
            self.is_paused |= self.state.paused_piece.as_ref() == Some(piece);
        } else {
            self.has_foreign_key = true;
        }
    }

    /// If not, any group may run it.
    pub fn touches_keys(&self) -> bool {
        self.has_keys || self.has_script || self.has_listing
    }

    /// Unless the request is beyond this group, tells the host what its scripts and listings may touch.
    pub fn confine(&self, request: &Request, last: Option<&Command>) -> Result<(), Beyond> {
        let state = self.state;
        // A router sends such a command to several groups too, so no program can rely on its being atomic.
        let may_be_split = || {
            matches!(request, Request::Command(words)
            if last.is_some_and(|it| it.route == Route::EachKey) || keys_per_renewed_lock(words).is_some())
        };
        if self.has_foreign_key {
            return Err(match self.has_pieces {
                true => Beyond::Elsewhere,
                false => Beyond::Refused(refusal::foreign_key(&state.group)),
            });
        } else if !self.other_pieces.is_empty() && !may_be_split() {
            return Err(Beyond::Refused(CROSS_SLOT.text().into()));
        } else if self.is_paused {
            return Err(Beyond::Paused);
        }
        if self.is_across_slots {
            let name = last.filter(|_| matches!(request, Request::Command(_))).map(|it| it.name);
            state.host.note_across_slots(name.unwrap_or("exec"));
        }
        if self.has_script || self.has_listing {
            state.host.begin_script(self.slot);
            *state.host.confinement() = self.confinement(request)?;
        }
        Ok(())
    }

    fn confinement(&self, request: &Request) -> Result<Option<Confinement>, Beyond> {
        let state = self.state;
        let named = if let Request::InPiece(piece, _) = request { Some(&**piece) } else { None };
        let other_pieces = || Beyond::Refused(refusal::other_pieces(&state.group));
        if !self.has_pieces {
            let is_right = named.is_none_or(|it| Some(it) == state.first_piece().as_ref());
            return is_right.then_some(None).ok_or_else(other_pieces);
        }
        let served = state.engine.pieces().filter(|it| !it.is_hidden);
        let served = Vec::from_iter(served.map(|it| it.piece));
        let is_served = |whole: &Piece| {
            whole.without(served.iter().map(|it| &**it).filter(|it| whole.includes(it))).is_empty()
        };
        let piece = match (named, request) {
            (Some(named), _) if !is_served(named) => return Err(Beyond::Elsewhere),
            (Some(named), _) if self.has_listing => Arc::new(named.clone()),
            // Its router has not heard of any move, and so asks each group for its share.
            (None, Request::Command(_)) if self.has_listing => {
                let share = state.host.share.get().and_then(|it| it.first_piece(&state.group));
                Arc::new(share.filter(is_served).ok_or_else(other_pieces)?)
            }
            _ if self.has_listing
                && (served.len() > 1 || !state.host.surroundings.has_one_group()) =>
            {
                return Err(Beyond::Refused(CROSS_SLOT.text().into()));
            }
            _ => {
                let first = served.iter().find(|it| named.is_none_or(|named| named.includes(it)));
                self.piece.or(first).ok_or(Beyond::Elsewhere)?.clone()
            }
        };
        if state.paused_piece.as_ref().is_some_and(|it| piece.includes(it)) {
            return Err(Beyond::Paused);
        }
        Ok(Some(Confinement {
            piece,
            others: self.other_pieces.clone(),
            is_the_only_piece: state.engine.pieces().count() == 1,
        }))
    }
}
