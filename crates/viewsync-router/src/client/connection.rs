//! One connection: its input, as commands that start in order.

pub mod backlog;
mod blocking;
mod by_group;
mod cluster;
pub mod confirmations;
mod dispatch;
mod habits;
mod info;
mod listening;
pub mod lost_watches;
pub mod memory;
mod orders;
mod outbox;
mod overload;
pub mod own;
mod permissions;
mod presence;
mod rehoming;
mod renewal;
mod scatter;
pub mod scripts;
pub mod sentinel;
mod stamps;
mod transaction;
pub mod turns;
pub mod watchdog;
mod watching;

use std::collections::HashMap;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use foldhash::fast::FixedState;
use viewsync_proto::Time;
use viewsync_resp::{CUT_SHORT, Handshake, Request as Parsed, RequestParser, Value, split_command};

use self::backlog::{Backlog, Kind, Request};
use self::blocking::Waiting;
use self::by_group::ByGroup;
use self::cluster::Redirects;
use self::confirmations::Confirmations;
use self::habits::Habits;
use self::listening::Listening;
use self::lost_watches::LostWatches;
use self::memory::Usage;
use self::orders::Orders;
use self::outbox::Outbox;
use self::overload::Lag;
use self::presence::Presence;
use self::scripts::{Scripts, Texts};
use self::transaction::Transaction;
use self::turns::Place;
use self::watchdog::Renewals;
use crate::feed::Feeds;
use crate::limits::{REQUEST_BYTES, SPARE_BYTES, WINDOW_BYTES};
use crate::net::{GroupId, Net};
use crate::{ClientId, Stats};

/// A request looks its connection up some twenty times. The server chooses the ids, and the order is the same in every run.
pub type Connections = HashMap<ClientId, Box<Connection>, FixedState>;

/// All that a command can use outside its connection.
pub struct Context<'a> {
    pub net: &'a mut Net,
    pub feeds: &'a mut Feeds,
    pub stats: &'a mut Stats,
    pub texts: &'a mut Texts,
    pub lost_watches: &'a LostWatches,
    /// The server is about to stop, so the reply to a new pop might find it gone.
    pub is_stopping: bool,
    /// Connections that have begun to have requests for a group.
    pub ready: &'a mut Vec<(GroupId, ClientId)>,
    /// All but the present one.
    pub others: &'a Connections,
}

/// Why a command did not start.
pub enum Halt {
    /// It is tried again later, and nothing after it starts before.
    Later,
    Error(Value),
}

pub type Outcome<T = ()> = Result<T, Halt>;
pub type Words<'a> = [&'a [u8]];

pub fn fail<T>(text: impl Into<String>) -> Outcome<T> {
    Err(Halt::Error(Value::error(text.into())))
}

pub fn number<T: std::str::FromStr>(word: &[u8]) -> Outcome<T> {
    let parsed = str::from_utf8(word).ok().and_then(|it| it.parse().ok());
    parsed.map_or_else(|| fail("ERR value is not an integer or out of range"), Ok)
}

/// How far a connection is from its end.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Stage {
    #[default]
    Open,
    InputEnded,
    /// No more commands start.
    Finishing,
    Aborted,
}

pub struct Connection {
    pub handshake: Handshake,
    pub stage: Stage,
    input: BytesMut,
    parser: RequestParser,
    /// A command that could not start yet, and since when.
    pub held: Option<Vec<Bytes>>,
    pub held_since: Option<Time>,
    /// A command that has started, and that waits for something to take. Nothing after it starts.
    pub waiting: Option<Box<Waiting>>,
    presence: Presence,
    /// Whether its output has ever held what such a command popped.
    pub has_popped: bool,
    /// Its driver has closed it, and it lasts only until it has put back what it took.
    pub is_closed: bool,
    pub lag: Lag,
    pub place: Place,
    pub habits: Habits,
    pub read_at: Time,
    /// When the client last took some output, or had none to take.
    pub written_at: Time,
    pub has_unread: bool,
    /// When it last waited for a lookup in vain.
    pub slow_lookup_at: Option<Time>,
    pub deadline_ms: Option<u64>,

