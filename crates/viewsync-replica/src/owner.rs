//! The owner's work in one term: it runs batches as they come, and gathers them into rounds.
//!
//! Every reply may rest on edits that are not settled, and on the belief that this member still owns the group. So it
//! is held until its round is settled, which shows both. Rounds are settled in order.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use viewsync_engine::{Context, Host, MAX_LOAN_BYTES, MAX_WRITE_BYTES, Version};
use viewsync_owners::{Apply, MAX_SPANNING_BYTES, Network, Ownership, Term};
use viewsync_proto::{Name, Refusal, Time, Uncommitted};

use crate::batch::{Answer, Batch, BatchId, LocalReplies, Outcome, Process, Replies};
use crate::batching::Batching;
use crate::deadlines::{Deadlines, MarkTime};
use crate::execution::{BRIEF, BRIEF_STEPS, Executed, Execution};
use crate::followed::{Followed, Unrecorded};
use crate::format::{self, Decision, Order, Record, SignedLoans, Stamp};
use crate::group_time::{GroupTime, Moment, Now};
use crate::handover::{Leave, Sender};
use crate::interface::Output;
use crate::lending;
use crate::long_requests::SharedLongRequests;
use crate::reply_cache::{Fate, reply_bytes};
use crate::request::Request;
use crate::state::State;

/// One poll begins no more work after this long, so that the server's other tasks run.
pub const TURN: Duration = Duration::from_millis(1);
/// A round of this size is full: it takes no more, and waits for no earlier one.
const ROUND_BYTES: usize = 128 << 10;
const MOST_ROUNDS: usize = 32;
/// Keys that nobody reads are removed this often, so that they share rounds.
const SWEEP_EVERY: Duration = Duration::from_millis(50);
/// A batch that has only requests for a moving piece may come straight back, so it is kept this long. For longer it
/// would hold up its router's batches for other pieces.
const PAUSED_BATCH_WAITS: Duration = Duration::from_millis(1);
/// A write is tried again this long after the disk had no room for one.
const DISK_FULL_FOR: Duration = Duration::from_millis(250);
/// Likewise for loans, after any refusal.
const SIGN_AGAIN_AFTER: Duration = Duration::from_millis(10);
/// No real fleet has this many in a term. To forget one would let in an attempt that its router has given up on.
const MOST_SESSIONS: usize = 1 << 20;
/// Covers a decision's own fields, and each record's.
const OVERHEAD_BYTES: usize = 64;

/// What a replica works with, for one poll.
pub struct Turn<'a> {
    pub group: &'a Name,
    pub seed: u64,
    pub long_requests: &'a SharedLongRequests,
    pub now: Moment,
    pub state: &'a mut State,
    pub time: &'a mut GroupTime,
    pub ownership: &'a mut Ownership,
    pub network: &'a mut dyn Network,
    pub outputs: &'a mut VecDeque<Output>,
}

/// A batch that has yet to be run.
struct Waiting {
    token: u64,
    batch: Batch,
    takes_the_time: bool,
    /// The first turn after it came.
    seen_at: Option<Time>,
}

/// A batch that has been run.
struct Held {
    /// `None` if it is here only in case it is sent again before its record has been applied.
    token: Option<u64>,
    id: BatchId,
    outcome: Outcome,
}

/// The round that batches are being added to. Its edits are in the engine.
#[derive(Default)]
struct Open {
    held: Vec<Held>,
    records: Vec<Record>,
    order: Option<Order>,
    /// It is a decision even if it has only a stamp.
    needs_stamp: bool,
    /// Of its records, and of its replies.
    record_bytes: usize,
    reply_bytes: usize,
}

struct Round {
    held: Vec<Held>,
    /// Until it has been applied here. It is empty if nothing changed.
    encoded: Bytes,
    apply: Apply,
    /// Where its edits end.
    end: Version,
    /// When it was sealed, unless it was full or is the first of its term.
    paced_at: Option<Time>,
    /// What settles it may then be older than a loss.
    spans_a_pause: bool,
    /// `None` until there has been room to send it.
    decision: Option<viewsync_owners::Decision>,
}

