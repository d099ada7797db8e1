//! A command that waits, such as `BLPOP`.
//!
//! No group knows who waits. The command is an ordinary request, which takes something or says that there is nothing.
//! In that case the connection sleeps until [its cue](crate::feed::Cue), and then routes the command afresh. So each
//! try happens once, like any write, and between tries a change of owner or a move has nothing to lose.
//!
//! Later commands do not start meanwhile. But the connection is still read from, so that it is seen to hang up.
//! A [look at its socket](super::presence) comes before each try, and before a pop's reply. If the client has gone
//! between the two, what was popped is put back. So it is if the client is told `INDOUBT` although this server knows.

use std::time::Duration;

use viewsync_engine::{Command, Receipt, Wait};
use viewsync_proto::Time;
use viewsync_replica::request;
use viewsync_resp::{Protocol, Value};

use super::backlog::{Backlog, Kind};
use super::{Connection, Context, Halt, Outcome, Stage, fail};
use crate::Stats;
use crate::feed::Cue;
use crate::net::{GroupId, Net};
use crate::timing::{PUTTING_BACK_LASTS, TICK};

const NO_ROOM: &str = "ERR the commands that wait at this server would come to more than 16 MiB";

pub struct Waiting {
    command: &'static Command,
    wait: Wait,
    ends_at: Time,
    state: State,
    debt: Debt,
    /// The reply to this try, if that has waited out a pause of this server, and has yet to be confirmed.
    unconfirmed: Option<Vec<u8>>,
}

impl Waiting {
    pub(super) fn note_unconfirmed(&mut self, slot: u64, reply: &[u8]) {
        if self.state == State::Trying(slot) && self.wait.pops() {
            self.unconfirmed = Some(reply.into());
        }
    }
}

/// What is to be put back.
#[derive(Default)]
struct Debt {
    /// An owner of 0.4.0 gives none, and is owed nothing.
    receipt: Option<Receipt>,
    /// The last is the next.
    commands: Vec<Vec<Vec<u8>>>,
    sent_at: Time,
    gives_up_at: Option<Time>,
    is_refused: bool,
    /// What its client is told afterwards.
    error: Option<Vec<u8>>,
}

impl Debt {
    fn note_reply(&mut self, reply: &[u8]) {
        let is_for_now = |code: &&str| reply.starts_with(code.as_bytes());
        self.is_refused = Some(self.sent_at) < self.gives_up_at
            && ["-OOM", "-MISCONF", "-CLUSTERDOWN", "-BUSY"].iter().any(is_for_now);
        if !self.is_refused && self.commands.pop().is_some() && reply.starts_with(b"-") {
            let why = reply.trim_ascii_end().escape_ascii();
            tracing::warn!(%why, "may not have put back what a client popped as it hung up");
        }
    }
}

#[derive(PartialEq)]
enum State {
    /// A request is under way, with this slot.
    Trying(u64),
    Probing(u64),
    FoundNothing,
    /// The probe has found something, or the cue says so.
    MustTry,
    /// A pop has had this reply, which the client gets if it is still there.
    Holding(Vec<u8>),
    Owing,
    PuttingBack(u64),
    Answered,
}

impl Connection {
    /// The command's first try has just been sent.
    pub(super) fn block(&mut self, cx: &Context, command: &'static Command, wait: Wait) {
        let longest = Duration::from_secs(u32::MAX.into());
        let ends_at = cx.net.clock.running + wait.timeout.unwrap_or(longest).min(longest);
        let state = State::Trying(self.last_slot);
        self.waiting = Some(Box::new(Waiting {
            command,
            wait,
            ends_at,
            state,
            debt: Debt::default(),
            unconfirmed: None,
        }));
    }

    pub(super) fn is_probe(&self, slot: u64) -> bool {
        self.waiting.as_ref().is_some_and(|it| it.state == State::Probing(slot))
    }

