//! The source's owner: it copies the piece while it serves, pauses it briefly, and gives it.
//!
//! All this is only in the owner's memory. One that takes over begins a new attempt, or repeats a gift that it finds.
//! One part is under way at a time, so none overtakes another.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use viewsync_engine::{Host, Version};
use viewsync_proto::{Name, Time};

use super::obey::Step;
use crate::interface::Output;
use crate::moves::{Claim, Instruction, Move, Progress, Report, Role};
use crate::state::State;

/// How long the piece's requests wait for a receipt. Each miss doubles it, up to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A part or a miss is followed by a rest of so many times its length. So copying takes a quarter of an owner's time.
const REST: u32 = 3;
/// Writers may get this far ahead. Beyond it they may write only half as fast as the copy goes, so that it ends.
const SLACK_BYTES: usize = 16 << 20;
/// The router sees an instruction through to an owner. This is for one that could not obey it yet.
const REPEAT_AFTER: Duration = Duration::from_millis(250);
/// A target whose time is further ahead would end holds early.
const MOST_AHEAD_MS: u64 = 500;

#[derive(Default)]
pub struct Sender {
    /// The move, and the attempt, that the rest is about.
    task: Option<(Move, Task)>,
    /// Nothing is sent until this is settled.
    decided: Option<Version>,
    /// It is repeated until a report shows that it has been obeyed.
    unanswered: Option<Instruction>,
    report: Option<Report>,
    send_at: Time,
    misses: u32,
    /// If its decision is refused, as in a view change, it must not begin again at once.
    begins_at: Time,
    /// After a miss, the piece is not paused or copied anew before this.
    rests_until: Time,
    /// When a cut's next step is due.
    cuts_at: Time,
}

enum Task {
    Copy(Attempt),
    TellOfGift,
    Done,
}

struct Attempt {
    /// What the target has acknowledged.
    parts: u64,
    /// Of the last part: its size, when it was made, and how long that took.
    part_bytes: usize,
    made_at: Time,
    took: Duration,
    /// How much may be written to the piece, in all, before its requests wait.
    allowed_bytes: usize,
    pause: Option<Pause>,
}

/// Why the piece's requests wait, and since when.
#[derive(Clone, Copy)]
enum Pause {
    ToGive(Time),
    ToCatchUp(Time),
}

/// What the owner allows, for one poll.
#[derive(Clone, Copy)]
pub struct Leave {
    pub may_edit: bool,
    /// Every edit up to here is settled.
    pub settled: Version,
    /// The group's time, if there is [a report](Sender::has_report) and edits may be made.
    pub now_ms: Option<u64>,
}

impl Sender {
    /// The owner's unsettled edits have been taken back, or the move has changed.
    pub fn reset(&mut self, state: &mut State) {
        (self.task, self.decided, self.unanswered, self.report) = Default::default();
        (state.paused_piece, state.obstacle) = Default::default();
        state.engine.end_copy();
    }

    pub fn handle_report(&mut self, state: &mut State, from: &Name, report: Report) {
        let target = self.task.as_ref().and_then(|(it, _)| it.target());
        let is_obeyed = match self.unanswered {
            Some(Instruction::Part(sent, ..)) => {
                report.record.receiving() == Some(Progress { parts: sent.parts + 1, ..sent })
            }
            Some(Instruction::Open(given, ..)) => report.record.closed >= given.serial,
            _ => false,
        };
        if target == Some(from) {
            let halted = || report.is_halted.then(|| "it is halted".into());
            state.obstacle = report.failure.clone().or_else(halted);
        }
        if target == Some(from) && is_obeyed && report.awaits_pieces.is_none() {
            (self.unanswered, self.report) = (None, Some(report));
        }
    }

    pub fn has_report(&self) -> bool {
        self.report.is_some()
    }