    pub backlogs: ByGroup<Backlog>,
    pub outbox: Outbox,
    confirmations: Confirmations,
    /// The memory that the backlogs take, and what the client sent for them.
    pub queued_bytes: usize,
    pub unanswered_bytes: usize,
    pub unanswered_writes: usize,
    pub last_slot: u64,
    pub last_group: Option<GroupId>,
    /// How many moves had been heard of when it last chose a group.
    moves: u64,
    pub written_groups: ByGroup<()>,

    pub transaction: Transaction,
    has_ended_a_transaction: bool,
    pub scripts: Scripts,
    pub renewals: Renewals,
    /// The present command or transaction must take its user's rules to the owner.
    sends_rules: bool,
    /// When its last costly check against those has been paid for.
    may_check_at: Time,
    pub orders: Orders,
    pub listening: Listening,
    refusals: Option<sentinel::Refusals>,
    /// Only on the cluster port.
    redirects: Option<Redirects>,

    /// For `CLIENT LIST`: when it opened, when it last started a command, which that was, and how many it has.
    opened_at: Time,
    active_at: Time,
    last_command: &'static str,
    commands: u64,

    /// What the server's totals include for it.
    pub counted: Usage,
    /// Its driver has yet to look since it was last woken.
    pub is_woken: bool,
}

impl Connection {
    pub fn new(handshake: Handshake, now: Time) -> Connection {
        let (stage, input, parser, held, held_since, lag, read_at, written_at) = Default::default();
        let (slow_lookup_at, deadline_ms, backlogs, outbox, queued_bytes, unanswered_bytes) =
            Default::default();
        let (unanswered_writes, last_slot, last_group) = Default::default();
        let (transaction, listening, counted, is_woken, has_unread) = Default::default();
        Connection {
            redirects: handshake.is_cluster.then(Redirects::default),
            handshake,
            stage,
            input,
            parser,
            held,
            held_since,
            waiting: None,
            presence: Presence::default(),
            has_popped: false,
            is_closed: false,
            lag,
            place: Place::default(),
            habits: Habits::default(),
            read_at,
            written_at,
            slow_lookup_at,
            deadline_ms,
            backlogs,
            outbox,
            confirmations: Confirmations::default(),
            queued_bytes,
            unanswered_bytes,
            unanswered_writes,
            last_slot,
            last_group,
            moves: 0,
            written_groups: ByGroup::default(),
            transaction,
            has_ended_a_transaction: false,
            scripts: Scripts::default(),
            renewals: Renewals::default(),
            sends_rules: false,
            may_check_at: Time::default(),
            orders: Orders::new(now),
            listening,
            refusals: None,
            opened_at: now,
            active_at: now,
            last_command: "NULL",
            commands: 0,
            counted,
            is_woken,
            has_unread,
        }
    }

    pub fn id(&self) -> ClientId {
        self.handshake.id()
    }

    pub fn usage(&self) -> Usage {
        let held = self.held.iter().flatten().map(Bytes::len).sum::<usize>();
        let unstarted =
            self.input.len() + self.parser.held_bytes() + held + self.transaction.bytes();
        Usage {
            requests: unstarted
                + self.queued_bytes
                + self.outbox.slot_bytes()
                + self.confirmations.bytes,
            writable: self.outbox.writable_bytes,
            held: self.outbox.held_bytes,
        }
    }

    pub fn receive(&mut self, input: &[u8], is_behind: bool, now: Time) {
        if self.has_started_all_input() {
            self.redirects.iter_mut().for_each(Redirects::end_pipeline);
            if self.outbox.is_settled() {
                self.place.begin_pipeline();
            }
        }
        self.lag.note_read(now, is_behind);
        self.presence.note_input(now, input.len(), is_behind);
        self.read_at = now;
        self.input.extend_from_slice(input);
    }

