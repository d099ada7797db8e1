//! Connections: their commands, their replies in order, and the memory that they share.

mod connection;

use std::collections::{BTreeSet, BinaryHeap};

use bytes::Bytes;
pub use connection::backlog::Warrant;
pub use connection::confirmations::Doubt;
use connection::lost_watches::LostWatches;
use connection::memory::{Memory, Usage};
pub use connection::own::specs;
use connection::scripts::Texts;
pub use connection::sentinel::client_address;
use connection::turns::Turns;
use connection::watchdog::Watchdogs;
use connection::{Connection, Connections, Context, Stage};
use viewsync_proto::Time;
use viewsync_replica::{Run, RunReplies};
use viewsync_resp::{Flow, Handshake};

use crate::feed::{Feeds, Push};
use crate::limits::{MODEST_BYTES, READ_BYTES};
use crate::net::{GroupId, Net};
use crate::timing::{CATCHING_UP, TICK};
use crate::work::{MOST_STEPS, Ration, STEPS_PER_ITEM, Work};
use crate::{Action, ClientId, Stats};

#[derive(Default)]
pub struct Clients {
    connections: Connections,
    memory: Memory,
    texts: Texts,
    watchdogs: Watchdogs,
    lost_watches: LostWatches,
    pub turns: Turns,
    pub stats: Stats,
    /// Connections that have requests for a group, and that its lane does not know of.
    pub ready: Vec<(GroupId, ClientId)>,
    /// The same for confirmations that have been held through a pause.
    pub doubts: Vec<(GroupId, Doubt)>,
    /// Those whose requests wait for replies to be read.
    parked: Vec<(GroupId, ClientId)>,
    /// Those that have input that could not start.
    blocked: BTreeSet<ClientId>,
    /// Those that have a command such as `BLPOP` under way.
    waiting: BTreeSet<ClientId>,
    /// Those that are not being read from, and are looked at in each poll, since they may lack only memory.
    paused: BTreeSet<ClientId>,
    /// The same, behind a command that could not start. They are looked at once it has been tried again.
    paused_behind: BTreeSet<ClientId>,
    retries: Retries,
    /// Those whose invalidations for other connections wait for their own replies to be written.
    redirecting: BTreeSet<ClientId>,
    /// Those that have a renewal of locks in hand.
    renewing: BTreeSet<ClientId>,
    /// Those that something has happened to since the last poll.
    touched: Vec<ClientId>,
    /// Since when too much has been unread.
    behind_since: Option<Time>,
    /// For closing those that do not read.
    closing: Ration,
    is_stopping: bool,
    next_tick: Time,
    pub needs_poll: bool,
}

/// A pass through the blocked connections, each of which may have a long command to try again.
#[derive(Default)]
struct Retries {
    are_due: bool,
    /// Where the present pass has come to.
    next: Option<ClientId>,
    ration: Ration,
}

/// For the driver.
impl Clients {
    pub fn len(&self) -> usize {
        self.connections.len()
    }

    pub fn open(&mut self, handshake: Handshake, now: Time) -> ClientId {
        let id = handshake.id();
        self.stats.connections_opened += 1;
        self.connections.insert(id, Box::new(Connection::new(handshake, now)));
        self.memory.connections = self.connections.len();
        id
    }

    pub fn close(&mut self, id: ClientId) {
        self.connections.get(&id).inspect(|it| self.lost_watches.note(it));
        if let Some(connection) = self.connections.get_mut(&id)
            && connection.outlast_client()
        {
            self.turns.leave(connection);
            self.touched.push(id);
            self.needs_poll = true;
        } else {
            self.remove(id);
        }
    }

    pub fn end_pops(&mut self) -> bool {
        self.is_stopping = true;
        let owes =
            |it: &Connection| it.may_hold_a_pop() || it.has_popped && it.outbox.awaits_client();
        !self.connections.values().any(|it| owes(it))
    }

    fn remove(&mut self, id: ClientId) {
        if let Some(mut connection) = self.connections.remove(&id) {
            self.memory.recount(&mut connection.counted, Usage::default());
            self.turns.forget(&mut connection);
            connection.scripts.forget(&mut self.texts);
            self.watchdogs.forget(&connection.renewals);
            connection.outbox.release_redirects(u64::MAX);
            self.pass_on(id, connection.outbox.redirects);
        }
        self.memory.forget(id);
        self.memory.connections = self.connections.len();
        self.blocked.remove(&id);
        self.waiting.remove(&id);
        self.paused.remove(&id);
        self.paused_behind.remove(&id);
        self.redirecting.remove(&id);
        self.renewing.remove(&id);
        self.needs_poll = true;
    }

