//! A command that waits, such as `BLPOP`.
//!
//! No group knows who waits. The command is an ordinary request, which takes something or says that there is nothing.
//! In that case the connection sleeps until [its cue](crate::feed::Cue), and then routes the command afresh. So each
//! try happens once, like any write, and between tries a change of owner or a move has nothing to lose.
//!
//! Later commands do not start meanwhile. But the connection is still read from, so that it is seen to hang up.

use std::time::Duration;

use viewsync_engine::{Command, Wait};
use viewsync_proto::Time;
use viewsync_replica::request;
use viewsync_resp::{Protocol, Value};

use super::backlog::{Backlog, Kind};
use super::{Connection, Context, Halt, Outcome, Stage, fail};
use crate::Stats;
use crate::feed::Cue;
use crate::net::{GroupId, Net};

const NO_ROOM: &str = "ERR the commands that wait at this server would come to more than 16 MiB";

pub struct Waiting {
    command: &'static Command,
    wait: Wait,
    ends_at: Time,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// A request is under way, with this slot.
    Trying(u64),
    Probing(u64),
    FoundNothing,
    /// The probe has found something.
    MustTry,
    /// A try is due once its socket has been looked at, since the end of its input may be waiting there.
    Unseen,
    BeingSeen,
    Present,
    Answered,
}

/// Whether the client is still there, for a command's first try.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Presence {
    #[default]
    Unknown,
    Unseen,
    BeingSeen,
    Seen,
}

impl Connection {
    /// A first try waits for a look at the socket, as every later one does. Nobody knows how old the command is.
    pub(super) fn await_presence(&mut self, cx: &mut Context) -> Outcome {
        match self.presence {
            _ if self.stage > Stage::Open => self.give_up(),
            Presence::Seen => return Ok(()),
            Presence::Unseen | Presence::BeingSeen => {}
            Presence::Unknown => {
                self.presence = Presence::Unseen;
                crate::client::wake(cx.net, self);
            }
        }
        Err(Halt::Later)
    }

    /// The command's first try has just been sent.
    pub(super) fn block(&mut self, cx: &Context, command: &'static Command, wait: Wait) {
        let longest = Duration::from_secs(u32::MAX.into());
        let ends_at = cx.net.clock.running + wait.timeout.unwrap_or(longest).min(longest);
        let state = State::Trying(self.last_slot);
        self.waiting = Some(Box::new(Waiting { command, wait, ends_at, state }));
    }

    pub(super) fn is_probe(&self, slot: u64) -> bool {
        self.waiting.as_ref().is_some_and(|it| it.state == State::Probing(slot))
    }

    /// Gives what the client is to get of the reply for this slot.
    pub(super) fn handle_blocked_reply<'a>(&mut self, slot: u64, reply: &'a [u8]) -> &'a [u8] {
        let is_probe = self.is_probe(slot);
        let Some(waiting) = &mut self.waiting else { return reply };
        if !is_probe && waiting.state != State::Trying(slot) {
            return reply;
        }
        waiting.state = match waiting.wait.note_reply(reply) {
            true => State::FoundNothing,
            false if is_probe && !reply.starts_with(b"-") => State::MustTry,
            false => State::Answered,
        };
        if waiting.state == State::Answered { reply } else { b"" }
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
        self.forget_lateness(cx.net.clock.running);
        Some(())
    }

    fn wait(&mut self, cx: &mut Context, waiting: &mut Waiting) -> Outcome {
        let (client, now) = (self.id(), cx.net.clock.running);
        if matches!(waiting.state, State::Trying(_) | State::Probing(_) | State::Answered) {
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
            Cue::Try if matches!(waiting.state, State::Unseen | State::BeingSeen) => {}
            Cue::Try if waiting.state != State::Present => {
                waiting.state = State::Unseen;
                crate::client::wake(cx.net, self);
            }
            Cue::Sleep => cx.feeds.waiters.sleep(client, now, waiting.ends_at),
            _ => waiting.state = self.look_again(cx, waiting, cue)?,
        }
        Ok(())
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

    /// Whether its driver is to measure its socket now.
    pub fn take_need_of_measure(&mut self) -> bool {
        if self.presence == Presence::Unseen {
            self.presence = Presence::BeingSeen;
            return true;
        }
        let unseen = self.waiting.as_mut().filter(|it| it.state == State::Unseen);
        unseen.map(|it| it.state = State::BeingSeen).is_some() | self.place.take_need_of_measure()
    }

    /// Its socket has been measured. Returns whether a try was waiting for that.
    pub fn note_presence(&mut self, has_hung_up: bool) -> bool {
        match self.waiting.as_mut().filter(|it| it.state == State::BeingSeen) {
            Some(waiting) => waiting.state = State::Present,
            None if self.presence == Presence::BeingSeen => self.presence = Presence::Seen,
            None => return false,
        }
        if has_hung_up {
            self.give_up();
        }
        true
    }

    /// It has asked to wait, so its requests count as arriving now.
    fn forget_lateness(&mut self, now: Time) {
        self.lag.begin_again(now);
        self.read_at = now;
    }

    fn give_up(&mut self) {
        self.stage = if self.stage == Stage::Aborted { Stage::Aborted } else { Stage::Finishing };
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
