//! What each instruction does to the replicated state. spec/restarts/src/moves models these rules.

use viewsync_engine::{Context, Edit, HeldPiece, Host, Piece, PieceChange};

use crate::moves::{
    Assignment, Instruction, Move, MoveRecord, Progress, Report, ReportedPiece, Role, Serial,
};
use crate::state::State;

/// The edits of one step. They are made together, or not at all.
pub(super) struct Step<'a> {
    pub record: MoveRecord,
    /// As they were before it.
    held: Vec<HeldPiece>,
    changes: Vec<(PieceChange, Piece)>,
    hidden_edits: &'a [u8],
    /// Those of a piece that it opens.
    loans: Option<&'a [u8]>,
    /// A cut to begin.
    cut: Option<(Piece, u16)>,
    halts: bool,
}

/// Also returns whether the group must halt, by the decision that has these edits.
pub fn obey(state: &mut State, context: &Context, instruction: &Instruction) -> (Report, bool) {
    let began = state.host.stopwatch();
    let mut step = Step::new(state);
    let outcome = match step.follow(state, instruction) {
        Ok(true) => {
            let halts = step.halts;
            step.take(state, context.max_memory_bytes).map(|()| halts)
        }
        Ok(false) => Ok(false),
        Err(why) => Err(why.into()),
    };
    let mut report = report(state, context.max_memory_bytes);
    if matches!(instruction, Instruction::Part(..) | Instruction::Open(..)) {
        report.pieces.clear();
    }
    let took = state.host.stopwatch().saturating_sub(began);
    let halts = outcome == Ok(true);
    report.is_halted |= halts;
    (Report { failure: outcome.err(), now_ms: context.now_ms, took, ..report }, halts)
}

pub fn report(state: &mut State, max_memory_bytes: usize) -> Report {
    let reported = |it: HeldPiece| ReportedPiece {
        piece: Piece::clone(&it.piece),
        is_hidden: it.is_hidden,
        keys: it.keys as u64,
        bytes: it.bytes as u64,
        cut: it.cut.map(|(_, done)| done),
    };
    let awaits_pieces = state.awaits_pieces();
    Report {
        record: state.move_record().clone(),
        awaits_pieces,
        is_movable: state.is_movable,
        may_have_lost: awaits_pieces.is_some() && state.era.lost_in().is_some(),
        pieces: state.held_pieces().into_iter().map(reported).collect(),
        room_bytes: max_memory_bytes.saturating_sub(state.engine.memory_bytes()) as u64,
        obstacle: state.obstacle.clone(),
        across_slots: state.host.last_across_slots(),
        is_halted: state.is_halted,
        halts_on_loss: Some(state.halts_on_loss),
        ..Report::default()
    }
}