pub struct Owner {
    pub term: Term,
    waiting: VecDeque<Waiting>,
    /// For each session, the number and the attempt of the latest batch.
    latest: BTreeMap<u64, (u64, u32)>,
    followed: Followed,
    /// Batches that did nothing because of a paused piece, and when each joins a round.
    paused: VecDeque<(Time, Held)>,
    open: Open,
    rounds: VecDeque<Round>,
    /// It runs nothing until it has applied all that it has sent, since the engine or the halt does not reflect that.
    must_catch_up: bool,
    /// Since it began, last stood down or was paused. So every record that is in none of its rounds is settled too.
    has_settled_a_round: bool,
    /// Until then it changes nothing, and refuses writes.
    disk_full_until: Time,
    batching: Batching,
    next_sweep_at: Time,
    /// No round is begun before this only for the sake of loans. One that is refused would begin again at once.
    signs_at: Time,
    deadlines: Deadlines,
    /// Where the last round that it has settled ends.
    settled: Version,
    pub sender: Sender,
}

impl Owner {
    pub fn new(term: Term, members: usize) -> Owner {
        // At stable a term's first round is a broadcast, even if it is empty. So no read has to be.
        let (held, encoded, paced_at, decision) = Default::default();
        let rounds = [Round {
            held,
            encoded,
            apply: Apply::OnDelivery,
            end: Version(0),
            paced_at,
            spans_a_pause: false,
            decision,
        }]
        .into();
        let (waiting, latest, open, disk_full_until, next_sweep_at) = Default::default();
        let must_catch_up = true;
        Owner {
            term,
            waiting,
            latest,
            followed: Followed::default(),
            paused: VecDeque::new(),
            open,
            rounds,
            must_catch_up,
            has_settled_a_round: false,
            disk_full_until,
            batching: Batching::new(members),
            next_sweep_at,
            signs_at: Time::default(),
            deadlines: Deadlines::default(),
            settled: Version(0),
            sender: Sender::default(),
        }
    }

    pub fn next_round_at(&self) -> Time {
        self.batching.next_at()
    }

    pub fn submit(&mut self, token: u64, batch: Batch) {
        let takes_the_time = batch.runs.iter().any(|run| {
            run.caller.puts_back.is_some()
                || Request::all(&run.requests).any(|it| it.takes_the_time())
        });
        self.waiting.push_back(Waiting { token, batch, takes_the_time, seen_at: None });
    }

    /// This server has been paused, so it repeats no reply until a new round has shown that the group is still there.
    pub fn note_pause(&mut self) {
        self.has_settled_a_round = false;
        self.rounds.iter_mut().for_each(|round| round.spans_a_pause = true);
    }

    /// Where this decision's edits end, if it is the next that this owner has yet to apply.
    pub fn recognise(&mut self, encoded: &Bytes) -> Option<Version> {
        let round = self.rounds.iter_mut().find(|round| !round.encoded.is_empty())?;
        (std::mem::take(&mut round.encoded) == *encoded).then_some(round.end)
    }

    /// Answers every batch, and takes back the edits that have not been applied. If they stand after all, they are
    /// applied like anybody else's.
    pub fn stand_down(&mut self, state: &mut State, outputs: &mut VecDeque<Output>) {
        state.engine.discard();
        self.followed = Followed::default();
        (self.must_catch_up, self.has_settled_a_round) = (true, false);
        for round in self.rounds.drain(..) {
            let answer = match round.decision.map(|it| it.peek()) {
                None | Some(Some(Err(Uncommitted::Refused(_)))) => Answer::NotOwner,
                Some(_) => Answer::InDoubt,
            };
            let tokens = round.held.iter().filter_map(|held| held.token);
            outputs.extend(tokens.map(|token| Output::Answer(token, answer.clone())));
        }
        self.open.held.extend(self.paused.drain(..).map(|it| it.1));
        let unsent = std::mem::take(&mut self.open).held.into_iter().filter_map(|held| held.token);
        let undone = unsent.chain(self.waiting.drain(..).map(|it| it.token));
        outputs.extend(undone.map(|token| Output::Answer(token, Answer::NotOwner)));
        self.deadlines.take_back();
        self.sender.reset(state);
    }