    pub fn handle_input(
        &mut self,
        net: &mut Net,
        feeds: &mut Feeds,
        id: ClientId,
        input: &[u8],
        is_behind: bool,
    ) {
        let open = self.connections.get_mut(&id).filter(|it| it.stage < Stage::Finishing);
        let Some(connection) = open else { return };
        connection.receive(input, is_behind, net.clock.running);
        self.advance(net, feeds, id);
        self.connections.entry(id).and_modify(|it| self.turns.note_read(it));
        self.settle(net, feeds, id);
        self.needs_poll = true;
    }

    pub fn read_bytes(&self, net: &Net, id: ClientId) -> usize {
        let allowed = |it: &Connection| match it.stage {
            Stage::Finishing => READ_BYTES,
            _ => self.turns.read_bytes(net, it).min(self.memory.read_bytes()),
        };
        self.connections.get(&id).map_or(0, |it| allowed(it))
    }

    pub fn handle_unread(&mut self, now: Time, id: ClientId, bytes: usize, has_hung_up: bool) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.note_unread(now, bytes, has_hung_up);
        if connection.note_presence(now, bytes, has_hung_up) {
            self.touched.push(id);
            self.needs_poll = true;
        }
    }

    pub fn may_be_dropped(&self, id: ClientId) -> bool {
        self.connections.get(&id).is_none_or(|it| it.may_be_dropped())
    }

    pub fn is_stalled(&self, id: ClientId) -> bool {
        self.connections.get(&id).is_some_and(|it| self.turns.is_stalled(it))
    }

    pub fn end_input(&mut self, id: ClientId) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|it| it.stage == Stage::Open)
        {
            self.lost_watches.note(connection);
            (connection.stage, self.needs_poll) = (Stage::InputEnded, true);
            self.blocked.insert(id);
            self.touched.push(id);
        }
    }

    pub fn take_output(&mut self, id: ClientId) -> Option<Bytes> {
        self.connections.get_mut(&id)?.outbox.take()
    }

    pub fn handle_written(&mut self, id: ClientId, bytes: usize, now: Time) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        self.needs_poll |= self.memory.timeout_for_readers().is_some();
        connection.outbox.note_written(bytes);
        (connection.has_unread, connection.written_at) = (connection.outbox.awaits_client(), now);
        let usage = connection.usage();
        self.memory.recount(&mut connection.counted, usage);
        let redirects = std::mem::take(&mut connection.outbox.redirects);
        if self.blocked.contains(&id) || !redirects.is_empty() {
            self.pass_on(id, redirects);
            self.touched.push(id);
            self.needs_poll = true;
        }
    }

    pub fn flow(&mut self, net: &Net, id: ClientId) -> Flow {
        let Some(connection) = self.connections.get_mut(&id) else { return Flow::Abort };
        connection.is_woken = false;
        self.turns.recount(net, connection);
        let must_measure = connection.stage == Stage::Open && connection.take_need_of_measure();
        let flow = match connection.stage {
            _ if must_measure => Flow::Measure,
            Stage::Open
                if is_blocked(&self.blocked, connection) || !self.memory.may_read(connection) =>
            {
                self.turns.leave(connection);
                match is_blocked(&self.blocked, connection) {
                    true => self.paused_behind.insert(id),
                    false => self.paused.insert(id),
                };
                self.needs_poll |= self.memory.has_free_pass() && connection.outbox.is_settled();
                Flow::Wait
            }
            Stage::Open if self.turns.read_bytes(net, connection) == 0 => {
                self.needs_poll |= self.turns.wait(connection);
                Flow::Wait
            }
            Stage::Open => {
                self.needs_poll |= self.memory.holder_of_pass() == Some(id);
                Flow::Read
            }
            Stage::Finishing
                if connection.outbox.is_settled() && !connection.outbox.has_output() =>
            {
                self.turns.leave(connection);
                Flow::Finish
            }
            // Its client may read nothing until it has written everything. That input is thrown away.
            Stage::Finishing if connection.outbox.awaits_client() => {
                self.turns.leave(connection);
                Flow::Read
            }
            _ => {
                self.turns.leave(connection);
                Flow::Wait
            }
        };
        self.needs_poll |= self.turns.has_turns_to_give(connection);
        flow
    }
}

