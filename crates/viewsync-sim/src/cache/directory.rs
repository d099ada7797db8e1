//! Stands in for the fleet's directory, by the rules in the replica's README. It never loses its record.
//!
//! All the buyers' keys are in one piece, which moves between two groups. Each also has a piece that stays.

use std::sync::Arc;

use viewsync_proto::{Epoch, Name};
use viewsync_replica::{Assignment, Instruction, Piece, Report, Role, Serial};

use super::History;
use crate::marks::tell;

const SLOTS: u16 = 16_384;

#[derive(Default)]
pub struct Directory {
    version: Serial,
    holder: usize,
    /// The move that left the piece there.
    last_move: Option<Serial>,
    open: Option<OpenMove>,
    groups: [Group; 2],
    has_assigned_the_piece: bool,
    /// How many moves have ended with the piece at their target.
    pub moves: usize,
}

struct OpenMove {
    serial: Serial,
    is_cancelled: bool,
    has_given: bool,
}

#[derive(Default)]
struct Group {
    /// The epoch that it has yet to be answered for.
    unanswered: Option<Epoch>,
    answer: Option<Assignment>,
    /// What it has yet to be seen to obey.
    owes: Option<Instruction>,
    is_halted: bool,
}

fn piece(prefix: &str, except: &[&str]) -> Piece {
    let except = except.iter().map(|it| it.to_string()).collect();
    Piece { origin: format!("of-{prefix}"), prefix: prefix.into(), except, slots: 0..SLOTS }
}

fn moving_piece() -> Piece {
    piece("", &["g0:", "g1:"])
}

impl Directory {
    pub fn pieces_of(&self, group: usize) -> (Serial, Vec<Arc<Piece>>) {
        let moving = (self.holder == group).then(moving_piece);
        let all = moving.into_iter().chain([piece(&format!("g{group}:"), &[])]);
        (self.version, all.map(Arc::new).collect())
    }

    pub fn holder(&self) -> usize {
        self.holder
    }

    pub fn is_halted(&self, group: usize) -> bool {
        self.groups[group].is_halted
    }

    /// Whether no move is open, and each group has been seen to serve what it should.
    pub fn is_at_rest(&self) -> bool {
        let is_done = |it: &Group| {
            it.answer.is_some() && it.unanswered.is_none() && it.owes.is_none() && !it.is_halted
        };
        self.open.is_none() && self.groups.iter().all(is_done)
    }

    fn publish(&mut self) -> Serial {
        self.version.count += 1;
        self.version
    }

    /// It need not wait until the last move's keys are erased.
    pub fn begin_move(&mut self) {
        if self.open.is_none() && self.groups.iter().all(|it| it.answer.is_some()) {
            let serial = self.publish();
            tell!("** the directory begins move {}, from g{}", serial.count, self.holder);
            self.open = Some(OpenMove { serial, is_cancelled: false, has_given: false });
        }
    }

    pub fn cancel_move(&mut self) {
        self.open.iter_mut().for_each(|it| it.is_cancelled = true);
    }

    /// Any of these may be sent to the group now.
    pub fn instructions(&self, group: usize, other: Name) -> Vec<Instruction> {
        let has_lost = |group: usize| self.groups[group].unanswered.is_some();
        let of_move = self.open.as_ref().and_then(|it| match group == self.holder {
            true if it.is_cancelled || has_lost(1 - group) => Some(Instruction::Keep(it.serial)),
            true => Some(Instruction::Send(it.serial, moving_piece(), other)),
            false => has_lost(self.holder).then_some(Instruction::Close(it.serial)),
        });
        let all =
            [Some(Instruction::Report(self.version)), self.groups[group].owes.clone(), of_move];
        all.into_iter().flatten().collect()
    }

    pub fn hear(
        &mut self,
        group: usize,
        asked: &Instruction,
        report: &Report,
        history: &mut History,
    ) {
        let (Report { record, awaits_pieces, .. }, it) = (report, &mut self.groups[group]);
        let answer = it.answer.as_ref();
        if matches!(asked, Instruction::Report(at) if answer.is_none_or(|it| *at >= it.serial)) {
            let is_new = |epoch: &Epoch| answer.is_none_or(|it| it.epoch != *epoch);
            it.unanswered = awaits_pieces.filter(is_new).or(it.unanswered);
        }
        it.is_halted = report.is_halted && awaits_pieces.is_none();
        it.owes.take_if(|owed| match owed {
            Instruction::Assign(answer) => record.assigned_in == Some(answer.epoch),
            Instruction::Close(serial) => record.closed >= *serial,
            _ => unreachable!("nothing else is owed"),
        });
        self.follow_move(group, report);
        for group in (0..2).filter(|_| self.open.is_none()).collect::<Vec<_>>() {
            self.answer(group, history);
        }
    }

    fn follow_move(&mut self, group: usize, Report { record, awaits_pieces, .. }: &Report) {
        let Some(open) = &mut self.open else { return };
        let (serial, source, target) = (open.serial, self.holder, 1 - self.holder);
        if group == source && awaits_pieces.is_some() {
            return;
        }
        let mut present = record.under_way.iter().filter(|it| it.progress.serial == serial);
        open.has_given |= present.any(|it| matches!(it.role, Role::Given(_)));
        let has_moved = group == target && record.gained == serial
            || open.has_given && self.groups[target].unanswered.is_some();
        if has_moved || record.closed >= serial {
            let (keeper, other) = if has_moved { (target, source) } else { (source, target) };
            tell!("** the directory records that move {} ends at g{keeper}", serial.count);
            (self.open, self.holder, self.last_move) = (None, keeper, Some(serial));
            self.moves += usize::from(has_moved);
            let owes = &mut self.groups[other].owes;
            if !matches!(owes, Some(Instruction::Assign(_))) {
                *owes = Some(Instruction::Close(serial));
            }
            self.publish();
        }
    }

    fn answer(&mut self, group: usize, history: &mut History) {
        let Some(epoch) = self.groups[group].unanswered.take() else { return };
        let (serial, is_holder) = (self.publish(), group == self.holder);
        let pieces = self.pieces_of(group).1.into_iter().map(Arc::unwrap_or_clone).collect();
        let answer =
            Assignment { epoch, serial, pieces, last_move: self.last_move.filter(|_| is_holder) };
        tell!("** the directory answers g{group} for {epoch}; it has the piece: {is_holder}");
        let it = &mut self.groups[group];
        (it.owes, it.answer) = (Some(Instruction::Assign(answer.clone())), Some(answer));
        // Only this may cost buyers anything. So a loss at the other group must not.
        if is_holder && std::mem::replace(&mut self.has_assigned_the_piece, true) {
            history.era += 1;
            history.resumed(history.era);
        }
    }
}
