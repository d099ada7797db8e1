//! Overload control that needs no setting: who is read from when there is more work than a group can do.
//!
//! Refusing a request costs time, but leaving it in its socket is free. So there are three rules:
//!
//! 1. A router takes in little more work for a group than its lane can have under way. Beyond that, a connection is
//!    read only for an equal share, and one that has more waits in a [`Line`] for a turn.
//! 2. Turns go round. But in a line that is overloaded, connections that have a backlog go last, and among them the one
//!    whose backlog is newest goes first. So whatever is answered is answered in time.
//! 3. In such a line, a connection whose backlog is old is closed, once all that it has started is answered. Its client
//!    would otherwise go on sending the requests that it has given up on.
//!
//! A connection *has a backlog* if a full read is waiting in its socket, or if it keeps sending while it gets no
//! answers. A client that waits for its answers limits itself, so it is never closed.
//!
//! All the state is one router's, so each thread that has a router has its own turns.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use viewsync_proto::Time;

use super::{Connection, Connections, Stage};
use crate::limits::{
    BATCH_BYTES, BATCHES_ADMITTED, LEAST_SHARE_BYTES, READ_BYTES, TOLERATED_BACKLOGS,
    TOLERATED_WHEN_SLOW, TURN_BYTES,
};
use crate::net::{GroupId, Net};
use crate::timing::TICK;
use crate::{ClientId, Stats};

/// Backlogs show an overload once one has lasted for this much time in which its group was answering.
const OVERLOAD_AFTER: Duration = Duration::from_millis(600);
/// One is then old after this much. Seeing it and answering it take as long again, and many clients wait a second.
const OLD_BACKLOG: Duration = Duration::from_millis(300);
/// A line is overloaded until it has had no backlog for this long, since those that it has closed come back.
const OVERLOAD_LASTS: Duration = Duration::from_secs(1);
/// An overloaded line takes in the work of so many ticks.
const TICKS_ADMITTED: usize = 2;
/// A line is slow if its work will take so many.
const SLOW_TICKS: usize = 10;
/// So many of a connection's latest requests say whether it is a bulk load.
const REMEMBERED_REQUESTS: i64 = 1024;
/// It is one if more than one in so many made an edit.
const REQUESTS_PER_EDIT: i64 = 4;
const DISMISSAL: &[u8] = b"-BUSY overloaded: this connection is too far behind, and is closed. \
                           This command and all after it had no effect\r\n";

#[derive(Default)]
pub struct Turns {
    lines: BTreeMap<GroupId, Line>,
}

/// The connections that wait for one group, so that a slow group holds up no other.
struct Line {
    /// What its lane now puts in a batch.
    batch_bytes: usize,
    /// The work that it has taken in, and from how many connections.
    load_bytes: usize,
    loaded: usize,
    waiting: BTreeSet<(Rank, ClientId)>,
    /// The turns that have been given, and have yet to be taken.
    turns: usize,
    /// The work that has been answered since the last tick, and the average for a tick.
    answered_bytes: usize,
    bytes_per_tick: usize,
    /// When its own group last answered, and whether it has since the last tick, and in the tick before that.
    answered_at: Time,
    is_answering: bool,
    has_had_answers: bool,
    /// How long it has been slow, while it was being answered.
    slow_for: Duration,
    /// When it last had a backlog, if it is overloaded.
    overloaded_at: Option<Time>,
}

/// The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    LastRead(Time),
    Backlog(Reverse<Time>),
}

/// One connection's part in all this.
#[derive(Default)]
pub struct Place {
    /// The line that counts it, and for how many bytes. It has none until its first request.
    counted: (Option<GroupId>, usize),
    state: State,
    /// Its last read left it with something unanswered. If not, it may be in the middle of a large command.
    has_started_work: bool,
    /// Positive for a bulk load.
    edit_score: i64,
    socket: Socket,
    /// When its backlog was first seen, and how old that is.
    backlog: Option<(Time, Duration)>,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Outside,
    Waiting(Rank),
    HasTurn,
}

/// What is known of the input that a connection has left in its socket.
#[derive(Default)]
struct Socket {
    must_be_measured: bool,
    /// At the last measure, if it then had all its answers and has not been read since.
    idle_bytes: Option<usize>,
    /// How often that has grown. Once is only a client that has taken its answers and sent more.
    growths: u8,
    has_been_emptied: bool,
    has_hung_up: bool,
}

