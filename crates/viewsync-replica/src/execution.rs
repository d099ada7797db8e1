//! Runs one batch, at the owner or by [a mark](crate::marks): what a group lets each caller do, and the replies.

use std::time::Duration;

use viewsync_engine::{Command, Context, Host, PREFETCH_BATCH, Protocol};
use viewsync_proto::{Epoch, Name};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::batch::{Caller, Replies, Run};
use crate::era::{Operator, halt_reply};
use crate::format::Order;
use crate::handover::obey;
use crate::lending;
use crate::long_requests::SharedLongRequests;
use crate::reach::{Beyond, Reach};
use crate::refusal;
use crate::request::{Request, Watch, Words};
use crate::state::State;
use crate::touched::Touched;

/// A batch ends early once it has run for this long, or its replies or its edits have come to this much.
const LONGEST_BATCH: Duration = Duration::from_millis(5);
const BATCH_BYTES: usize = 1 << 20;
/// What is left of a batch waits for a whole round, so ordinary requests earn it more time, up to three times as much.
const TIME_PER_REQUEST: Duration = Duration::from_micros(4);
/// The stopwatch is read after every request that may have been slow, and after so many others.
const QUICK_REQUESTS_UNTIMED: usize = 16;
/// With this for its time limit, a request that needs more is not refused, but put off.
pub const BRIEF: Duration = Duration::from_micros(300);
pub const BRIEF_STEPS: usize = 200_000;
/// Likewise.
pub const TRIAL: Duration = Duration::from_millis(8);
pub const TRIAL_STEPS: usize = 2_000_000;

/// What has come of a batch, beside the edits in the engine.
pub struct Executed {
    pub replies: Replies,
    /// If anything changed: the replies as far as each run's last change.
    pub lasting: Option<Replies>,
    /// Nothing more may be run until this has been applied.
    pub order: Option<Order>,
    pub took: Duration,
    /// The runs that stopped at a request which got no reply.
    pub put_off: Vec<usize>,
    /// Whether any request outlasted a brief try or a trial.
    pub has_timed_out: bool,
}

pub struct Execution<'a> {
    state: &'a mut State,
    group: &'a Name,
    context: Context,
    long_requests: &'a SharedLongRequests,
    /// The owner has then taken back all its edits, and makes none.
    is_disk_full: bool,
    lengths: Vec<u32>,
    bytes: Vec<u8>,
    order: Option<Order>,
    /// These do not end the batch, so that brief requests still pass.
    failed_trials: u32,
    has_timed_out: bool,
    has_turned_back: bool,
    /// Whether the present request can do more than remove keys whose time is up.
    may_write: bool,
}

/// Why a request is not run.
enum Bar {
    /// It gets this error.
    Refused(String),
    /// It gets no reply, since its router has yet to hear of the group's era.
    OtherEra,
    /// It is the operator's or has to do with stamps, and this is not the owner.
    NotOwner,
    /// It gets none either, while its piece is paused for a move.
    Paused,
    /// Nor if its piece is another group's. Its router is told which.
    Elsewhere,
}