    /// Answers the rounds that are settled. Nothing may be built on one that has failed, so call it before any work.
    /// Returns whether any round is over.
    pub fn answer(&mut self, state: &mut State, outputs: &mut VecDeque<Output>, now: Time) -> bool {
        let before = self.rounds.len();
        let outcome = |round: &Round| round.decision.as_ref()?.peek();
        while self.rounds.front().and_then(outcome) == Some(Ok(()))
            && let Some(round) = self.rounds.pop_front()
        {
            (self.has_settled_a_round, self.settled) = (!round.spans_a_pause, round.end);
            if let Some(began) = round.paced_at {
                self.batching.end_round(began, now, round.held.len() + self.open.held.len());
            }
            let era = state.era.age(now);
            let answer = |it: Held| Some(Output::Answer(it.token?, it.outcome.into_answer(era)));
            outputs.extend(round.held.into_iter().filter_map(answer));
        }
        if let Some(failure) = self.rounds.iter().find_map(|round| outcome(round)?.err()) {
            if failure == Uncommitted::Refused(Refusal::DiskFull) {
                self.disk_full_until = now + DISK_FULL_FOR;
            }
            self.signs_at = now + SIGN_AGAIN_AFTER;
            self.stand_down(state, outputs);
        }
        self.rounds.len() < before
    }

    /// Returns when it has more to do, if nothing else happens.
    pub fn work(&mut self, turn: &mut Turn) -> Time {
        if !turn.ownership.owns(self.term) {
            return Time::NEVER;
        }
        if self.must_catch_up
            && self.rounds.is_empty()
            && self.open.order.is_none()
            && !self.open.needs_stamp
        {
            self.must_catch_up = turn.ownership.unapplied(self.term).next().is_some();
        }
        // While the disk is full no write is run, and no round may be a decision.
        if !self.must_catch_up && turn.now.steady() >= self.disk_full_until {
            lending::take_over(turn.state, turn.ownership, self.term);
        }
        let ends_at = turn.state.host.stopwatch() + TURN;
        if self.is_full(turn) {
            self.send(turn);
        }
        for new in self.waiting.iter_mut().rev().take_while(|it| it.seen_at.is_none()) {
            new.seen_at = Some(turn.now.steady());
        }
        let stamp_at = self.keep_time(turn);
        let moves_at = self.move_keys(turn);
        let mut again_at = self.sweep(turn);
        let is_nearly_full = turn.state.max_memory_bytes.unwrap_or_default()
            < turn.state.engine.memory_bytes() + MAX_WRITE_BYTES;
        // No write is refused for room that expired keys take.
        let must_sweep_first = is_nearly_full && again_at <= turn.now.steady();
        while !must_sweep_first
            && let Some(since) =
                self.waiting.front().map(|it| it.seen_at.filter(|_| it.takes_the_time))
            && self.has_room(turn)
            && let Some(context) = self.context(turn, since)
            && let Some(Waiting { token, batch, .. }) = self.waiting.pop_front()
        {
            self.run(turn, context, token, &batch);
            if self.is_full(turn) {
                self.send(turn);
            }
            if turn.state.host.stopwatch() >= ends_at {
                again_at = turn.now.steady();
                if !self.waiting.is_empty() {
                    self.batching.expect_more(again_at);
                }
                break;
            }
        }
        let due = self.paused.partition_point(|it| it.0 <= turn.now.steady());
        self.open.held.extend(self.paused.drain(..due).map(|it| it.1));
        let moves_at = self.paused.front().map_or(moves_at, |it| it.0.min(moves_at));
        again_at = again_at.min(stamp_at).min(moves_at).min(self.send(turn));
        if self.deadlines.is_postponing() && !self.is_full(turn) {
            turn.now.steady()
        } else {
            again_at
        }
    }