/// For a lane. [`backlog`] and [`habits`] say what each does.
impl Clients {
    pub fn has_writes(&self, id: ClientId) -> bool {
        self.connections.get(&id).is_some_and(|it| it.unanswered_writes > 0)
    }

    pub fn read_at(&self, id: ClientId) -> Option<Time> {
        Some(self.connections.get(&id)?.read_at)
    }

    pub fn backlog_bytes(&self, id: ClientId, group: GroupId) -> usize {
        let backlog = self.connections.get(&id).and_then(|it| it.backlogs.get(&group));
        backlog.map_or(0, |it| it.encoded.len())
    }

    pub fn local_run(&self, id: ClientId, group: GroupId, connections: usize) -> usize {
        let count = |it: &Connection| {
            let backlog = it.backlogs.get(&group).filter(|_| !it.handshake.is_operator())?;
            Some(it.habits.local_run(&backlog.requests, connections))
        };
        self.connections.get(&id).and_then(|it| count(it)).unwrap_or(0)
    }

    pub fn forwarded_run(&self, id: ClientId, group: GroupId, connections: usize) -> usize {
        let count = |it: &Connection| {
            let backlog = it.backlogs.get(&group).filter(|_| !it.handshake.is_operator())?;
            Some(it.habits.forwarded_run(&backlog.requests, connections))
        };
        self.connections.get(&id).and_then(|it| count(it)).unwrap_or(usize::MAX)
    }

    /// How many of its requests may go to the owner behind those that are under way. Only a modest connection has any,
    /// so none is due to be shed or withdrawn. If they can all be tried at this `is_member`, they wait for that.
    pub fn following_run(&self, id: ClientId, group: GroupId, is_member: bool) -> usize {
        let count = |it: &Connection| {
            let is_plain = it.unanswered_bytes < MODEST_BYTES
                && !it.handshake.is_operator()
                && !it.has_left_a_try();
            let requests = it.backlogs.get(&group).filter(|_| is_plain)?.followers();
            let may_send = self.memory.may_send(it, requests.clone().next()?.slot);
            let is_local = is_member && requests.clone().all(|one| it.habits.is_worth_trying(one));
            (may_send && !is_local).then(|| requests.count())
        };
        self.connections.get(&id).and_then(|it| count(it)).unwrap_or(0)
    }

    /// So many as [`Clients::following_run`] has said.
    pub fn take_following_run(
        &mut self,
        net: &Net,
        id: ClientId,
        group: GroupId,
        count: usize,
    ) -> Option<(Run, bool)> {
        self.connections.get_mut(&id)?.take_run(net, group, MODEST_BYTES, count)
    }

    /// With `None`, the lane hears of the connection again when it has something to send.
    pub fn take_run(
        &mut self,
        net: &Net,
        id: ClientId,
        group: GroupId,
        most_bytes: usize,
        most_requests: usize,
    ) -> Option<(Run, bool)> {
        let connection = self.connections.get_mut(&id)?;
        let before = connection.queued_bytes;
        connection.rehome(net, &mut self.stats, group, &mut self.ready);
        connection.shed(net, &mut self.stats, group);
        connection.withdraw_try(net, &mut self.stats, group);
        self.touched.extend((connection.queued_bytes < before).then_some(id));
        let slot =
            connection.unsend(group).then(|| connection.backlogs[&group].requests[0].slot)?;
        if !self.memory.may_send(connection, slot) {
            self.parked.push((group, id));
            return None;
        }
        connection.take_run(net, group, most_bytes, most_requests)
    }

    pub fn answer(
        &mut self,
        net: &Net,
        id: ClientId,
        group: GroupId,
        warrant: Warrant,
        replies: RunReplies,
    ) -> usize {
        let before = self.connections.get(&id).map_or(0, |it| it.unanswered_bytes);
        let bytes = self
            .change(id, |connection, stats| connection.answer(net, stats, group, warrant, replies));
        self.turns.note_sign_of_life(group, net.clock.running);
        if let Some(connection) = self.connections.get(&id) {
            self.turns.note_answers(connection, before - connection.unanswered_bytes);
        }
        bytes
    }