impl Default for Line {
    fn default() -> Line {
        Line {
            batch_bytes: BATCH_BYTES,
            load_bytes: 0,
            loaded: 0,
            waiting: BTreeSet::new(),
            turns: 0,
            answered_bytes: 0,
            answered_at: Time::default(),
            is_answering: false,
            has_had_answers: false,
            bytes_per_tick: 0,
            slow_for: Duration::ZERO,
            overloaded_at: None,
        }
    }
}

impl Line {
    /// Normally the lane is kept full, however long its rounds take. Under overload, answers must also be timely.
    fn room_bytes(&self) -> usize {
        let timely = (TICKS_ADMITTED * self.bytes_per_tick).max(BATCHES_ADMITTED * TURN_BYTES);
        let most = BATCHES_ADMITTED * self.batch_bytes;
        if self.overloaded_at.is_some() { most.min(timely) } else { most }
    }

    fn is_slow(&self) -> bool {
        self.load_bytes > SLOW_TICKS * self.bytes_per_tick + READ_BYTES
    }

    fn is_busy(&self) -> bool {
        self.is_full() || self.is_slow() || self.overloaded_at.is_some()
    }

    fn turn_bytes(&self) -> usize {
        (self.room_bytes() / BATCHES_ADMITTED).min(READ_BYTES)
    }

    /// Half of what is read is framing, and few turns are used in full.
    fn has_room(&self) -> bool {
        self.load_bytes + self.turns * self.turn_bytes() / 2 < self.room_bytes()
    }

    fn is_full(&self) -> bool {
        !self.has_room() || !self.waiting.is_empty()
    }

    /// Shares come to half of the room, so that some is left for turns.
    fn share_bytes(&self) -> usize {
        let connections = (self.loaded + self.waiting.len()).max(1);
        (self.room_bytes() / 2 / connections).max(LEAST_SHARE_BYTES)
    }

    fn rank(&self, connection: &Connection) -> Rank {
        match connection.place.backlog.filter(|_| self.overloaded_at.is_some()) {
            Some((since, _)) => Rank::Backlog(Reverse(since)),
            None => Rank::LastRead(connection.read_at),
        }
    }

    fn enter(&mut self, connection: &mut Connection) {
        let rank = self.rank(connection);
        self.waiting.insert((rank, connection.id()));
        connection.place.state = State::Waiting(rank);
    }

    fn leave(&mut self, connection: &mut Connection) {
        match std::mem::take(&mut connection.place.state) {
            State::Outside => {}
            State::Waiting(rank) => _ = self.waiting.remove(&(rank, connection.id())),
            State::HasTurn => self.turns -= 1,
        }
    }
}

impl Turns {
    /// The most that may now be read from it. With none, it must [wait](Turns::wait).
    pub fn read_bytes(&self, net: &Net, connection: &Connection) -> usize {
        let place = &connection.place;
        let line = match place.counted.0 {
            // Its first command will show which line it belongs in.
            None => self.lines.values().find(|it| it.is_full()),
            Some(id) => self.lines.get(&id),
        };
        let Some(line) = line.filter(|_| connection.takes_turns(net)) else { return READ_BYTES };
        let bytes = match place.state {
            State::HasTurn => line.turn_bytes(),
            State::Waiting(_) => 0,
            State::Outside if !line.is_full() => READ_BYTES,
            State::Outside if !place.has_started_work => {
                line.share_bytes().max(connection.counted.requests)
            }
            State::Outside if connection.lag.is_behind => 0,
            // One byte shows that it has more to send, and when it began to wait.
            State::Outside => line.share_bytes().saturating_sub(place.counted.1).max(1),
        };
        bytes.min(READ_BYTES)
    }

    /// Returns whether it has only now begun to.
    pub fn wait(&mut self, connection: &mut Connection) -> bool {
        let is_new = matches!(connection.place.state, State::Outside);
        if is_new && let Some(line) = self.line_of(connection) {
            line.enter(connection);
        }
        is_new
    }

    /// It has no use for a turn now.
    pub fn leave(&mut self, connection: &mut Connection) {
        if !matches!(connection.place.state, State::Outside)
            && let Some(line) = self.line_of(connection)
        {
            line.leave(connection);
        }
    }

    fn line_of(&mut self, connection: &Connection) -> Option<&mut Line> {
        Some(self.lines.entry(connection.place.counted.0?).or_default())
    }

    /// Call it once the commands of a read have been started.
    pub fn note_read(&mut self, connection: &mut Connection) {
        self.leave(connection);
        let place = &mut connection.place;
        place.has_started_work = connection.unanswered_bytes > 0;
        (place.socket.idle_bytes, place.socket.growths) = (None, 0);
        place.socket.has_been_emptied |= !connection.lag.is_behind;
    }

