//! One part of the load: its buyers, who wait, ask again and keep what they are told.
//!
//! One thread plays all of them, and shares nothing with the tasks that write and read the sockets.

mod arrivals;
mod line;
mod owner;
mod record;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::ensure;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

pub use self::arrivals::Seat;
use self::arrivals::{Request, arrivals};
use self::line::{Attempt, Line, Outcome};
use self::owner::Owner;
use self::record::Sold;
pub use self::record::{Answer, Record, Wait};
use super::clock::Clock;
use super::plan::{Buyers, OVERLOAD, Plan};
use crate::front_end::{Failure, FrontEnd};
use crate::sale::{Buyer, GIVE_UP_AFTER, RETRY_AFTER, TIMEOUT};

/// Beyond this, arrivals wait their turn, and that wait counts. An overload run has no such mercy.
const MOST_WAITING: usize = 200_000;
/// How long the thread sleeps between turns. It can delay a request, which counts, but not a reply's time.
const TURN: Duration = Duration::from_micros(100);
/// A buyer of the overload asks again after a second, and then leaves.
const ATTEMPTS_IN_OVERLOAD: u32 = 2;

/// A request that has yet to get its final answer.
struct Waiting {
    request: Request,
    /// Whether the seat's sale had been confirmed when it was due.
    was_sold: bool,
    began_at_harmed: bool,
    /// Whether an attempt that failed may have taken effect.
    is_in_doubt: bool,
    attempts: u32,
    /// Of the latest attempt.
    server: usize,
    until_s: f64,
}

struct Crowd<'a> {
    plan: &'a Plan,
    /// By server.
    lines: Vec<UnboundedSender<Attempt>>,
    /// By group, if buyers look for owners.
    owners: Vec<Arc<Owner>>,
    /// By id, from the oldest that is still awaited. `None` for one that has ended.
    attempts: VecDeque<Option<Waiting>>,
    oldest_id: u64,
    /// Those that will ask again, by the microsecond at which they will, and the id of their last attempt.
    resting: BTreeMap<(u64, u64), Waiting>,
    waiting: usize,
    sold: Sold,
    /// By event, the tenth of a second in which it last had a sale.
    last_sale: Vec<u64>,
    record: Record,
}

/// Makes one part of the load: this `index` `of` so many. It keeps the calling thread for the buyers.
pub fn run(
    plan: &Arc<Plan>,
    front_end: FrontEnd,
    clock: Clock,
    (index, of): (u64, u64),
    threads: &Handle,
) -> anyhow::Result<Record> {
    let (front_end, (outcomes, ended)) = (Arc::new(front_end), mpsc::channel());
    let open = |server| {
        let (attempts, queue) = unbounded_channel();
        let (front_end, outcomes) = (front_end.clone(), outcomes.clone());
        threads.spawn(Line { front_end, server, clock, outcomes }.run(queue));
        attempts
    };
    let groups = plan.rosters[0].len();
    let follow = |group| Owner::follow(group, plan.clone(), front_end.clone(), clock, threads);
    let mut crowd = Crowd {
        plan,
        lines: (0..plan.servers()).map(open).collect(),
        owners: (0..groups).filter(|_| plan.options.buyers == Buyers::Owner).map(follow).collect(),
        attempts: VecDeque::new(),
        oldest_id: 0,
        resting: BTreeMap::new(),
        waiting: 0,
        sold: Sold::new(groups),
        last_sale: vec![u64::MAX; groups],
        record: Record::new(plan.phases.len()),
    };

    let most_waiting = if plan.options.overload.is_some() { usize::MAX } else { MOST_WAITING };
    let mut arrivals = arrivals(plan, index, of).fuse().peekable();
    clock.sleep_until(0.0);
    while arrivals.peek().is_some() || crowd.waiting > 0 {
        let now_s = clock.now_s();
        for line::Outcomes { at_s, each } in ended.try_iter() {
            each.into_iter().for_each(|(id, outcome)| crowd.end_attempt(id, outcome, at_s));
        }
        crowd.pass_time(now_s);
        while crowd.waiting < most_waiting
            && let Some(request) = arrivals.next_if(|it| it.due_s <= now_s)
        {
            crowd.admit(request, now_s);
        }
        std::thread::sleep(TURN);
    }
    ensure!(crowd.owners.iter().all(|it| it.server().is_some()), "an owner was never found");
    Ok(crowd.record)
}