impl<'a> Execution<'a> {
    pub fn new(
        state: &'a mut State,
        group: &'a Name,
        context: Context,
        long_requests: &'a SharedLongRequests,
        is_disk_full: bool,
    ) -> Execution<'a> {
        let (lengths, bytes) = (Vec::with_capacity(32), Vec::with_capacity(512));
        Execution {
            state,
            group,
            context,
            long_requests,
            is_disk_full,
            lengths,
            bytes,
            order: None,
            failed_trials: 0,
            has_timed_out: false,
            has_turned_back: false,
            may_write: false,
        }
    }

    pub fn run(mut self, runs: &[Run]) -> Executed {
        let began = self.state.host.stopwatch();
        let most_edit_bytes = self.state.engine.unsealed_bytes() + BATCH_BYTES;
        let numbered = runs.iter().enumerate();
        let mut requests = numbered.flat_map(|(at, run)| {
            Request::all_with_rules(&run.requests).map(move |(it, rules)| (at, it, rules))
        });
        let (mut counts, mut lasting, mut edits) = (vec![0; runs.len()], Vec::new(), Vec::new());
        let (mut next, mut put_off) = (Vec::new(), Vec::new());
        'batch: loop {
            next.clear();
            next.extend(requests.by_ref().take(PREFETCH_BATCH));
            self.state.engine.prefetch(next.iter().filter_map(|(_, it, _)| it.likely_key()));
            for &(at, ref request, rules) in &next {
                let version = self.state.engine.version();
                self.state.engine.act_as(rules);
                if put_off.last() == Some(&at) {
                    continue;
                } else if !put_off.is_empty()
                    && self.context.is_owner
                    && self.long_requests.lock().awaits_its_turn(digest(request))
                {
                    // Even brief tries of many would take the whole batch's time.
                    put_off.push(at);
                } else if self.answer(&runs[at].caller, request) {
                    counts[at] += 1;
                } else {
                    put_off.push(at);
                }
                if self.state.engine.version() != version || self.order.is_some() {
                    if self.state.engine.horizon() > version
                        && !matches!(request, Request::Instruction(..))
                    {
                        let user = rules.map(|it| tracing::field::display(it.user()));
                        tracing::warn!(group = %self.group, user, "flushing every key");
                    }
                    lasting.resize(at + 1, 0);
                    lasting[at] = counts[at];
                    edits.resize(at + 1, 0);
                    edits[at] += 1;
                }
                let may_be_late = !self.state.engine.was_quick()
                    || self.lengths.len().is_multiple_of(QUICK_REQUESTS_UNTIMED);
                if self.order.is_some()
                    || self.bytes.len() >= BATCH_BYTES
                    || self.state.engine.unsealed_bytes() >= most_edit_bytes
                    || may_be_late && self.state.host.stopwatch() >= began + self.time_allowed()
                {
                    break 'batch;
                }
            }
            if next.len() < PREFETCH_BATCH {
                break;
            }
        }
        self.state.engine.act_as(None);
        self.state.engine.end_batch();
        let (lengths, bytes) = (self.lengths, self.bytes.into());
        let has_turned_back = self.has_turned_back.then_some(true);
        let replies = Replies {
            counts,
            lengths,
            bytes,
            edits: Some(edits),
            has_turned_back,
            is_checked: None,
        };
        let lasting = (!lasting.is_empty()).then(|| replies.cut_to(lasting));
        let took = self.state.host.stopwatch().saturating_sub(began);
        Executed {
            replies,
            lasting,
            order: self.order,
            took,
            put_off,
            has_timed_out: self.has_timed_out,
        }
    }

    fn time_allowed(&self) -> Duration {
        (LONGEST_BATCH + TIME_PER_REQUEST * self.lengths.len() as u32).min(3 * LONGEST_BATCH)
            + TRIAL * self.failed_trials
    }

    /// Returns whether it got a reply. If not, it did nothing, and its router sends it again.
    fn answer(&mut self, caller: &Caller, request: &Request) -> bool {
        let (version, start) = (self.state.engine.version(), self.bytes.len());
        self.context.protocol = if caller.speaks_resp3 { Protocol::Resp3 } else { Protocol::Resp2 };
        self.context.author = caller.author;
        let uses_receipts = caller.wants_receipts == Some(true) || caller.puts_back.is_some();
        self.context.term = self
            .state
            .owned_term
            .filter(|_| uses_receipts)
            .map(|it| lending::nonce(self.group, it));
        match self.check(caller, request) {
            Ok(command) if caller.wants_touched_keys == Some(true) => {
                *self.state.host.touched() = Some(Touched::default());
                self.carry_out(caller, request, command);
                let touched = self.state.host.touched().take().unwrap_or_default();
                self.bytes.splice(start..start, touched.encode());
            }
            Ok(command) => self.carry_out(caller, request, command),
            Err(Bar::Refused(why)) if self.context.is_owner => self.write_error(&why),
            Err(bar) => {
                self.has_turned_back |= matches!(bar, Bar::Elsewhere);
                return false;
            }
        }
        let has_timed_out = self.state.engine.take_timeout();
        if self.state.engine.take_need_of_owner() {
            self.bytes.truncate(start);
            return false;
        } else if has_timed_out && self.context.time_limit <= TRIAL {
            self.bytes.truncate(start);
            self.has_timed_out = true;
            return self.context.time_limit == BRIEF && self.answer_on_trial(caller, request);
        } else if self.context.time_limit > TRIAL && !self.state.engine.was_quick() {
            self.long_requests.lock().note_turn(|| digest(request));
        }
        // To find that a key's time is up is to write.
        if self.is_disk_full && self.state.engine.version() != version {
            self.state.engine.discard();
            self.bytes.truncate(start);
            self.write_error(&refusal::disk_full(self.group));
        }
        if self.may_write && self.state.engine.version() != version {
            let own_halt = caller.operator.and_then(|it| it.own_halt);
            self.state.exclusive_halt.take_if(|number| Some(*number) != own_halt);
        }
        self.lengths.push((self.bytes.len() - start) as u32);
        true
    }

    fn answer_on_trial(&mut self, caller: &Caller, request: &Request) -> bool {
        if !self.long_requests.lock().may_try(|| digest(request)) {
            return false;
        }
        let (brief, idle_before) = (self.context, self.idle_time());
        self.context = Context { time_limit: TRIAL, step_limit: TRIAL_STEPS, ..brief };
        let is_answered = self.answer(caller, request);
        self.context = brief;
        if !is_answered {
            self.failed_trials += 1;
            let was_fair = self.idle_time() < idle_before + TRIAL / 2;
            self.long_requests.lock().note_failed_trial(TRIAL, was_fair.then(|| digest(request)));
        }
        is_answered
    }

    /// Grows while this thread is kept from its processor.
    fn idle_time(&self) -> Duration {
        let host = &self.state.host;
        host.processor_time().map_or(Duration::ZERO, |busy| host.stopwatch().saturating_sub(busy))
    }

    /// Gives the request's last command, so that it need not be resolved again.
    fn check(
        &mut self,
        caller: &Caller,
        request: &Request,
    ) -> Result<Option<&'static Command>, Bar> {
        if !self.context.is_owner
            && (caller.operator.is_some() || self.may_use_stamps(caller, request))
        {
            return Err(Bar::NotOwner);
        }
        let is_unassigned = self.state.awaits_pieces().is_some();
        let (state, refuse) =
            (&*self.state, |why: fn(&Name) -> String| Err(Bar::Refused(why(self.group))));
        let (mut writes, mut reach, mut last) = (false, Reach::new(state, request), None);
        let mut look_at = |words: &Words| {
            // The engine has the error for one that cannot be resolved.
            if let Ok(command) = Command::resolve(words) {
                last = Some(command);
                writes |= command.writes;
                reach.add_command(command, words);
            }
        };
        match request {
            Request::Command(words) | Request::InPiece(_, words) => look_at(words),
            Request::Transaction { commands, watched } => {
                commands.iter().for_each(look_at);
                watched.iter().for_each(|(key, _)| reach.add_key(key));
            }
            Request::Watch(keys) => keys.iter().for_each(|key| reach.add_key(key)),
            Request::Order(..) if is_unassigned || state.will_await_pieces() => {
                return refuse(refusal::unassigned);
            }
            Request::Order(order, epoch) => {
                return self.check_order(caller, *order, *epoch).map(|()| None);
            }
            Request::Instruction(_) if state.skipped.may_differ_from_others() => {
                return refuse(refusal::unmovable);
            }
            Request::Instruction(_) => {
                self.may_write = false;
                return Ok(None);
            }
        }
        self.may_write = writes;
        let beyond = reach.confine(request, last).err();
        if matches!(beyond, Some(Beyond::Elsewhere)) && !is_unassigned {
            return Err(Bar::Elsewhere);
        } else if state.is_halted && caller.operator.is_none() {
            return refuse(refusal::halted);
        } else if state.is_halted && !writes && !caller.is_trusted_operator() {
            return refuse(refusal::from_outside);
        } else if is_unassigned && reach.touches_keys() {
            return refuse(refusal::unassigned);
        } else if let Some(beyond) = beyond {
            return Err(if let Beyond::Refused(why) = beyond {
                Bar::Refused(why)
            } else {
                Bar::Paused
            });
        } else if writes && self.is_disk_full {
            return refuse(refusal::disk_full);
        }
        let Some(operator) = caller.operator.filter(|_| writes) else { return Ok(last) };
        match operator.refill {
            _ if operator.era != state.era.id() => Err(Bar::OtherEra),
            _ if operator.is_outdated => refuse(refusal::outdated),
            // Nothing tells it from a refill that is late, or was meant for another group.
            _ if !state.is_halted => refuse(refusal::not_halted),
            // The other members could not apply its edits.
            _ if state.skipped.may_differ_from_others() => refuse(refusal::halted),
            None => refuse(refusal::unnamed),
            Some(named) if !self.names_this_halt(caller, named) => {
                refuse(refusal::refills_another_epoch)
            }
            Some(_) if self.is_displaced(operator) => refuse(refusal::displaced),
            // This comes last, since after any other refusal a member would not help.
            Some(_) if !caller.is_trusted_operator() => refuse(refusal::from_outside),
            Some(_) => Ok(last),
        }
    }

    fn is_displaced(&self, operator: Operator) -> bool {
        operator.own_halt.is_some() && operator.own_halt != self.state.exclusive_halt
    }

    fn check_order(&self, caller: &Caller, order: Order, epoch: Epoch) -> Result<(), Bar> {
        if !self.state.has_had_epoch(epoch) {
            Err(Bar::Refused(refusal::NAMES_ANOTHER_EPOCH.into()))
        } else if self.is_disk_full {
            Err(Bar::Refused(refusal::disk_full(self.group)))
        } else if caller.operator.is_some_and(|it| it.has_rival) && !self.state.is_halted {
            Ok(())
        } else if order == Order::Halt && !self.state.is_halted && self.state.engine.key_count() > 0
        {
            Err(Bar::Refused(refusal::not_empty(self.group)))
        } else {
            caller.operator.map_or(Ok(()), |operator| self.check_not_late(operator, order))?;
            match self.state.is_halted && !self.names_this_halt(caller, epoch) {
                true => Err(Bar::Refused(refusal::NAMES_ANOTHER_EPOCH.into())),
                false if caller.is_trusted_operator() => Ok(()),
                false => Err(Bar::Refused(refusal::from_outside(self.group))),
            }
        }
    }

    /// A connection that has sent the `HALT` itself goes on with the epoch from before.
    fn names_this_halt(&self, caller: &Caller, named: Epoch) -> bool {
        let has_halted = caller.operator.is_some_and(|it| it.own_halt.is_some());
        Some(named) == self.state.epoch_of_halt() || has_halted && self.state.has_had_epoch(named)
    }

    fn check_not_late(&self, operator: Operator, order: Order) -> Result<(), Bar> {
        let is_idle = order == Order::Resume && !self.state.is_halted;
        if order == Order::Resume && self.is_displaced(operator) {
            Err(Bar::Refused(refusal::displaced(self.group)))
        } else if is_idle || self.state.era.halts() == 0 {
            Ok(())
        } else if operator.era != self.state.era.id() {
            Err(Bar::OtherEra)
        } else if operator.is_outdated {
            Err(Bar::Refused(refusal::outdated(self.group)))
        } else {
            Ok(())
        }
    }

    /// What a watch has for its nonce.
    fn nonce_of_watches(&self) -> u64 {
        // Groups that were started together may have the same nonce, and a watched key may move between them.
        let nonce = self.state.epoch.unwrap_or_default().nonce;
        if self.state.is_movable { xxh3_64_with_seed(self.group.as_bytes(), nonce) } else { nonce }
    }

    /// Likewise for a stamp. Only this owner knows it, so to void stamps needs no edit: no other would take them.
    fn nonce_of_stamps(&self, key: &[u8]) -> u64 {
        let owner = minicbor::to_vec((self.group, self.state.owned_term));
        xxh3_64_with_seed(
            &owner.expect("writing to a Vec cannot fail"),
            self.state.engine.voidings(key),
        )
    }

    fn may_use_stamps(&self, caller: &Caller, request: &Request) -> bool {
        match request {
            Request::Watch(_) => caller.wants_stamps == Some(true),
            Request::Transaction { watched, .. } => {
                watched.iter().any(|(_, it)| it.epoch_nonce != self.nonce_of_watches())
            }
            _ => false,
        }
    }

    fn carry_out(&mut self, caller: &Caller, request: &Request, command: Option<&Command>) {
        let is_void = |(key, watch): &(&[u8], Watch)| {
            watch.epoch_nonce != self.nonce_of_watches()
                && watch.epoch_nonce != self.nonce_of_stamps(key)
        };
        let has_void_watch =
            matches!(request, Request::Transaction { watched, .. } if watched.iter().any(is_void));
        let epoch_nonce = match request {
            Request::Watch(keys) if caller.wants_stamps == Some(true) && keys.len() == 1 => {
                self.nonce_of_stamps(keys[0])
            }
            Request::Watch(_) => self.nonce_of_watches(),
            _ => 0,
        };
        let (engine, context) = (&mut self.state.engine, &self.context);
        let reply = match request {
            Request::Command(words) | Request::InPiece(_, words) => {
                match (caller.puts_back, command) {
                    (Some(receipt), _) => engine.put_back(context, words, receipt),
                    (None, Some(command)) => engine.execute_resolved(context, command, words),
                    (None, None) => engine.execute(context, words),
                }
            }
            Request::Watch(keys) => match engine.watch(context, keys) {
                Ok(version) => &Watch { epoch_nonce, version }.to_reply(),
                Err(error) => return self.write_error(&error.to_string()),
            },
            Request::Transaction { .. } if has_void_watch => {
                if context.protocol == Protocol::Resp3 { &b"_\r\n"[..] } else { b"*-1\r\n" }
            }
            Request::Transaction { watched, commands } => {
                let watched =
                    Vec::from_iter(watched.iter().map(|(key, watch)| (*key, watch.version)));
                engine.transact(context, &watched, commands)
            }
            Request::Instruction(instruction) => {
                let (report, halts) = obey(self.state, context, instruction);
                if halts {
                    self.order_halt();
                }
                &minicbor::to_vec(report).expect("writing to a Vec cannot fail")
            }
            Request::Order(Order::Halt, _) => {
                self.order_halt();
                &halt_reply(self.state.ordered_halt)[..]
            }
            Request::Order(Order::Resume, _) => {
                self.order = Some(Order::Resume);
                b"+OK\r\n"
            }
        };
        self.bytes.extend_from_slice(reply);
    }

    fn order_halt(&mut self) {
        let age_ms = self.context.now_ms.abs_diff(self.state.epoch.unwrap_or_default().round);
        self.state.ordered_halt = self.state.era.next_halt_number(age_ms);
        self.order = Some(Order::Halt);
    }

    fn write_error(&mut self, why: &str) {
        ["-", why, "\r\n"].iter().for_each(|it| self.bytes.extend_from_slice(it.as_bytes()));
    }
}

/// Stands for its last commands' names and first arguments.
fn digest(request: &Request) -> u64 {
    let (commands, seed) = match request {
        Request::Command(words) | Request::Watch(words) | Request::InPiece(_, words) => {
            (std::slice::from_ref(words), 0)
        }
        Request::Transaction { commands, .. } => (&commands[..], 1),
        Request::Order(..) | Request::Instruction(_) => return 0,
    };
    let words = commands.iter().rev().take(16).flat_map(|words| words.iter().take(16));
    words.fold(seed, |so_far, word| xxh3_64_with_seed(word, so_far))
}