    /// The time for a mark, which has none if no key has a deadline. `None` until it is known, and whatever has
    /// brought the deadlines into line with it is settled.
    pub fn time_for_mark(&mut self, turn: &mut Turn) -> Option<Option<MarkTime>> {
        if self.must_catch_up || self.deadlines.is_postponing() {
            return None;
        } else if turn.state.engine.next_deadline_ms().is_none() {
            return Some(None);
        }
        let Context { now_ms, expired_before_ms, .. } = self.context(turn, None)?;
        let stamp_ms = turn.time.of_deadlines(Now { latest_ms: now_ms as i64, ..Now::default() });
        let version = turn.state.engine.version().0;
        Some(Some(MarkTime { now_ms, expired_before_ms, stamp_ms, version }))
    }

    /// `None` until more clocks have been heard from, and the deadlines are in line with them. `since` is when the
    /// requests had come, if they may set a deadline.
    fn context(&mut self, turn: &mut Turn, since: Option<Time>) -> Option<Context> {
        let mut time = match (since, turn.state.engine.has_deadlines()) {
            (Some(since), _) => turn.time.after(since, turn.now)?,
            (None, true) => turn.time.now(turn.now)?,
            (None, false) => return Some(turn.context(turn.time.guess(turn.now))),
        };
        match self.deadlines.owed(turn.state, turn.time, time, turn.seed) {
            None => {
                turn.time.note_stamp(time.latest_ms);
                self.deadlines.stamp = Some(turn.stamp(turn.time.of_deadlines(time)));
            }
            // Reads go on, by the time from before the step.
            Some(step) if !self.may_write_unasked(turn) => time.earliest_ms -= step.by_ms,
            Some(step) => {
                // If its edits are refused, the owner must not begin again at once.
                let now = turn.now.steady();
                (self.next_sweep_at, self.deadlines.stamped_at) = (now + SWEEP_EVERY, now);
                self.deadlines.begin(step);
                return None;
            }
        }
        Some(turn.context(time))
    }

    /// Goes on postponing deadlines, or has a stamp sent if one is due. Returns when the next will be.
    fn keep_time(&mut self, turn: &mut Turn) -> Time {
        let now = turn.now.steady();
        if !self.is_full(turn)
            && let Some(at_ms) = self.deadlines.postpone_some(&mut turn.state.engine)
        {
            self.deadlines.stamp = Some(turn.stamp(at_ms));
            (self.open.needs_stamp, self.must_catch_up) = (true, true);
        }
        if self.deadlines.due_at(turn.state) <= now
            && self.may_write_unasked(turn)
            && self.context(turn, None).is_some()
        {
            (self.open.needs_stamp, self.deadlines.stamped_at) = (true, now);
        }
        Some(self.deadlines.due_at(turn.state)).filter(|at| *at > now).unwrap_or(Time::NEVER)
    }

    /// Goes on with a move of which this group is the source. Returns when it has more to do.
    fn move_keys(&mut self, turn: &mut Turn) -> Time {
        if !turn.state.is_movable {
            return Time::NEVER;
        }
        let needs_time = self.sender.has_report() && self.may_write_unasked(turn);
        let now_ms = needs_time.then(|| self.context(turn, None)).flatten().map(|it| it.now_ms);
        let leave = Leave { may_edit: self.may_write_unasked(turn), settled: self.settled, now_ms };
        let (again_at, needs_decision) =
            self.sender.poll(turn.state, turn.outputs, turn.now.steady(), leave);
        self.open.needs_stamp |= needs_decision;
        again_at
    }

    fn may_write_unasked(&self, turn: &Turn) -> bool {
        // What it has skipped may have given a key a longer life.
        let may_differ = turn.state.skipped.may_differ_from_others();
        !may_differ && self.has_room(turn) && turn.now.steady() >= self.disk_full_until
    }