    pub fn unsend(&mut self, id: ClientId, group: GroupId) -> bool {
        self.connections.get_mut(&id).is_some_and(|connection| connection.unsend(group))
    }

    pub fn expire(&mut self, net: &Net, id: ClientId, group: GroupId) -> bool {
        self.change(id, |connection, stats| connection.expire(net, stats, group))
    }

    pub fn awaits_whole_run(&self, id: ClientId, group: GroupId) -> bool {
        let backlog = self.connections.get(&id).and_then(|it| it.backlogs.get(&group));
        backlog.is_some_and(|it| it.awaits_whole_run())
    }

    /// Its run has had these replies, which it may yet be denied.
    pub fn note_unconfirmed(&mut self, id: ClientId, group: GroupId, replies: RunReplies) {
        self.change(id, |connection, _| connection.note_unconfirmed(group, replies));
    }

    pub fn resolve_doubt(
        &mut self,
        net: &Net,
        group: GroupId,
        doubt: &Doubt,
        vouched_at: Option<Time>,
    ) {
        let (id, key) = (doubt.client, (doubt.slot, group));
        self.change(id, |it, stats| it.resolve_doubt(&net.clock, stats, key, vouched_at));
        self.touched.push(id);
    }

    /// For a connection with no run under way. Returns whether it has anything left for this group.
    pub fn rehome(&mut self, net: &Net, id: ClientId, group: GroupId) -> bool {
        let Some(connection) = self.connections.get_mut(&id) else { return false };
        let before = connection.queued_bytes;
        connection.rehome(net, &mut self.stats, group, &mut self.ready);
        self.touched.extend((connection.queued_bytes < before).then_some(id));
        connection.unsend(group)
    }

    pub fn abandon(&mut self, net: &Net, id: ClientId, group: GroupId) {
        self.change(id, |connection, stats| connection.abandon(net, stats, group));
    }

    fn change<T: Default>(
        &mut self,
        id: ClientId,
        act: impl FnOnce(&mut Connection, &mut Stats) -> T,
    ) -> T {
        let Some(connection) = self.connections.get_mut(&id) else { return T::default() };
        let before = connection.queued_bytes;
        let outcome = act(connection, &mut self.stats);
        self.touched.extend((connection.queued_bytes < before).then_some(id));
        outcome
    }
}

impl Clients {
    /// For the feeds.
    pub fn sink(&mut self) -> impl FnMut(ClientId, Push) -> usize {
        // The latest large message, and its copy. Keeping the first keeps its address from being used again.
        let mut large = <(Bytes, Bytes)>::default();
        let mut work = Work::up_to(MOST_STEPS);
        move |id, push| {
            let before = work.steps;
            let push = match push {
                Push::Message(words, last) if last.len() > MODEST_BYTES => {
                    if !std::ptr::eq::<[u8]>(&**last, &*large.0) {
                        large = (last.clone(), self.memory.share(last));
                    }
                    Push::Message(words, &large.1)
                }
                other => other,
            };
            let Some(connection) = self.connections.get_mut(&id) else { return 0 };
            match self.memory.may_push(connection) {
                true => connection.receive_push(push, &mut work),
                false => connection.stage = Stage::Aborted,
            }
            if self.touched.last() != Some(&id) {
                self.touched.push(id);
            }
            let usage = connection.usage();
            self.memory.recount(&mut connection.counted, usage);
            work.steps - before
        }
    }

    /// Whether too much is unread, but only since a moment ago. More messages could get prompt subscribers closed.
    pub fn are_catching_up(&mut self, now: Time) -> bool {
        self.behind_since = self.memory.timeout_for_readers().and(self.behind_since.or(Some(now)));
        self.behind_since.is_some_and(|it| now - it < CATCHING_UP)
    }

    pub fn has_work(&self) -> bool {
        !self.touched.is_empty() || !self.ready.is_empty() || !self.doubts.is_empty()
    }

