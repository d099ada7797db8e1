//! A member's side: runs gather for the next ticket while one is out, and the one before that is answered.

use std::collections::VecDeque;
use std::time::Duration;

use viewsync_engine::{Context, Host};
use viewsync_owners::Ownership;
use viewsync_proto::Time;

use super::{LocalAnswer, Mark, Notice, Ticket};
use crate::batch::Run;
use crate::execution::{Executed, Execution, TRIAL, TRIAL_STEPS};
use crate::interface::Output;
use crate::owner::{TURN, Turn};
use crate::request::Request;
use crate::route::Placement;

/// Runs go to the owner once their ticket is this old, because it has had no mark or this member is far behind that.
/// The router's own timeouts and errors then apply. It also keeps a mark from outlasting a loss of the whole group.
const TICKET_LASTS: Duration = Duration::from_millis(200);
/// Once one ticket's replies come to this, its other runs go back, so that the router can see who reads them.
const MOST_REPLY_BYTES: usize = 4 << 20;

/// Each with its token.
type Batches = VecDeque<(u64, Vec<Run>)>;

#[derive(Default)]
pub struct Tickets {
    issued: u64,
    /// They came after the last ticket went out, so its mark may be older than they are.
    gathering: Batches,
    /// How many of those have come since the last poll.
    new: usize,
    asked: Option<Issued>,
    marked: Option<Issued>,
}

struct Issued {
    ticket: Ticket,
    at: Time,
    /// The owner's reply.
    mark: Option<Option<Mark>>,
    batches: Batches,
    reply_bytes: usize,
}

impl Tickets {
    pub fn add(&mut self, token: u64, runs: Vec<Run>) {
        self.gathering.push_back((token, runs));
        self.new += 1;
    }

    pub fn hear(&mut self, ticket: Ticket, mark: Option<Mark>) {
        if let Some(asked) = self.asked.as_mut().filter(|it| it.ticket == ticket) {
            asked.mark = Some(mark);
        }
    }

    /// Call it before applying what is settled.
    pub fn pass_on(&self, ownership: &mut Ownership) {
        for issued in self.marked.iter().chain(&self.asked) {
            if let Some(Some(mark)) = issued.mark {
                ownership.settle_to(issued.ticket.term, mark.index);
            }
        }
    }

    /// `giver` is the owner to ask, if this member may. Returns when it has more to do, if nothing else happens.
    pub fn poll(&mut self, turn: &mut Turn, giver: Option<&Placement>) -> Time {
        let (now, new) = (turn.now.steady(), std::mem::take(&mut self.new));
        let Some(giver) = giver.filter(|_| !is_left_to_owner(turn)) else {
            let issued = self.marked.take().into_iter().chain(self.asked.take());
            issued.for_each(|it| send_back(turn, it.batches));
            send_back(turn, std::mem::take(&mut self.gathering));
            return Time::NEVER;
        };
        if new == 1 && self.gathering.back().is_some_and(|(_, runs)| is_lone_edit(turn, runs)) {
            send_back(turn, self.gathering.split_off(self.gathering.len() - 1));
        }
        if let Some(asked) = self.asked.take_if(|it| it.is_useless(turn, giver)) {
            send_back(turn, asked.batches);
        }
        if self.marked.is_none() {
            self.marked = self.asked.take_if(|it| it.usable_mark(turn).is_some());
        }
        if self.asked.is_none() && !self.gathering.is_empty() {
            self.issued += 1;
            let ticket = Ticket { term: giver.term(), number: self.issued };
            Notice::Ask(ticket).tell(turn.network, giver.owner());
            let batches = std::mem::take(&mut self.gathering);
            self.asked = Some(Issued { ticket, at: now, mark: None, batches, reply_bytes: 0 });
        }
        self.marked.iter_mut().for_each(|it| it.answer_some(turn));
        self.marked.take_if(|it| it.batches.is_empty());
        match &self.asked {
            _ if self.marked.is_some() => now,
            Some(asked) if asked.usable_mark(turn).is_some() => now,
            Some(asked) => asked.expires_at(turn),
            None => Time::NEVER,
        }
    }
}