    fn is_full(&self, turn: &Turn) -> bool {
        turn.state.engine.unsealed_bytes() + self.open.reply_bytes >= ROUND_BYTES
    }

    fn has_room(&self, turn: &Turn) -> bool {
        !self.must_catch_up && !self.is_full(turn) && !self.deadlines.is_postponing()
    }

    /// Removes some keys whose time is up. Returns when more will be due.
    fn sweep(&mut self, turn: &mut Turn) -> Time {
        if !self.may_write_unasked(turn) || turn.state.paused_piece.is_some() {
            return Time::NEVER;
        }
        let now = turn.now.steady();
        if turn.next_expiry().max(self.next_sweep_at) <= now {
            let Some(context) = self.context(turn, None) else { return Time::NEVER };
            if turn.state.engine.expire(&context) == 0 || turn.next_expiry() > now {
                self.next_sweep_at = now + SWEEP_EVERY;
            }
        }
        turn.next_expiry().max(self.next_sweep_at)
    }

    fn run(&mut self, turn: &mut Turn, context: Context, token: u64, batch: &Batch) {
        let mut answer = |token, answer| turn.outputs.push_back(Output::Answer(token, answer));
        if !self.admit(batch) {
            return answer(token, Answer::NotOwner);
        }
        self.followed.forget(batch.session);
        if let Some(earlier) = self.earlier_attempt(batch) {
            return earlier.token.replace(token).map_or((), |it| answer(it, Answer::InDoubt));
        }
        let outcome = match fate(turn.state, batch) {
            Fate::Forgotten => return answer(token, Answer::Forgotten),
            // A connection that keeps breaking may never outlast a round.
            Fate::Happened(outcome) if self.has_settled_a_round => {
                return answer(token, outcome.into_answer(turn.state.era.age(turn.now.steady())));
            }
            // Otherwise it waits for a round too, since an earlier owner's decision may not yet be at every member.
            Fate::Happened(outcome) => outcome,
            Fate::DidNotHappen if !self.followed.has_all_before(batch) => {
                tracing::debug!("passed over a batch, since one that it follows is not whole");
                Outcome::Replies(Replies::default())
            }
            Fate::DidNotHappen if predates_a_gain(turn.state, batch) => {
                tracing::debug!("turned back a batch that is older than a gain of pieces");
                Outcome::Replies(Replies { has_turned_back: Some(true), ..Replies::default() })
            }
            Fate::DidNotHappen => {
                let Executed { replies, lasting, order, .. } = self.execute(turn, context, batch);
                self.followed.note(batch, &replies, lasting.as_ref().map_or(0, Replies::count));
                if let Some(lasting) = lasting {
                    let edit_bytes = turn.state.engine.unsealed_bytes();
                    self.record_those_before(batch, edit_bytes);
                    let local = batch.local_replies.as_ref().map(|it| (it, batch.attempt));
                    self.record(batch.id(), batch.process, local, lasting, edit_bytes);
                }
                (self.open.order, self.must_catch_up) = (order, order.is_some());
                Outcome::Replies(replies)
            }
        };
        if let Outcome::Replies(replies) = &outcome {
            self.batching.note_requests(turn.now.steady() - batch.kept_back, replies.lengths.len());
            self.open.reply_bytes += replies.size();
        }
        let is_paused = turn.state.paused_piece.is_some();
        let comes_straight_back = matches!(&outcome, Outcome::Replies(it)
            if it.count() == 0 && (is_paused || it.has_turned_back()));
        let held = Held { token: Some(token), id: batch.id(), outcome };
        match comes_straight_back {
            true => self.paused.push_back((turn.now.steady() + PAUSED_BATCH_WAITS, held)),
            false => self.open.held.push(held),
        }
    }