    pub fn poll(&mut self, net: &mut Net, feeds: &mut Feeds) {
        self.lost_watches.date(net.clock.now);
        let is_tick = net.clock.running >= self.next_tick;
        if std::mem::take(&mut net.has_news) || is_tick {
            feeds.follow_masters(net, &mut self.sink());
            self.retries.are_due = true;
        }
        let mut touched = std::mem::take(&mut self.touched);
        touched.sort_unstable();
        touched.dedup();
        for id in touched {
            if self.blocked.contains(&id) || self.waiting.contains(&id) {
                self.advance(net, feeds, id);
            }
            self.settle(net, feeds, id);
        }
        self.retry_blocked(net, feeds);
        if is_tick {
            self.next_tick = net.clock.running + TICK;
            self.close_those_in_the_way(net);
            for id in self.renewing.clone() {
                self.renew_again(net, feeds, id);
            }
            self.refuse_slow_senders(net, feeds);
            for id in self.turns.tick(net, &mut self.stats, &mut self.connections) {
                self.connections.entry(id).and_modify(|it| wake(net, it));
                self.touched.push(id);
            }
            for (id, connection) in &mut self.connections {
                self.touched
                    .extend(connection.warn_of_late_invalidation(net.clock.running).then_some(id));
            }
        }
        self.release(net);
        self.turns.give(&mut self.connections, is_tick, |it| wake(net, it));
        if !self.blocked.is_empty()
            || !self.redirecting.is_empty()
            || !self.renewing.is_empty()
            || self.turns.is_busy()
            || self.memory.holder_of_pass().is_some()
            || self.memory.timeout_for_readers().is_some()
        {
            net.clock.has_reached(self.next_tick);
        }
    }

    /// Goes through them all for each piece of news, or once for all that came during the last pass.
    fn retry_blocked(&mut self, net: &mut Net, feeds: &mut Feeds) {
        if self.blocked.is_empty() {
            (self.retries.are_due, self.retries.next) = (false, None);
            return;
        }
        let mut slice = self.retries.ration.begin(&net.clock);
        while slice.has_time()
            && let Some(from) =
                self.retries.next.or_else(|| std::mem::take(&mut self.retries.are_due).then_some(0))
        {
            let next = self.blocked.range(from..).next().copied();
            self.retries.next = next.map(|id| id + 1);
            if let Some(id) = next {
                self.advance(net, feeds, id);
                self.settle(net, feeds, id);
                slice.steps += STEPS_PER_ITEM;
            }
        }
        self.retries.ration.end(&mut net.clock, slice);
    }

    fn advance(&mut self, net: &mut Net, feeds: &mut Feeds, id: ClientId) {
        let Some(mut connection) = self.connections.remove(&id) else { return };
        let is_stopping = self.is_stopping;
        let Clients { stats, texts, lost_watches, ready, connections: others, .. } = self;
        let mut cx = Context { net, feeds, stats, texts, lost_watches, is_stopping, ready, others };
        match self.memory.may_start_commands(&connection) && connection.advance(&mut cx) {
            true => self.blocked.remove(&id),
            false => self.blocked.insert(id),
        };
        match connection.waiting {
            Some(_) => self.waiting.insert(id),
            None => self.waiting.remove(&id),
        };
        if !is_blocked(&self.blocked, &connection) && self.paused_behind.remove(&id) {
            self.paused.insert(id);
        }
        self.connections.insert(id, connection);
    }

    fn renew_again(&mut self, net: &mut Net, feeds: &mut Feeds, id: ClientId) {
        let Some(mut connection) = self.connections.remove(&id) else { return };
        let Clients { stats, texts, lost_watches, ready, connections: others, is_stopping, .. } =
            self;
        let is_stopping = *is_stopping;
        connection.renew_again(&mut Context {
            net,
            feeds,
            stats,
            texts,
            lost_watches,
            is_stopping,
            ready,
            others,
        });
        self.connections.insert(id, connection);
        self.touched.push(id);
    }