    /// Whether nothing that the client is known to have sent is still to start.
    fn has_started_all_input(&self) -> bool {
        self.held.is_none()
            && self.input.is_empty()
            && self.parser.is_between_commands()
            && !self.lag.is_behind
    }

    /// Starts commands until the input runs out, and then returns true. It stops sooner at one that has to wait,
    /// or once small commands have had large replies. Behind one that [waits](blocking), true means only "read on".
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        let is_put_off = self.go_on_waiting(cx).is_none();
        let mut input = std::mem::take(&mut self.input);
        let is_done = self.start_all(cx, &mut input).is_some() || self.stage >= Stage::Finishing;
        if self.waiting.is_some() {
            self.input = input;
            return !is_put_off && self.input.len() < WINDOW_BYTES;
        }
        self.subscribe_ahead(cx, &input);
        // A buffer that is nearly empty is not kept.
        self.input = if is_done { BytesMut::from(&input[..]) } else { input };
        if is_done && self.stage == Stage::InputEnded {
            self.stage = Stage::Finishing;
            if self.parser.is_inside_a_command(&self.input) {
                self.outbox.owe();
                self.say(cx, Value::error(CUT_SHORT));
            }
        }
        is_done
    }

    fn start_all(&mut self, cx: &mut Context, input: &mut BytesMut) -> Option<()> {
        (self.stage < Stage::Finishing && self.waiting.is_none() && self.finish_order(cx))
            .then_some(())?;
        if let Some(words) = self.held.take() {
            self.start_or_hold(cx, &Vec::from_iter(words.iter().map(|it| &it[..])))?;
        }
        let unread = |it: &Connection| it.outbox.writable_bytes + it.outbox.held_bytes;
        let most_unread = unread(self) + SPARE_BYTES;
        let may_go_on = |it: &Connection| {
            it.stage < Stage::Finishing
                && it.waiting.is_none()
                && !it.orders.is_under_way()
                && unread(it) < most_unread
        };
        loop {
            let (mut rest, mut words) = (&input[..], Vec::with_capacity(8));
            let mut is_plain = self.parser.is_between_commands() && self.handshake.is_admitted();
            while is_plain && may_go_on(self) && split_command(&mut rest, &mut words).is_some() {
                is_plain = self.start_or_hold(cx, &words).is_some();
            }
            input.advance(input.len() - rest.len());
            (self.held.is_none() && may_go_on(self)).then_some(())?;
            let max = self.handshake.command_bytes(REQUEST_BYTES);
            match self.parser.parse(input, max) {
                Ok(None) => return Some(()),
                Ok(Some(Parsed::Command(words))) => {
                    self.start_or_hold(cx, &Vec::from_iter(words.iter().map(|it| &it[..])))?;
                }
                Ok(Some(Parsed::TooLarge)) => {
                    self.outbox.owe();
                    self.orders.gaps.note(&self.handshake, None);
                    self.refuse(
                        cx,
                        &self.parser.refused_name(),
                        Value::error(format!("ERR command is larger than {max} bytes")),
                    );
                    self.end_command(b"");
                    if !self.handshake.is_admitted() {
                        self.stage = Stage::Finishing;
                    }
                }
                Err(error) => {
                    self.outbox.owe();
                    self.say(cx, Value::error(format!("ERR {error}")));
                    self.stage = Stage::Finishing;
                }
            }
        }
    }

    fn start_or_hold(&mut self, cx: &mut Context, words: &Words) -> Option<()> {
        self.outbox.owe();
        (!self.outbox.is_misaligned()).then_some(())?;
        match self.start(cx, words) {
            Ok(()) => {}
            Err(Halt::Error(error)) => {
                if !own::is_own(words[0]) {
                    self.orders.gaps.note(&self.handshake, None);
                }
                // A `WATCH` with no key would have guarded nothing.
                self.refuse(cx, if words.len() > 1 { words[0] } else { b"" }, error);
            }
            Err(Halt::Later) => {
                self.outbox.discharge();
                self.held = Some(words.iter().map(|it| Bytes::copy_from_slice(it)).collect());
                self.held_since.get_or_insert(cx.net.clock.running);
                return None;
            }
        }
        self.held_since = None;
        self.presence.spend();
        (self.commands, self.active_at) = (self.commands + 1, cx.net.clock.now);
        cx.stats.all_commands += 1;
        self.end_command(words[0]);
        Some(())
    }

    fn refuse(&mut self, cx: &mut Context, name: &[u8], error: Value) {
        self.transaction.doom(name);
        self.say(cx, error);
    }

    /// Starts nothing more, and ends with this error once all that has started is answered.
    pub fn dismiss(&mut self, stats: &mut Stats, error: &[u8]) {
        (self.input, self.parser, self.held, self.transaction) = Default::default();
        stats.note_reply(error);
        self.outbox.push(error);
        self.stage = Stage::Finishing;
    }

    /// Answers the present command.
    pub fn say(&mut self, cx: &mut Context, reply: Value) {
        let mut encoded = BytesMut::new();
        reply.encode(self.handshake.protocol, &mut encoded);
        cx.stats.note_reply(&encoded);
        self.outbox.answer(cx.stats.keep_reason(&encoded));
    }

    /// For a command that must follow all earlier ones.
    pub fn once_settled(&self) -> Outcome {
        if self.outbox.is_settled() { Ok(()) } else { Err(Halt::Later) }
    }

    /// Sends the present command to one group.
    pub fn send(
        &mut self,
        cx: &mut Context,
        id: GroupId,
        kind: Kind,
        writes: bool,
        words: &Words,
        encode: impl FnOnce(&mut BytesMut),
    ) {
        self.last_slot = self.outbox.reserve(None);
        let request = self.request(cx, kind, writes, words);
        self.listening.begin_reads(cx, self.id(), (request.slot, id), false);
        self.enqueue(cx, id, request, encode);
    }

    /// For the last slot.
    pub fn request(&self, cx: &Context, kind: Kind, writes: bool, words: &Words) -> Request {
        Request {
            kind,
            slot: self.last_slot,
            part: 0,
            encoded_bytes: 0,
            sent_bytes: words.iter().map(|word| word.len() as u32 + 1).sum(),
            arrived: self.lag.arrived,
            started: cx.net.clock.now
                - self.held_since.map_or(Duration::ZERO, |it| cx.net.clock.running - it),
            writes,
            needs_owner: match kind {
                Kind::Command(command) => command.always_needs_owner(words),
                Kind::Watch => false,
                Kind::Stamp | Kind::Order | Kind::Fetch => true,
            },
        }
    }

    pub fn enqueue(
        &mut self,
        cx: &mut Context,
        id: GroupId,
        mut request: Request,
        encode: impl FnOnce(&mut BytesMut),
    ) {
        let client = self.id();
        let backlog = self.backlogs.get_or_insert_with(id, || {
            cx.ready.push((id, client));
            Backlog::placed_at(self.moves)
        });
        let before = backlog.encoded.len();
        backlog.encoded.reserve(request.sent_bytes as usize + 32);
        if self.sends_rules && matches!(request.kind, Kind::Command(_)) {
            Connection::encode_rules(&self.handshake, &mut backlog.encoded);
        }
        encode(&mut backlog.encoded);
        request.encoded_bytes = (backlog.encoded.len() - before) as u32;
        backlog.requests.push_back(request);
        self.queued_bytes += request.memory_bytes();
        self.unanswered_bytes += request.sent_bytes as usize;
        self.unanswered_writes += usize::from(request.writes);
        self.last_group = Some(id);
        if request.writes {
            self.written_groups.insert(id, ());
        }
    }
}