    fn record_those_before(&mut self, batch: &Batch, edit_bytes: usize) {
        for Unrecorded { id, replies, local_replies } in self.followed.take_unrecorded(batch) {
            let local = local_replies.as_ref().map(|it| (it, 0));
            self.record(id, batch.process, local, replies.clone(), edit_bytes);
            self.open.held.push(Held { token: None, id, outcome: Outcome::Replies(replies) });
        }
    }

    /// Adds to the open round what any later owner needs to answer this batch again.
    fn record(
        &mut self,
        BatchId { session, number }: BatchId,
        process: Option<Process>,
        local_attempt: Option<(&LocalReplies, u32)>,
        lasting: Replies,
        edit_bytes: usize,
    ) {
        let mut record = Record { session, number, replies: None, local_attempt: None, process };
        let used = edit_bytes + MAX_LOAN_BYTES + self.open.record_bytes + 3 * OVERHEAD_BYTES;
        if let Some((local, attempt)) = local_attempt {
            local.put(attempt, lasting);
            record.local_attempt = Some(attempt);
        } else if used + lasting.size() <= MAX_SPANNING_BYTES {
            record.replies = Some(lasting);
        }
        self.open.record_bytes += OVERHEAD_BYTES + reply_bytes(&record);
        self.open.records.push(record);
    }

    fn execute(&mut self, turn: &mut Turn, mut context: Context, batch: &Batch) -> Executed {
        let now = turn.now.steady();
        if !turn.long_requests.lock().may_run(now, batch.session) {
            (context.time_limit, context.step_limit) = (BRIEF, BRIEF_STEPS);
        }
        let is_disk_full = now < self.disk_full_until;
        let executed =
            Execution::new(turn.state, turn.group, context, turn.long_requests, is_disk_full)
                .run(&batch.runs);
        turn.long_requests.lock().note_batch(
            now,
            batch.session,
            executed.took,
            !executed.put_off.is_empty(),
        );
        executed
    }

    /// Whether an attempt may be acted on: not if its router has since made a later one.
    fn admit(&mut self, batch: &Batch) -> bool {
        if self.latest.len() >= MOST_SESSIONS && !self.latest.contains_key(&batch.session) {
            return false;
        }
        let (latest, this) =
            (self.latest.entry(batch.session).or_default(), (batch.number, batch.attempt));
        std::mem::replace(latest, this.max(*latest)) < this
    }

    fn earlier_attempt(&mut self, batch: &Batch) -> Option<&mut Held> {
        let sealed = self.rounds.iter_mut().flat_map(|round| &mut round.held);
        let mut held = sealed.chain(&mut self.open.held).take_while(|_| batch.attempt > 0);
        held.find(|held| held.id == batch.id())
    }

    /// Sends the open round, if it is time. Returns when it will be, unless that depends on the rounds before it.
    fn send(&mut self, turn: &mut Turn) -> Time {
        let now = turn.now.steady();
        let is_empty = self.open.held.is_empty()
            && !self.open.needs_stamp
            && turn.state.engine.unsealed_bytes() == 0;
        let is_full = self.is_full(turn);
        if !self.send_last(turn)
            || is_empty && !turn.state.engine.has_unsealed_loans()
            || self.rounds.len() >= MOST_ROUNDS
        {
            return Time::NEVER;
        } else if is_empty && now < self.signs_at {
            return self.signs_at;
        }
        if !is_full {
            let under_way = self.rounds.iter().filter(|it| it.paced_at.is_some()).count();
            if let Some(due_at) = self.batching.put_off(now, under_way) {
                return due_at;
            }
            self.batching.begin_round(now, turn.network.steady_lateness());
        }
        self.seal(turn.state, (!is_full).then_some(now));
        self.send_last(turn);
        Time::NEVER
    }

