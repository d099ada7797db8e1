//! What each instruction does to the replicated state. spec/restarts/src/moves models these rules.

use viewsync_engine::{Context, Edit, HeldPiece, Host, Piece, PieceChange};

use crate::moves::{Assignment, Instruction, Move, MoveRecord, Progress, Report, Role, Serial};
use crate::state::State;

/// The edits of one step. They are made together, or not at all.
pub(super) struct Step<'a> {
    pub record: MoveRecord,
    /// As they were before it.
    held: Vec<HeldPiece>,
    changes: Vec<(PieceChange, Piece)>,
    hidden_edits: &'a [u8],
}

pub fn obey(state: &mut State, context: &Context, instruction: &Instruction) -> Report {
    let began = state.host.stopwatch();
    let mut step = Step::new(state);
    let outcome = match step.follow(state, instruction) {
        Ok(true) => step.take(state, context.max_memory_bytes),
        Ok(false) => Ok(()),
        Err(why) => Err(why.into()),
    };
    Report {
        record: state.move_record().clone(),
        awaits_pieces: state.awaits_pieces(),
        is_halted: state.is_halted,
        failure: outcome.err(),
        now_ms: context.now_ms,
        took: state.host.stopwatch().saturating_sub(began),
    }
}

impl<'a> Step<'a> {
    pub fn new(state: &mut State) -> Step<'a> {
        let first = state.first_piece().map(|it| (PieceChange::Name, it));
        let (record, held) = (state.move_record().clone(), state.held_pieces());
        Step { record, held, changes: Vec::from_iter(first), hidden_edits: &[] }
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
            Instruction::Assign(ref assignment) if awaited == Some(assignment.epoch) => {
                self.assign(assignment)?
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
                if !self.held.iter().any(|it| !it.is_hidden && *it.piece == *piece) {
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
            Instruction::Open(progress) if self.record.receiving() == Some(progress) => {
                let opened = self.record.under_way.take();
                self.changes.extend(opened.map(|it| (PieceChange::Show, it.piece)));
                (self.record.closed, self.record.gained) = (progress.serial, progress.serial);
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

    fn assign(&mut self, assignment: &Assignment) -> Result<(), &'static str> {
        let &Assignment { epoch, serial, ref pieces, last_move } = assignment;
        let present = self.record.under_way.as_ref().map(|it| it.progress.serial);
        self.erase(|it| it.is_hidden && present != last_move);
        let is_cut_otherwise = |held: &HeldPiece| {
            held.keys > 0 && pieces.iter().any(|it| *it != *held.piece && it.overlaps(&held.piece))
        };
        if self.held.iter().any(is_cut_otherwise) {
            return Err("it has keys of these pieces in a piece with other bounds");
        }
        self.erase(|it| !pieces.contains(&it.piece));
        for piece in pieces {
            if !self.held.iter().any(|it| *it.piece == *piece) {
                self.changes.push((PieceChange::Add, piece.clone()));
            }
            self.changes.push((PieceChange::Show, piece.clone()));
        }
        let closed = serial.max(self.record.closed);
        self.record =
            MoveRecord { assigned_in: Some(epoch), closed, gained: serial, under_way: None };
        Ok(())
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
        let made = state.engine.make_edits(max_memory_bytes, edits.chain([Edit::Note { note }]));
        made.map_err(|why| why.to_string())
    }
}