    /// Returns when it has more to do, and whether it waits for a round that must be a decision.
    pub fn poll(
        &mut self,
        state: &mut State,
        outputs: &mut VecDeque<Output>,
        now: Time,
        leave: Leave,
    ) -> (Time, bool) {
        if state.engine.is_cutting() {
            self.reset(state);
            return (self.cut_some(state, now, leave), false);
        }
        let (is_sure, is_halted) = (state.awaits_pieces().is_none(), state.is_halted);
        let wanted = state.move_record().under_way.as_ref().filter(|it| match it.role {
            Role::Sending(_) => is_sure && !is_halted,
            Role::Given(_) => is_sure,
            Role::Receiving => false,
        });
        if self.task.as_ref().map(|it| &it.0) != wanted {
            let wanted = wanted.cloned();
            self.reset(state);
            let Some(wanted) = wanted else {
                self.misses = 0;
                return (Time::NEVER, false);
            };
            if now < self.rests_until.max(self.begins_at) {
                return (self.rests_until.max(self.begins_at), false);
            }
            let has_begun = leave.may_edit && self.begin(state, wanted, now);
            return (if state.engine.is_cutting() { now } else { Time::NEVER }, has_begun);
        }
        let pause_ends_at = self.advance(state, now, leave);
        if self.decided.is_some_and(|it| it > leave.settled) {
            return (Time::NEVER, false);
        }
        let target = self.task.as_ref().and_then(|(it, _)| it.target());
        let (Some(instruction), Some(to)) = (&self.unanswered, target) else {
            let next_part_at = Some(self.send_at).filter(|it| *it > now);
            return (pause_ends_at.min(next_part_at.unwrap_or(Time::NEVER)), false);
        };
        if now >= self.send_at {
            if let (Instruction::Open(given, ..), Some((task, _))) = (instruction, &self.task) {
                let (group, pieces) = (to.clone(), vec![task.piece.clone()]);
                outputs.push_back(Output::Pieces(Claim { group, serial: given.serial, pieces }));
            }
            outputs.push_back(Output::Instruct(to.clone(), instruction.clone()));
            self.send_at = now + REPEAT_AFTER;
        }
        (pause_ends_at.min(self.send_at), false)
    }

    /// Whoever owns the group finishes a cut, whatever became of the move that began it. Returns when to go on.
    fn cut_some(&mut self, state: &mut State, now: Time, leave: Leave) -> Time {
        if leave.may_edit && now >= self.cuts_at {
            let began = state.host.stopwatch();
            state.engine.cut_some();
            let took = state.host.stopwatch().saturating_sub(began);
            self.cuts_at = now + ((1 + REST) * took).clamp(Duration::from_millis(1), REPEAT_AFTER);
        }
        Some(self.cuts_at).filter(|it| *it > now).unwrap_or(Time::NEVER)
    }

    /// Returns whether it has begun.
    fn begin(&mut self, state: &mut State, mut task: Move, now: Time) -> bool {
        self.begins_at = now + FIRST_PAUSE;
        if let Role::Given(_) = task.role {
            // An earlier owner's decision may not be settled yet.
            self.tell_of_gift(state, task);
            return true;
        }
        let mut step = Step::new(state);
        if step.cut_towards(&task.piece) {
            tracing::info!(group = %state.group, "begins to cut a piece");
            return step.take(state, usize::MAX).is_ok();
        }
        task.progress.attempt += 1;
        step.record.under_way = Some(task.clone());
        if step.take(state, usize::MAX).is_err() {
            return false;
        }
        tracing::info!(group = %state.group, "begins to copy a piece");
        state.engine.begin_copy(&task.piece);
        let (parts, part_bytes, made_at, took, pause) = Default::default();
        let attempt =
            Attempt { parts, part_bytes, made_at, took, allowed_bytes: SLACK_BYTES, pause };
        self.task = Some((task, Task::Copy(attempt)));
        (self.decided, self.send_at) = (Some(state.engine.version()), Time::default());
        true
    }

    fn tell_of_gift(&mut self, state: &mut State, task: Move) {
        let had_loss =
            state.era.lost_in().is_some() || state.move_record().inherited_loss.is_some();
        let loans = state.engine.loans_of(&task.piece).map(Into::into);
        self.unanswered = Some(Instruction::Open(task.progress, had_loss, loans));
        self.task = Some((task, Task::TellOfGift));
        (self.decided, self.send_at) = (Some(state.engine.version()), Time::default());
    }