impl<'a> Step<'a> {
    pub fn new(state: &mut State) -> Step<'a> {
        let first = state.first_piece().map(|it| (PieceChange::Name, it));
        let (mut record, held) = (state.move_record().clone(), state.held_pieces());
        // A loss from before it was movable needs no answer.
        if state.engine.note().is_none() && state.awaits_pieces().is_none() {
            record.assigned_in = state.era.lost_in();
        }
        let changes = Vec::from_iter(first);
        Step { record, held, changes, hidden_edits: &[], loans: None, cut: None, halts: false }
    }

    /// Returns whether there is anything to do.
    fn follow(
        &mut self,
        state: &mut State,
        instruction: &'a Instruction,
    ) -> Result<bool, &'static str> {
        let (awaited, present) = (state.awaits_pieces(), self.record.under_way.clone());
        let is_about = |serial| present.as_ref().is_some_and(|it| it.progress.serial == serial);
        let has_given = present.as_ref().is_some_and(|it| matches!(it.role, Role::Given(_)));
        match *instruction {
            _ if !state.is_movable => return Ok(false),
            Instruction::Report(at) if at.generation > self.record.heeds => {
                self.record.heeds = at.generation
            }
            Instruction::Assign(Assignment { serial, .. })
            | Instruction::Send(serial, ..)
            | Instruction::Part(Progress { serial, .. }, ..)
                if serial.generation < self.record.heeds =>
            {
                return Ok(false);
            }
            Instruction::Assign(ref assignment) if awaited == Some(assignment.epoch) => {
                return Ok(self.assign(assignment));
            }
            Instruction::Assign(ref assignment @ Assignment { halts: Some(true), serial, .. })
                if awaited.is_none() && self.record.is_open_to(serial) =>
            {
                let epoch = self.record.assigned_in.unwrap_or_default();
                return Ok(self.assign(&Assignment { epoch, ..assignment.clone() }));
            }
            // The hidden keys of an earlier move may yet be assigned to it.
            Instruction::Close(serial) if awaited.is_some() && !is_about(serial) => {
                return Ok(serial > std::mem::replace(&mut self.record.closed, serial));
            }
            Instruction::Close(serial) if self.record.is_open_to(serial) => self.close(serial),
            _ if awaited.is_some() => return Ok(false),
            Instruction::Keep(serial) if has_given && is_about(serial) => return Ok(false),
            Instruction::Keep(serial) if self.record.is_open_to(serial) => self.close(serial),
            Instruction::Send(serial, ref piece, ref to)
                if self.record.is_open_to(serial) && !is_about(serial) =>
            {
                if state.engine.is_cutting() {
                    return Ok(false);
                } else if !self.held.iter().any(|it| !it.is_hidden && it.piece.includes(piece)) {
                    return Err("it does not serve that piece");
                }
                let progress = Progress { serial, ..Progress::default() };
                self.begin(Move {
                    piece: piece.clone(),
                    role: Role::Sending(to.clone()),
                    progress,
                });
            }
            Instruction::Part(progress, ref piece, ref edits)
                if self.record.is_open_to(progress.serial) && !state.is_halted =>
            {
                if progress.parts == 0 && present.is_none_or(|it| progress > it.progress) {
                    self.begin(Move { piece: piece.clone(), role: Role::Receiving, progress });
                    self.changes.push((PieceChange::Add, piece.clone()));
                } else if self.record.receiving() != Some(progress) {
                    return Ok(false);
                }
                self.record.under_way.iter_mut().for_each(|it| it.progress.parts += 1);
                self.hidden_edits = edits;
            }
            Instruction::Open(progress, had_loss, ref loans)
                if self.record.receiving() == Some(progress) =>
            {
                let opened = self.record.under_way.take();
                self.changes.extend(opened.map(|it| (PieceChange::Show, it.piece)));
                (self.record.closed, self.record.gained) = (progress.serial, progress.serial);
                self.loans = loans.as_ref().map(|it| &it[..]);
                if had_loss {
                    self.record.inherited_loss = Some(progress.serial);
                }
                tracing::info!(group = %state.group, "opens a piece that it has been given");
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// A later move begins only once the one before is recorded, and a later attempt only if none has given.
    fn begin(&mut self, next: Move) {
        self.erase(|it| it.is_hidden);
        self.record.under_way = Some(next);
    }

    fn close(&mut self, serial: Serial) {
        self.erase(|it| it.is_hidden);
        (self.record.closed, self.record.under_way) = (serial, None);
    }

    fn erase(&mut self, is_erased: impl Fn(&HeldPiece) -> bool) {
        let erased = self.held.extract_if(.., |it| is_erased(it));
        self.changes.extend(erased.map(|it| (PieceChange::Erase, Piece::clone(&it.piece))));
    }

    /// Returns whether there is anything to do. It may first have to repeat cuts that the group has forgotten.
    fn assign(&mut self, assignment: &Assignment) -> bool {
        let &Assignment { epoch, serial, ref pieces, last_move, halts } = assignment;
        if self.held.iter().any(|it| it.cut.is_some()) {
            return false;
        } else if pieces.iter().any(|it| self.cut_towards(it)) {
            return true;
        }
        let present = self.record.under_way.as_ref().map(|it| it.progress.serial);
        self.erase(|it| it.is_hidden && present != last_move);
        // An old state may have a piece of an earlier group of the origin's name, with other keys.
        let has = |it: &Piece, held: &Piece| {
            it.includes(held) && it.in_slots(held.slots.clone()) == *held
        };
        self.erase(|held| !pieces.iter().any(|it| has(it, &held.piece)));
        let kept = || self.held.iter().map(|it| &*it.piece);
        let new = Vec::from_iter(pieces.iter().flat_map(|it| it.without(kept())));
        self.changes.extend(new.iter().map(|it| (PieceChange::Add, it.clone())));
        self.changes.extend(kept().chain(&new).map(|it| (PieceChange::Show, it.clone())));
        let (assigned_in, closed) = (Some(epoch), serial.max(self.record.closed));
        self.record =
            MoveRecord { assigned_in, closed, gained: serial, under_way: None, ..self.record };
        self.halts = halts == Some(true);
        if self.halts {
            self.record.inherited_loss = Some(serial);
        }
        true
    }

    /// Begins a cut at one end of this piece, if that lies inside one that is held. Returns whether it does.
    pub fn cut_towards(&mut self, wanted: &Piece) -> bool {
        let alike = self.held.iter().map(|it| &it.piece).filter(|it| it.origin == wanted.origin);
        let cuts = alike.flat_map(|held| {
            let (start, end) = (wanted.slots.start, wanted.slots.end);
            let ends = [(start, held.slots.start), (end, held.slots.end)].into_iter();
            let inside = ends.filter(|(at, _)| held.slots.start < *at && *at < held.slots.end);
            inside.map(move |(at, outer)| (at.abs_diff(outer), held, at))
        });
        // The more is cut off first, the fewer keys the second cut has to look at.
        self.cut = cuts.max_by_key(|it| it.0).map(|(_, held, at)| (Piece::clone(held), at));
        self.cut.is_some()
    }

    pub fn hide(&mut self, piece: &Piece) {
        self.changes.push((PieceChange::Hide, piece.clone()));
    }

    pub fn take(self, state: &mut State, max_memory_bytes: usize) -> Result<(), String> {
        let changes = Vec::from_iter(self.changes.iter().map(|(it, piece)| (*it, piece.encode())));
        let changes = changes.iter().map(|(change, piece)| Edit::Piece { change: *change, piece });
        let hidden = Some(self.hidden_edits).filter(|it| !it.is_empty());
        let note = &self.record.encode();
        let edits = changes.chain(hidden.map(|edits| Edit::Hidden { edits }));
        let cut = self.cut.map(|(piece, at)| (piece.encode(), at));
        let edits =
            edits.chain(cut.iter().map(|(piece, at)| Edit::Cut { piece, at: *at, below: 0 }));
        let made = state.engine.make_edits(max_memory_bytes, edits.chain([Edit::Note { note }]));
        made.map_err(|why| why.to_string())?;
        self.loans.inspect(|it| state.engine.adopt_loans(it));
        Ok(())
    }
}