    /// Does what follows from any change to a connection.
    fn settle(&mut self, net: &mut Net, feeds: &mut Feeds, id: ClientId) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.heed_pause(&net.clock);
        connection.take_doubts(&net.clock, &mut self.doubts);
        if !connection.renewals.is_empty() {
            connection.review_renewals(net, &mut self.watchdogs);
            match connection.renewals.is_empty() {
                true => self.renewing.remove(&id),
                false => self.renewing.insert(id),
            };
        }
        connection.judge_reads(feeds);
        connection.close_if_stranded(net);
        if connection.outbox.is_misaligned() {
            tracing::error!("closing a client whose command would get two replies, or none");
            connection.stage = Stage::Aborted;
        }
        if connection.stage == Stage::Aborted
            || connection.is_closed && connection.waiting.is_none()
        {
            return self.abort(net, id);
        }
        if !std::mem::replace(&mut connection.has_unread, connection.outbox.awaits_client()) {
            connection.written_at = net.clock.running;
        }
        let usage = connection.usage();
        self.memory.recount(&mut connection.counted, usage);
        self.memory.note_progress(connection, net.clock.running);
        if connection.outbox.has_output() || connection.stage == Stage::Finishing {
            wake(net, connection);
        }
        if self.turns.recount(net, connection) {
            wake(net, connection);
        }
        match connection.outbox.has_waiting_redirects() {
            true => self.redirecting.insert(id),
            false => self.redirecting.remove(&id),
        };
        let redirects = std::mem::take(&mut connection.outbox.redirects);
        self.pass_on(id, redirects);
    }

    fn pass_on(&mut self, id: ClientId, redirects: Vec<(ClientId, Vec<Bytes>)>) {
        for (to, keys) in redirects {
            match self.connections.get_mut(&to) {
                Some(target) => target.receive_redirected(&keys),
                None => _ = self.sink()(id, Push::RedirectBroken(to)),
            }
            self.touched.push(to);
        }
    }

    /// Lets those go on that were waiting for memory.
    fn release(&mut self, net: &mut Net) {
        let Clients { connections, memory, blocked, paused, parked, ready, .. } = self;
        if memory.has_free_pass() {
            let paused = paused.iter().filter_map(|id| connections.get(id));
            memory.give_pass(paused.map(|it| &**it).filter(|it| !is_blocked(blocked, it)));
        }
        paused.retain(|id| {
            let Some(connection) = connections.get_mut(id) else { return false };
            let may_read = !is_blocked(blocked, connection) && memory.may_read(connection);
            if may_read {
                connection.read_at = net.clock.running;
                wake(net, connection);
            }
            !may_read
        });
        ready.extend(parked.extract_if(.., |(group, id)| {
            connections
                .get(id)
                .is_none_or(|it| memory.may_send(it, it.backlogs[group].requests[0].slot))
        }));
    }

    fn close_those_in_the_way(&mut self, net: &mut Net) {
        let (Some(timeout), now) = (self.memory.timeout_for_readers(), net.clock.running) else {
            return;
        };
        let deaf =
            self.connections.values().filter(|it| it.has_unread && now - it.written_at >= timeout);
        let mut deaf = BinaryHeap::from_iter(
            deaf.map(|it| (it.outbox.unread_bytes(), it.id(), it.written_at)),
        );
        let slice = self.closing.begin(&net.clock);
        while slice.has_time()
            && let Some(timeout) = self.memory.timeout_for_readers()
            && let Some((bytes, id, written_at)) = deaf.pop()
        {
            if now - written_at >= timeout {
                tracing::warn!(
                    bytes,
                    "too many replies are unread: closing a client that has stopped reading"
                );
                self.abort(net, id);
            }
        }
        self.closing.end(&mut net.clock, slice);
    }

    fn refuse_slow_senders(&mut self, net: &mut Net, feeds: &mut Feeds) {
        for id in self.memory.slow_senders(net.clock.running) {
            if let Some(slow) = self.connections.get_mut(&id).filter(|it| it.outbox.is_settled()) {
                tracing::warn!(
                    "memory for commands is short: closing a client that has left a large one unfinished"
                );
                slow.refuse_unfinished(&mut self.stats);
                self.settle(net, feeds, id);
            }
        }
    }

    fn abort(&mut self, net: &mut Net, id: ClientId) {
        self.remove(id);
        net.actions.push_back(Action::Wake(id));
    }
}

fn is_blocked(blocked: &BTreeSet<ClientId>, connection: &Connection) -> bool {
    blocked.contains(&connection.id()) && !connection.reads_on()
}

fn wake(net: &mut Net, connection: &mut Connection) {
    if !std::mem::replace(&mut connection.is_woken, true) {
        net.actions.push_back(Action::Wake(connection.id()));
    }
}