impl Issued {
    fn expires_at(&self, turn: &Turn) -> Time {
        self.at + TICKET_LASTS + (4 * turn.network.lateness()).min(4 * TICKET_LASTS)
    }

    fn is_useless(&self, turn: &Turn, giver: &Placement) -> bool {
        let is_of_use = |it: Mark| turn.ownership.has_reached(self.ticket.term, it.index).is_some();
        self.ticket.term != giver.term()
            || self.mark.is_some_and(|mark| !mark.is_some_and(is_of_use))
            || turn.now.steady() >= self.expires_at(turn) && self.usable_mark(turn).is_none()
    }

    /// It holds only until the state next changes, so a frozen copy for other threads must be taken in the same step.
    fn usable_mark(&self, turn: &Turn) -> Option<Mark> {
        self.mark?.filter(|it| turn.ownership.has_reached(self.ticket.term, it.index) == Some(true))
    }

    fn answer_some(&mut self, turn: &mut Turn) {
        let Some(context) = self.usable_mark(turn).and_then(|mark| context(turn, mark)) else {
            return send_back(turn, std::mem::take(&mut self.batches));
        };
        let ends_at = turn.state.host.stopwatch() + TURN;
        while let Some((token, runs)) = self.batches.pop_front() {
            let mut answer = LocalAnswer { position: turn.state.position(), ..Default::default() };
            if self.reply_bytes < MOST_REPLY_BYTES {
                let Executed { replies, put_off, .. } = execute(turn, context, &runs);
                self.reply_bytes += replies.size();
                (answer.replies, answer.for_owner) = (replies, put_off);
            }
            let must_stop = is_left_to_owner(turn);
            if must_stop {
                answer.for_owner = (0..runs.len()).collect();
            }
            turn.outputs.push_back(Output::Local(token, Some(answer)));
            if must_stop || turn.state.host.stopwatch() >= ends_at {
                break;
            }
        }
    }
}

/// Whether these are one write, which would make an edit in the state as it is. Nothing rests on that but speed: a claim
/// that wins is spared the wait for a mark. One that loses is run twice, which only a server that is not busy can afford.
fn is_lone_edit(turn: &mut Turn, runs: &[Run]) -> bool {
    let mut requests = runs.iter().flat_map(|run| Request::all(&run.requests));
    let is_lone_write = requests.next().is_some_and(|it| it.writes()) && requests.next().is_none();
    is_lone_write && !execute(turn, timeless(turn), runs).put_off.is_empty()
}

/// `None` if keys have deadlines here, and had none at the owner.
fn context(turn: &Turn, mark: Mark) -> Option<Context> {
    match mark.time {
        Some(time) => Some(time.context(turn.state)),
        None => turn.state.engine.next_deadline_ms().is_none().then(|| timeless(turn)),
    }
}

/// No key expires in it.
fn timeless(turn: &Turn) -> Context {
    let now_ms = turn.time.guess(turn.now).latest_ms.max(0) as u64;
    Context { expired_before_ms: 0, ..Context::at(now_ms) }
}

/// A long request is left to the owner, which has the rules for sharing a server with it.
fn execute(turn: &mut Turn, time: Context, runs: &[Run]) -> Executed {
    let context = Context {
        is_owner: false,
        seed: turn.seed,
        max_memory_bytes: turn.state.max_memory_bytes.unwrap_or_default(),
        time_limit: TRIAL,
        step_limit: TRIAL_STEPS,
        ..time
    };
    let executed =
        Execution::new(turn.state, turn.group, context, turn.long_requests, false).run(runs);
    if executed.has_timed_out {
        turn.long_requests.lock().leave_to_owners(turn.now.steady());
    }
    executed
}

/// Many more long requests may be waiting, and each would have its trial ahead of the short ones.
fn is_left_to_owner(turn: &Turn) -> bool {
    turn.long_requests.lock().is_left_to_owners(turn.now.steady())
}

fn send_back(turn: &mut Turn, batches: Batches) {
    turn.outputs.extend(batches.into_iter().map(|(token, _)| Output::Local(token, None)));
}