    /// Gives what the client is to get of the reply for this slot.
    pub(super) fn handle_blocked_reply<'a>(&mut self, slot: u64, mut reply: &'a [u8]) -> &'a [u8] {
        let is_probe = self.is_probe(slot);
        let Some(waiting) = &mut self.waiting else { return reply };
        let is_error = reply.starts_with(b"-");
        if waiting.state == State::PuttingBack(slot) {
            waiting.debt.note_reply(reply);
            waiting.state = State::Owing;
            return b"";
        } else if !is_probe && waiting.state != State::Trying(slot) {
            return reply;
        }
        if let Some(unconfirmed) = waiting.unconfirmed.take().filter(|_| is_error) {
            let mut taken = &unconfirmed[..];
            waiting.debt.receipt = Receipt::take(&mut taken);
            (waiting.debt.commands, waiting.state) = (waiting.wait.undoing(taken), State::Owing);
            waiting.debt.error = Some(reply.into());
            return b"";
        }
        waiting.debt.receipt = Receipt::take(&mut reply);
        waiting.state = match waiting.wait.note_reply(reply) {
            true => State::FoundNothing,
            false if is_error => State::Answered,
            false if is_probe => State::MustTry,
            false if waiting.wait.pops() && !reply.is_empty() => State::Holding(reply.into()),
            false => State::Answered,
        };
        if waiting.state == State::Answered { reply } else { b"" }
    }

    /// If this slot's reply is a pop that the client has yet to get, it is put back, and the client gets this error.
    pub(super) fn retract_pop(&mut self, slot: u64, error: &[u8]) {
        if let Some(waiting) = self.waiting.as_mut().filter(|_| slot == self.last_slot)
            && let State::Holding(reply) = &waiting.state
        {
            waiting.debt.commands = waiting.wait.undoing(reply);
            (waiting.debt.error, waiting.state) = (Some(error.into()), State::Owing);
        }
    }

    /// Does what is due. Fails if that has to be done later.
    pub(super) fn go_on_waiting(&mut self, cx: &mut Context) -> Option<()> {
        let Some(mut waiting) = self.waiting.take() else { return Some(()) };
        let outcome = self.wait(cx, &mut waiting);
        if let Err(Halt::Error(error)) = outcome {
            self.say(cx, error);
        } else if waiting.state != State::Answered {
            self.waiting = Some(waiting);
            return outcome.ok();
        }
        cx.feeds.waiters.remove(self.id());
        self.presence.spend();
        self.forget_lateness(cx.net.clock.running);
        Some(())
    }

    fn wait(&mut self, cx: &mut Context, waiting: &mut Waiting) -> Outcome {
        let (client, now) = (self.id(), cx.net.clock.running);
        if let State::Holding(reply) = &waiting.state {
            if self.stage == Stage::Open {
                // Behind an earlier reply it could be neither written nor put back.
                self.once_settled()?;
                self.await_presence(cx)?;
                self.outbox.answer(reply);
                (self.has_popped, waiting.state) = (true, State::Answered);
                return Ok(());
            }
            self.give_up();
            waiting.debt.commands = waiting.wait.undoing(reply);
            if waiting.debt.receipt.is_none() {
                tracing::warn!(
                    "an owner of 0.4.0 cannot put back what a client popped as it hung up"
                );
            }
            waiting.state = State::Owing;
        }
        if waiting.state == State::Owing {
            waiting.state = self.put_back(cx, &mut waiting.debt)?;
            return Ok(());
        } else if !matches!(waiting.state, State::FoundNothing | State::MustTry) {
            return Ok(());
        } else if self.stage > Stage::Open {
            // As in Redis, it gets no reply. Nor may a later command take anything for it.
            waiting.state = State::Answered;
            self.give_up();
            return Ok(());
        } else if now >= waiting.ends_at {
            let is_resp3 = self.handshake.protocol == Protocol::Resp3;
            self.outbox.answer(if is_resp3 { b"_\r\n" } else { b"*-1\r\n" });
            waiting.state = State::Answered;
            return Ok(());
        } else if !cx.feeds.waiters.has(client) && !cx.feeds.add_waiter(client, &waiting.wait) {
            return fail(NO_ROOM);
        }
        let cue = match waiting.state {
            State::FoundNothing => cx.feeds.waiters.cue(client),
            _ => Cue::Try,
        };
        match cue {
            Cue::Sleep => cx.feeds.waiters.sleep(client, now, waiting.ends_at),
            Cue::Try => {
                waiting.state = State::MustTry;
                self.await_leave_to_try(cx, &waiting.wait)?;
                waiting.state = self.look_again(cx, waiting, cue)?;
                self.presence.spend();
            }
            _ => waiting.state = self.look_again(cx, waiting, cue)?,
        }
        Ok(())
    }

    /// Succeeds once whatever a try takes can be expected to reach the client.
    pub(super) fn await_leave_to_try(&mut self, cx: &mut Context, wait: &Wait) -> Outcome {
        if cx.is_stopping && wait.pops() && self.stage == Stage::Open {
            return Err(Halt::Later);
        }
        self.await_presence(cx)
    }

    fn put_back(&mut self, cx: &mut Context, debt: &mut Debt) -> Outcome<State> {
        let Some((words, _)) = debt.commands.last().zip(debt.receipt) else {
            debt.error.iter().for_each(|it| self.outbox.answer(it));
            return Ok(State::Answered);
        };
        let now = cx.net.clock.running;
        if debt.is_refused && now - debt.sent_at < TICK {
            return Err(Halt::Later);
        }
        let words = Vec::from_iter(words.iter().map(Vec::as_slice));
        let command = Command::resolve(&words).or_else(|it| fail(it.text()))?;
        let id = self.group_of(cx, words[1])?;
        debt.sent_at = now;
        debt.gives_up_at.get_or_insert(now + PUTTING_BACK_LASTS);
        self.forget_lateness(now);
        self.send(cx, id, Kind::Command(command), true, &words, |out| {
            request::command(out, &words)
        });
        Ok(State::PuttingBack(self.last_slot))
    }

    /// The slot of the command that is doing so.
    pub(super) fn putting_back(&self) -> Option<(u64, Receipt)> {
        let waiting = self.waiting.as_ref()?;
        let State::PuttingBack(slot) = waiting.state else { return None };
        Some((slot, waiting.debt.receipt?))
    }

    fn look_again(&mut self, cx: &mut Context, waiting: &Waiting, cue: Cue) -> Outcome<State> {
        let mut words = Vec::from_iter(waiting.wait.words.iter().map(Vec::as_slice));
        let mut command = waiting.command;
        self.follow_user_or_end()?;
        self.check_permitted(cx, command, &words)?;
        let id = self.span_of(cx, command.keys(&words))?.group(cx)?;
        if cue == Cue::Try {
            self.track_reads(cx, command, &words)?;
        } else {
            words = waiting.wait.probe.iter().map(Vec::as_slice).collect();
            command =
                Command::resolve(&words).map_err(|it| Halt::Error(Value::error(it.to_string())))?;
        }
        cx.feeds.waiters.clear_cue(self.id());
        self.forget_lateness(cx.net.clock.running);
        self.send(cx, id, Kind::Command(command), command.writes, &words, |out| {
            request::command(out, &words)
        });
        Ok(if cue == Cue::Try {
            State::Trying(self.last_slot)
        } else {
            State::Probing(self.last_slot)
        })
    }

    /// It has asked to wait, so its requests count as arriving now.
    fn forget_lateness(&mut self, now: Time) {
        self.lag.begin_again(now);
        self.read_at = now;
    }

    /// Whether something may have been popped for it, and be neither answered nor put back.
    pub fn may_hold_a_pop(&self) -> bool {
        self.waiting.as_ref().is_some_and(|it| {
            it.wait.pops()
                && matches!(
                    it.state,
                    State::Trying(_) | State::Holding(_) | State::Owing | State::PuttingBack(_)
                )
        })
    }

    /// Its driver has closed it. Returns whether it must last, since it may have something to put back.
    pub fn outlast_client(&mut self) -> bool {
        self.is_closed = self.may_hold_a_pop();
        (self.input, self.parser) = Default::default();
        self.give_up();
        self.is_closed
    }

    /// Whether a try is unanswered, and its client has hung up.
    pub fn has_left_a_try(&self) -> bool {
        self.stage > Stage::Open
            && self.waiting.as_ref().is_some_and(|it| matches!(it.state, State::Trying(_)))
    }

    /// Drops a try that is about to be sent, if its client has hung up while it waited for the group.
    pub fn withdraw_try(&mut self, net: &Net, stats: &mut Stats, id: GroupId) {
        if self.has_left_a_try()
            && let Some(last) = self.backlogs.get(&id).and_then(|it| it.requests.back())
            && self.waiting.as_ref().is_some_and(|it| it.state == State::Trying(last.slot))
            && let Some(request) = self.backlogs.get_mut(&id).and_then(Backlog::withdraw_last)
        {
            self.finish(net, stats, id, request, b"");
            self.give_up();
        }
    }
}