    fn seal(&mut self, state: &mut State, paced_at: Option<Time>) {
        let Open { held, records, order, needs_stamp, record_bytes, .. } =
            std::mem::take(&mut self.open);
        let (bytes, edits) = (state.engine.unsealed_bytes() + record_bytes, state.engine.seal());
        let exclusive_halt = state.exclusive_halt_after(order);
        let stamp = self.deadlines.stamp.or(state.stamp).filter(|_| state.engine.has_deadlines());
        let loans =
            state.engine.seal_loans().map(|it| SignedLoans { term: self.term, changes: it.into() });
        let encoded = match edits.is_some() || loans.is_some() || order.is_some() || needs_stamp {
            true => format::encode(
                &Decision { edits: edits.as_deref(), records, order, exclusive_halt, stamp, loans },
                bytes,
            ),
            false => Bytes::new(),
        };
        // A member passes a message to its subscribers as it applies it, and cannot take that back.
        let apply = if state.host.take_published() {
            Apply::PromptlyOnceSettled
        } else {
            Apply::OnDelivery
        };
        let end = state.engine.version();
        self.rounds.push_back(Round {
            held,
            encoded,
            apply,
            end,
            paced_at,
            spans_a_pause: false,
            decision: None,
        });
    }

    /// Returns whether every round that is sealed has been sent.
    fn send_last(&mut self, turn: &mut Turn) -> bool {
        let Some(last) = self.rounds.back_mut().filter(|it| it.decision.is_none()) else {
            return true;
        };
        let (now, encoded) = (turn.now.steady(), last.encoded.clone());
        last.decision =
            turn.ownership.decide(turn.network, now, self.term, encoded, last.apply).ok();
        last.decision.is_some()
    }
}

/// As far as its router may be told.
fn fate(state: &mut State, batch: &Batch) -> Fate {
    match state.reply_cache.fate(batch) {
        Fate::Happened(outcome) if batch.spans_a_pause != Some(false) => {
            match (has_kept_keys(state, batch), outcome) {
                (true, outcome) => Fate::Happened(outcome.checked(true)),
                // Only a router that says so knows not to believe these.
                (false, outcome @ Outcome::Replies(_)) if batch.spans_a_pause.is_some() => {
                    Fate::Happened(outcome.checked(false))
                }
                (false, _) => Fate::Forgotten,
            }
        }
        fate => fate,
    }
}

/// Whether the batch's keys have been here ever since it was made. It errs only towards no.
fn has_kept_keys(state: &mut State, batch: &Batch) -> bool {
    let serves = |request: Request| {
        !matches!(request, Request::InPiece(..))
            && request.keys().iter().all(|key| state.engine.served_piece(key).is_some())
    };
    state.engine.note().is_none()
        || !batch.runs.is_empty()
            && batch.runs.iter().flat_map(|it| Request::all(&it.requests)).all(serves)
            && !predates_a_gain(state, batch)
}

/// An instruction is safe however late it is.
fn predates_a_gain(state: &mut State, batch: &Batch) -> bool {
    let is_instruction = |it: Request| matches!(it, Request::Instruction(_));
    state.is_movable
        && batch.gained.unwrap_or_default() < state.move_record().gained
        && !batch.runs.iter().flat_map(|it| Request::all(&it.requests)).all(is_instruction)
}

impl Turn<'_> {
    fn stamp(&self, at_ms: i64) -> Stamp {
        Stamp { at_ms, is_alone: self.time.is_alone, by: self.seed }
    }

    fn context(&self, time: Now) -> Context {
        Context {
            expired_before_ms: time.earliest_ms.max(0) as u64,
            seed: self.seed,
            allows_streams: self.state.allows_streams,
            has_reserve: self.state.has_reserve,
            max_memory_bytes: self.state.max_memory_bytes.unwrap_or_default(),
            eviction: self.state.eviction(),
            ..Context::at(time.latest_ms.max(0) as u64)
        }
    }

    /// A guess, so that a group whose keys all have time left asks nobody what the time is.
    fn next_expiry(&self) -> Time {
        let Some(deadline_ms) = self.state.engine.next_deadline_ms() else { return Time::NEVER };
        let now_ms = self.time.guess(self.now).earliest_ms.max(0) as u64;
        self.now.steady()
            + Duration::from_millis(deadline_ms.saturating_add(1).saturating_sub(now_ms))
    }
}