    /// A request is work until the driver has come for its reply, since the driver may be what is slow.
    ///
    /// Returns whether it has left a line in which it was waiting. Its driver must then look again.
    pub fn recount(&mut self, net: &Net, connection: &mut Connection) -> bool {
        let (place, group) = (&connection.place, connection.awaited_group());
        let has_left = group != place.counted.0 && matches!(place.state, State::Waiting(_));
        let uncollected = if connection.is_woken { place.counted.1 } else { 0 };
        let bytes = connection.unanswered_bytes.max(uncollected);
        let bytes = if bytes > 0 && connection.takes_turns(net) { bytes } else { 0 };
        self.count(connection, (group, bytes));
        has_left
    }

    pub fn forget(&mut self, connection: &mut Connection) {
        self.count(connection, Default::default());
    }

    fn count(&mut self, connection: &mut Connection, new: (Option<GroupId>, usize)) {
        let old = connection.place.counted;
        if old == new {
            return;
        } else if old.0 != new.0 {
            self.leave(connection);
        }
        if old.1 > 0
            && let Some(line) = self.line_of(connection)
        {
            (line.load_bytes, line.loaded) = (line.load_bytes - old.1, line.loaded - 1);
        }
        connection.place.counted = new;
        if new.1 > 0
            && let Some(line) = self.line_of(connection)
        {
            (line.load_bytes, line.loaded) = (line.load_bytes + new.1, line.loaded + 1);
        }
    }

    /// The group's lane will put this much in its next batch.
    pub fn note_batch_bytes(&mut self, id: GroupId, batch_bytes: usize) {
        self.lines.entry(id).or_default().batch_bytes = batch_bytes;
    }

    /// The group has answered a run, whose client may have gone.
    pub fn note_sign_of_life(&mut self, id: GroupId, now: Time) {
        let line = self.lines.entry(id).or_default();
        (line.answered_at, line.is_answering) = (now, true);
    }

    pub fn is_stalled(&self, connection: &Connection) -> bool {
        connection.backlogs.iter().any(|(id, backlog)| {
            let answered_at = self.lines.get(id).map(|it| it.answered_at).unwrap_or_default();
            backlog.requests.front().is_some_and(|it| answered_at < it.arrived)
        })
    }

    /// So much of this connection's work has been answered, by any group.
    pub fn note_answers(&mut self, connection: &Connection, bytes: usize) {
        if let Some(line) = self.line_of(connection) {
            line.answered_bytes += bytes;
        }
    }

    /// Whether anything could follow from a poll.
    pub fn has_turns_to_give(&self, connection: &Connection) -> bool {
        let line = connection.place.counted.0.and_then(|id| self.lines.get(&id));
        line.is_some_and(|it| !it.waiting.is_empty() && it.has_room())
    }

    /// Gives turns while there is room. At a tick there is always one, so that shares alone cannot fill a line.
    pub fn give(
        &mut self,
        connections: &mut Connections,
        is_tick: bool,
        mut wake: impl FnMut(&mut Connection),
    ) {
        for line in self.lines.values_mut() {
            let mut is_owed = is_tick && line.turns == 0 && line.has_had_answers;
            while (std::mem::take(&mut is_owed) || line.has_room())
                && let Some((_, id)) = line.waiting.pop_first()
            {
                let connection = connections.get_mut(&id).expect("a closed one has left its line");
                (connection.place.state, line.turns) = (State::HasTurn, line.turns + 1);
                wake(connection);
            }
        }
    }

    /// Whether it must be polled at each tick.
    pub fn is_busy(&self) -> bool {
        self.lines.values().any(Line::is_busy)
    }