impl Crowd<'_> {
    fn admit(&mut self, request: Request, now_s: f64) {
        let waits = &mut self.record.phases[request.phase];
        waits.most_late_s = waits.most_late_s.max(now_s - request.due_s);
        self.waiting += 1;
        let waiting = Waiting {
            was_sold: *self.sold.of(request.seat),
            request,
            began_at_harmed: false,
            is_in_doubt: false,
            attempts: 0,
            server: 0,
            until_s: now_s,
        };
        self.attempt(waiting, now_s);
    }

    fn attempt(&mut self, mut waiting: Waiting, now_s: f64) {
        let server = self.choose_server(&mut waiting.request, now_s);
        waiting.began_at_harmed |=
            waiting.attempts == 0 && self.plan.is_harmed(server, waiting.request.due_s);
        waiting.attempts += 1;
        let (id, until_s) =
            (self.oldest_id + self.attempts.len() as u64, now_s + TIMEOUT.as_secs_f64());
        let Request { seat, buyer, .. } = waiting.request;
        let sent = self.lines[server].send(Attempt { id, seat, buyer, until_s });
        sent.expect("a line lasts as long as the crowd");
        self.attempts.push_back(Some(Waiting { server, until_s, ..waiting }));
    }

    fn choose_server(&self, request: &mut Request, now_s: f64) -> usize {
        if let Some(owner) = self.owners.get(request.seat.event).and_then(|it| it.server()) {
            return owner;
        }
        let roster = self.plan.roster_at(request.seat.event, now_s);
        match self.plan.options.buyers {
            Buyers::Owner | Buyers::Event => roster[request.random.usize(..roster.len())],
            Buyers::Any => request.random.usize(..self.plan.servers()),
        }
    }

    fn pass_time(&mut self, now_s: f64) {
        while let Some(oldest) = self.attempts.front()
            && oldest.as_ref().is_none_or(|it| it.until_s <= now_s)
        {
            self.end_attempt(self.oldest_id, Err(Failure::TimedOut), now_s);
            self.attempts.pop_front();
            self.oldest_id += 1;
        }
        while let Some(next) = self.resting.first_entry()
            && next.key().0 <= micros(now_s)
        {
            let waiting = next.remove();
            self.attempt(waiting, now_s);
        }
    }

    /// Does nothing if the attempt has ended already.
    fn end_attempt(&mut self, id: u64, outcome: Outcome, at_s: f64) {
        let place = id.checked_sub(self.oldest_id);
        let Some(waiting) = place.and_then(|it| self.attempts[it as usize].take()) else { return };
        match outcome {
            Ok(holder) if at_s <= waiting.until_s => self.answer(waiting, holder, at_s),
            Ok(_) => self.fail(id, waiting, &Failure::TimedOut, at_s),
            Err(failure) => self.fail(id, waiting, &failure, at_s),
        }
    }

    fn answer(&mut self, waiting: Waiting, holder: Option<Buyer>, at_s: f64) {
        let Request { seat, buyer, phase, due_s, .. } = waiting.request;
        self.waiting -= 1;
        let waits = &mut self.record.phases[phase];
        let all = if waiting.began_at_harmed { &mut waits.at_harmed } else { &mut waits.each };
        let (due_ms, event) = ((due_s * 1e3) as u32, seat.event as u32);
        all.push(Wait { micros: micros(at_s - due_s) as u32, due_ms, event });
        if let Some(phase) = self.plan.phases.iter().position(|it| it.span.contains(&at_s)) {
            self.record.phases[phase].answered_in_time += 1;
        }
        let tenth = (at_s * 10.0) as u64;
        if buyer.is_some()
            && holder.is_none()
            && std::mem::replace(&mut self.last_sale[seat.event], tenth) != tenth
        {
            self.record.sales.push((seat.event, at_s));
        }
        match holder.or(buyer) {
            None => self.record.stale_reads += u64::from(waiting.was_sold),
            Some(holder) => {
                *self.sold.of(seat) |= buyer == Some(holder);
                self.record.answers.push(Answer { seat, buyer, holder });
            }
        }
    }

    fn fail(&mut self, id: u64, mut waiting: Waiting, failure: &Failure, at_s: f64) {
        let Request { seat, buyer, phase, due_s, .. } = waiting.request;
        waiting.is_in_doubt |= !failure.is_definite();
        if !self.plan.is_harmed(waiting.server, at_s) {
            *self.record.phases[phase].failures.entry(failure.kind().into()).or_default() += 1;
        }
        if let Some(owner) = self.owners.get(seat.event)
            && failure.kind() != "BUSY"
        {
            owner.doubt();
        }

        let waited = Duration::from_secs_f64(at_s - due_s);
        let is_overload = self.plan.phases[phase].name == OVERLOAD;
        if is_overload && waiting.attempts == ATTEMPTS_IN_OVERLOAD {
            self.waiting -= 1;
            self.record.turned_away.extend(buyer.filter(|_| !waiting.is_in_doubt));
        } else if waited > GIVE_UP_AFTER {
            self.waiting -= 1;
            self.record.unanswered += 1;
        } else {
            let backed_off_s = at_s + RETRY_AFTER.max(waited / 4).as_secs_f64();
            let again_s = if is_overload { waiting.until_s } else { backed_off_s };
            self.resting.insert((micros(again_s), id), waiting);
        }
    }
}

fn micros(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}