    /// Takes any report, and makes the next part. Returns when a pause will have lasted too long.
    fn advance(&mut self, state: &mut State, now: Time, leave: Leave) -> Time {
        let longest = FIRST_PAUSE.saturating_mul(1 << self.misses.min(8)).min(LONGEST_PAUSE);
        let (task, attempt) = match &mut self.task {
            Some((task, Task::Copy(attempt))) => (task, attempt),
            Some((_, telling)) if self.report.is_some() => {
                (*telling, self.report) = (Task::Done, None);
                return Time::NEVER;
            }
            _ => return Time::NEVER,
        };
        let has_deadlines = state.engine.has_deadlines();
        let Some((parts_left, edited_bytes)) =
            state.engine.copy().map(|it| (it.parts_left(), it.edited_bytes()))
        else {
            self.reset(state);
            return now;
        };
        let is_nearly_level = parts_left.is_some_and(|it| it <= 1);
        if let Some(now_ms) = leave.now_ms
            && let Some(receipt) = self.report.take()
        {
            attempt.parts += 1;
            let is_in_time = !has_deadlines || receipt.now_ms <= now_ms + MOST_AHEAD_MS;
            if !is_in_time {
                let ahead_ms = receipt.now_ms - now_ms;
                state.obstacle = Some(format!("its clock is {ahead_ms} ms ahead"));
            } else if parts_left == Some(0) {
                let (mut task, parts) = (task.clone(), attempt.parts);
                task.progress.parts = parts;
                self.give(state, task);
                return Time::NEVER;
            }
            attempt.allowed_bytes =
                (attempt.allowed_bytes + attempt.part_bytes / 2).min(edited_bytes + SLACK_BYTES);
            let may_pause = is_in_time && is_nearly_level && now >= self.rests_until;
            attempt.pause = match attempt.pause {
                Some(Pause::ToGive(since)) => Some(Pause::ToGive(since)),
                _ => may_pause.then_some(Pause::ToGive(now)),
            };
            self.send_at = match attempt.pause {
                Some(_) => now,
                None if parts_left == Some(0) => now + REPEAT_AFTER,
                None => {
                    attempt.made_at + (1 + REST) * attempt.took.max(receipt.took).min(REPEAT_AFTER)
                }
            };
        }
        if attempt.pause.is_none() && edited_bytes > attempt.allowed_bytes && !is_nearly_level {
            tracing::debug!("the writers of a piece wait for its copy");
            attempt.pause = Some(Pause::ToCatchUp(now));
        }
        if let Some(pause @ (Pause::ToGive(since) | Pause::ToCatchUp(since))) = attempt.pause
            && now >= since + longest
        {
            tracing::debug!("a paused piece is served again, since no receipt has come");
            (self.misses, self.rests_until) = (self.misses + 1, now + REST * longest);
            attempt.pause = None;
            // Its backlog would have no bound.
            if let Pause::ToCatchUp(_) = pause {
                self.reset(state);
                return self.rests_until;
            }
        }
        if self.unanswered.is_none() && self.report.is_none() && now >= self.send_at {
            let began = state.host.stopwatch();
            let part = state.engine.copy().map(|it| it.next_part()).unwrap_or_default();
            attempt.took = state.host.stopwatch().saturating_sub(began);
            (attempt.part_bytes, attempt.made_at) = (part.len(), now);
            let progress = Progress { parts: attempt.parts, ..task.progress };
            self.unanswered = Some(Instruction::Part(progress, task.piece.clone(), part.into()));
            tracing::debug!("sends a part of a piece");
        }
        if attempt.pause.is_some() != state.paused_piece.is_some() {
            state.paused_piece = attempt.pause.map(|_| Arc::new(task.piece.clone()));
        }
        match attempt.pause {
            Some(Pause::ToGive(since) | Pause::ToCatchUp(since)) => since + longest,
            None => Time::NEVER,
        }
    }

    /// The target has settled every edit to the piece so far, and from this edit on there are no more.
    fn give(&mut self, state: &mut State, task: Move) {
        self.reset(state);
        let Role::Sending(to) = task.role else { return };
        let (mut step, task) = (Step::new(state), Move { role: Role::Given(to), ..task });
        step.hide(&task.piece);
        step.record.under_way = Some(task.clone());
        if step.take(state, usize::MAX).is_ok() {
            tracing::info!(group = %state.group, "gives a piece to another group");
            self.tell_of_gift(state, task);
        }
    }
}

impl Move {
    fn target(&self) -> Option<&Name> {
        match &self.role {
            Role::Sending(to) | Role::Given(to) => Some(to),
            Role::Receiving => None,
        }
    }
}