    /// Ages the backlogs, and closes the connections that are hopeless. Returns those that the driver must look at.
    pub fn tick(
        &mut self,
        net: &Net,
        stats: &mut Stats,
        connections: &mut Connections,
    ) -> Vec<ClientId> {
        let (now, mut behind) = (net.clock.running, BTreeMap::<GroupId, Vec<_>>::new());
        for connection in connections.values_mut() {
            if connection.lag.is_behind
                && connection.stage == Stage::Open
                && let Some(id) = connection.place.counted.0
                && self.lines.get(&id).is_some_and(Line::is_busy)
                && connection.takes_turns(net)
            {
                behind.entry(id).or_default().push(&mut **connection);
            } else {
                (connection.place.socket, connection.place.backlog) = Default::default();
            }
        }
        let mut touched = Vec::new();
        for (id, line) in &mut self.lines {
            let answered_bytes = std::mem::take(&mut line.answered_bytes);
            line.bytes_per_tick = (3 * line.bytes_per_tick + answered_bytes) / 4;
            line.has_had_answers = std::mem::take(&mut line.is_answering);
            let behind = behind.remove(id).unwrap_or_default();
            if line.has_had_answers {
                line.slow_for = if line.is_slow() { line.slow_for + TICK } else { Duration::ZERO };
            }
            let tolerated = if line.slow_for >= OVERLOAD_AFTER {
                TOLERATED_WHEN_SLOW
            } else {
                TOLERATED_BACKLOGS
            };
            let ages = || behind.iter().filter_map(|it| it.place.backlog).map(|(_, age)| age);
            let is_hopeless = ages().count() > tolerated && ages().any(|age| age >= OVERLOAD_AFTER);
            if is_hopeless || line.overloaded_at.is_some() && ages().next().is_some() {
                line.overloaded_at = Some(now);
            }
            line.overloaded_at.take_if(|at| now - *at >= OVERLOAD_LASTS);
            let is_crowded = behind.len() > TOLERATED_BACKLOGS;
            for connection in behind {
                touched.push(connection.id());
                connection.place.socket.must_be_measured = true;
                if let State::Waiting(_) = connection.place.state {
                    line.leave(connection);
                    line.enter(connection);
                }
                let place = &mut connection.place;
                let is_old = place.backlog.is_some_and(|(_, age)| age >= OLD_BACKLOG);
                let has_gone = place.socket.has_hung_up && line.has_had_answers && is_crowded;
                if has_gone || is_old && line.overloaded_at.is_some() {
                    line.leave(connection);
                    connection.dismiss(stats, DISMISSAL);
                    stats.closed_for_overload += 1;
                } else if let Some((_, age)) = &mut place.backlog
                    && line.has_had_answers
                {
                    *age += TICK;
                }
            }
        }
        touched
    }
}

impl Place {
    /// A client that has had all its answers may go on to a bulk load, so it starts no worse off than a new one.
    pub fn begin_pipeline(&mut self) {
        self.edit_score = self.edit_score.max(0);
    }

    pub fn note_replies(&mut self, replies: usize, edits: usize) {
        let score = self.edit_score + REQUESTS_PER_EDIT * edits as i64 - replies as i64;
        self.edit_score = score.clamp(-REMEMBERED_REQUESTS, REMEMBERED_REQUESTS);
    }

    /// True once, after each tick at which it was behind.
    pub fn take_need_of_measure(&mut self) -> bool {
        std::mem::take(&mut self.socket.must_be_measured)
    }
}

impl Connection {
    /// It stays in a line until that group has answered it, and then goes to that of its oldest request, if it has one.
    fn awaited_group(&self) -> Option<GroupId> {
        let oldest_in = |id: &GroupId| Some(self.backlogs.get(id)?.requests.front()?.slot);
        let present = self.place.counted.0;
        if present.as_ref().and_then(oldest_in).is_some() {
            return present;
        }
        let oldest = self.backlogs.keys().filter_map(|id| Some((oldest_in(id)?, *id))).min();
        oldest.map(|(_, id)| id).or(present)
    }

    /// A deadline is another way to deal with overload, and `CLIENT DEADLINE 0` asks for none.
    fn takes_turns(&self, net: &Net) -> bool {
        self.place.edit_score <= 0
            && self.deadline_ms.is_none()
            && !self.handshake.is_operator()
            && self.last_group.is_none_or(|id| net.groups[id].deadline_ms() == 0)
    }

    /// Whether it may be closed with nothing more done for it, if it has hung up while its server was too busy to look.
    pub fn may_be_dropped(&self) -> bool {
        !self.handshake.is_operator()
            && self.deadline_ms != Some(0)
            && !self.lag.is_behind
            && self.outbox.is_settled()
            && !self.outbox.awaits_client()
    }

    /// Its driver has measured its socket.
    pub fn note_unread(&mut self, now: Time, bytes: usize, has_hung_up: bool) {
        let Place { socket, backlog, .. } = &mut self.place;
        let grew = socket.idle_bytes.is_some_and(|before| bytes > before);
        socket.growths = socket.growths.saturating_add(grew.into());
        socket.idle_bytes = self.outbox.is_settled().then_some(bytes);
        socket.has_hung_up = has_hung_up;
        let has_been_emptied = std::mem::take(&mut socket.has_been_emptied);
        if bytes >= READ_BYTES || socket.growths >= 2 {
            backlog.get_or_insert((now, Duration::ZERO));
        } else if has_been_emptied {
            *backlog = None;
        }
    }
}
