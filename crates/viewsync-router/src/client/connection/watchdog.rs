//! No group holds up Redisson's watchdog, or stops it.
//!
//! The watchdog renews a client's locks one request after another, gives up at the first error, and tells no holder. So a
//! group that is down, or only as slow as a round for each of thousands of locks, would give away the locks of every group.
//!
//! All that it does with a reply is to stop renewing each lock that is gone. So a [renewal](super::renewal) waits only so long, and
//! the locks that have no answer by then are reported as worth renewing still. This server then sees to those itself.
//! It says so only of a renewal that it has room to keep. Any other gets its group's own answer.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use viewsync_engine::Command;
use viewsync_proto::Time;
use viewsync_replica::request;

use super::backlog::{Kind, Request};
use super::renewal::{Division, Script, divide};
use super::{Connection, Context, Outcome, Words, number};
use crate::limits::{RENEWALS_BYTES, WATCHDOG_NOTES};
use crate::net::{GroupId, Net};
use crate::timing::{LONGEST_LEASE, RENEWAL_WAIT};

/// The errors that are about the group, and not about the script.
const REFUSALS: [&[u8]; 6] =
    [b"-CLUSTERDOWN", b"-INDOUBT", b"-HALTED", b"-BUSY", b"-OOM", b"-MISCONF"];
const NO_TEXT: &[u8] = b"-NOSCRIPT this server needs the script, to renew these locks later\r\n";

/// A watchdog, a group, and whether it is for locks that are [doubtful](Watchdogs::doubtful).
type Account = (u64, GroupId, bool);

/// What a server remembers across connections, since a watchdog uses any of its pool.
#[derive(Default)]
pub struct Watchdogs {
    /// When each pass began, and how long it has waited.
    waited: BTreeMap<Account, (Time, Duration)>,
    /// Locks that proved to be gone after their renewal was answered. Their watchdog must hear that at its next pass, or it
    /// would overlook the next thread to take one.
    doubtful: BTreeSet<u64>,
    kept_bytes: usize,
}

/// One connection's, by their slots, until each lock has had its answer.
#[derive(Default)]
pub struct Renewals {
    all: BTreeMap<u64, Renewal>,
    changed: Vec<u64>,
}

struct Renewal {
    command: &'static Command,
    /// With the script's text, if this server has it.
    words: Vec<Bytes>,
    script: Script,
    sends_rules: bool,
    watchdog: u64,
    lease: Duration,
    locks: Vec<Lock>,
    parts: u16,
    began: Time,
    sent_at: Time,
    /// The groups that its client is waiting for, and since when. It is `None` until they have been chosen.
    awaited: Option<(BTreeSet<Account>, Time)>,
    /// A part has been sent on to other groups than those.
    has_moved: bool,
    is_answered: bool,
    /// Whether the server has room to keep it after its answer. It is `None` until that has been asked.
    is_kept: Option<bool>,
    refusal: Option<Vec<u8>>,
    /// The first that is the script's own.
    error: Option<Vec<u8>>,
}

struct Lock {
    name: u64,
    group: GroupId,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unsent,
    InPart(u16),
    /// It has been renewed, or its client has been told that it is gone.
    Settled,
    /// Or the script has failed.
    Gone,
}

fn hash(it: impl Hash) -> u64 {
    FixedState::default().hash_one(it)
}

impl Watchdogs {
    fn keep(&mut self, bytes: usize) -> bool {
        let has_room = self.kept_bytes + bytes <= RENEWALS_BYTES;
        self.kept_bytes += if has_room { bytes } else { 0 };
        has_room
    }

    /// Their connection has ended.
    pub fn forget(&mut self, renewals: &Renewals) {
        self.kept_bytes -= renewals.all.values().map(Renewal::kept_bytes).sum::<usize>();
    }

    fn note_outcome(&mut self, locks: &[Lock]) {
        for lock in locks {
            match lock.state {
                State::Gone if self.doubtful.len() < WATCHDOG_NOTES => {
                    _ = self.doubtful.insert(lock.name)
                }
                State::Gone => self.doubtful = [lock.name].into(),
                State::Settled => _ = self.doubtful.remove(&lock.name),
                State::Unsent | State::InPart(_) => {}
            }
        }
    }

    /// A pass comes every third of a lease, and may wait for a tenth of one, which the groups share.
    fn may_wait(&mut self, net: &Net, account: Account, lease: Duration) -> bool {
        if self.waited.len() >= WATCHDOG_NOTES {
            self.waited.clear();
        }
        let now = net.clock.running;
        let pass = self.waited.entry(account).or_insert((now, Duration::ZERO));
        if now - pass.0 >= lease / 3 {
            *pass = (now, Duration::ZERO);
        }
        let groups = net.groups.holders().len().max(1) as u32;
        pass.1 <= (lease / 10 / groups).min(RENEWAL_WAIT / 2)
    }
}

impl Renewal {
    fn bytes(&self) -> usize {
        let words = self.words.iter().map(|it| it.len() + size_of::<Bytes>()).sum::<usize>();
        size_of::<Renewal>() + words + self.locks.len() * size_of::<Lock>()
    }

    fn kept_bytes(&self) -> usize {
        if self.is_kept == Some(true) { self.bytes() } else { 0 }
    }

    fn has(&self, is_wanted: impl Fn(State) -> bool) -> bool {
        self.locks.iter().any(|it| is_wanted(it.state))
    }

    fn is_under_way(&self) -> bool {
        self.has(|it| matches!(it, State::InPart(_)))
    }

    /// The locks of this part are now in these parts. Returns their numbers.
    fn assign(&mut self, old: u16, groups: &[GroupId], order: &[usize]) -> Vec<u16> {
        let numbers = (1..=groups.len()).map(|it| self.parts.wrapping_add(it as u16));
        let numbers = Vec::from_iter(numbers);
        self.parts = numbers.last().copied().unwrap_or(self.parts);
        let locks = self.locks.iter_mut().filter(|it| it.state == State::InPart(old));
        for (lock, &part) in locks.zip(order) {
            (lock.group, lock.state) = (groups[part], State::InPart(numbers[part]));
        }
        numbers
    }

    fn take_reply(&mut self, part: u16, reply: &[u8]) {
        let is_refusal = REFUSALS.iter().any(|it| reply.starts_with(it));
        if reply.starts_with(b"-") {
            if is_refusal { &mut self.refusal } else { &mut self.error }
                .get_or_insert(reply.into());
        }
        let mut items = reply.split(|it| *it == b'\n').filter(|it| it.starts_with(b":"));
        for lock in self.locks.iter_mut().filter(|it| it.state == State::InPart(part)) {
            lock.state = match items.next() {
                _ if is_refusal => State::Unsent,
                Some(b":1\r") => State::Settled,
                _ => State::Gone,
            };
        }
    }

    /// Returns whether its client should wait any longer.
    fn wait(&mut self, net: &Net, watchdogs: &mut Watchdogs) -> bool {
        let bytes = self.bytes();
        if !*self.is_kept.get_or_insert_with(|| watchdogs.keep(bytes)) {
            return self.is_under_way();
        }
        let now = net.clock.running;
        let under_way = || self.locks.iter().filter(|it| matches!(it.state, State::InPart(_)));
        let (accounts, since) = self.awaited.get_or_insert_with(|| {
            let account =
                |it: &Lock| (self.watchdog, it.group, watchdogs.doubtful.contains(&it.name));
            let mut accounts = BTreeSet::from_iter(under_way().map(account));
            accounts.retain(|it| watchdogs.may_wait(net, *it, self.lease));
            (accounts, now)
        });
        let (waited, groups) = (now - *since, BTreeSet::from_iter(under_way().map(|it| it.group)));
        *since = now;
        accounts.retain(|account| {
            watchdogs.waited.entry(*account).and_modify(|it| it.1 += waited);
            !net.is_down(account.1) && (groups.contains(&account.1) || self.has_moved)
        });
        !accounts.is_empty() && !groups.is_empty() && now - self.began < RENEWAL_WAIT
    }

    fn reply(&self, net: &Net) -> Vec<u8> {
        let is_late = net.clock.running - self.began >= RENEWAL_WAIT;
        let is_in_trouble = |it: &Lock| match it.state {
            State::Unsent => true,
            State::InPart(_) => is_late || net.is_down(it.group),
            State::Settled | State::Gone => false,
        };
        let refusal = self.refusal.as_ref().filter(|_| self.is_kept == Some(false));
        if let Some(error) = self.error.as_ref().or(refusal) {
            return error.clone();
        }
        // That group may lack the script, and the client would not hear of it in time.
        if self.words[0].eq_ignore_ascii_case(b"evalsha") && self.locks.iter().any(is_in_trouble) {
            return NO_TEXT.into();
        }
        let items =
            self.locks.iter().map(|it| if it.state == State::Gone { ":0\r\n" } else { ":1\r\n" });
        let head = (self.script != Script::Multilock).then(|| format!("*{}\r\n", self.locks.len()));
        String::from_iter(head.as_deref().into_iter().chain(items)).into()
    }
}

impl Renewals {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn has(&self, slot: u64) -> bool {
        self.all.contains_key(&slot)
    }

    /// Takes a group's reply, if it is to a renewal.
    pub fn take_reply(&mut self, request: &Request, reply: &[u8]) -> bool {
        let Some(renewal) = self.all.get_mut(&request.slot) else { return false };
        renewal.take_reply(request.part, reply);
        self.changed.push(request.slot);
        true
    }

    /// After a move, if this is a part of a renewal. Returns the numbers of the parts that take its place.
    pub fn split(
        &mut self,
        whole: &Request,
        groups: &[GroupId],
        order: &[usize],
    ) -> Option<Vec<u16>> {
        let renewal = self.all.get_mut(&whole.slot)?;
        renewal.has_moved = true;
        Some(renewal.assign(whole.part, groups, order))
    }
}

impl Connection {
    /// Returns false unless it is a renewal, with each lock in one group.
    pub(super) fn start_renewal(
        &mut self,
        cx: &mut Context,
        command: &'static Command,
        words: &Words,
    ) -> Outcome<bool> {
        let Some(script) = Script::of(words) else { return Ok(false) };
        let homes =
            command.keys(words).map(|key| self.group_of(cx, key)).collect::<Outcome<Vec<_>>>()?;
        let Some(division) = divide(words, &homes) else { return Ok(false) };
        let (keys, arguments) = words[3..].split_at(homes.len());
        // A holder is the client's own random name, a colon, and a thread.
        let client =
            arguments.iter().find_map(|it| Some(&it[..it.iter().position(|it| *it == b':')?]));
        let lock = |(key, group): (_, &GroupId)| Lock {
            name: hash(key),
            group: *group,
            state: State::Unsent,
        };
        let mut owned = Vec::from_iter(words.iter().map(|it| Bytes::copy_from_slice(it)));
        if let Some(text) =
            cx.texts.of_any_connection(words[1]).filter(|_| command.name == "evalsha")
        {
            (owned[0], owned[1]) = ("EVAL".into(), text);
        }
        let now = cx.net.clock.running;
        let mut renewal = Renewal {
            command,
            words: owned,
            script,
            sends_rules: self.sends_rules,
            watchdog: hash((client, script)),
            lease: Duration::from_millis(number(arguments[0]).unwrap_or(0)).min(LONGEST_LEASE),
            locks: keys.iter().zip(&homes).step_by(script.keys_per_lock()).map(lock).collect(),
            parts: 0,
            began: now,
            sent_at: now,
            awaited: None,
            has_moved: false,
            is_answered: false,
            is_kept: None,
            refusal: None,
            error: None,
        };
        self.last_slot = self.outbox.reserve(None);
        let (slot, client) = (self.last_slot, self.id());
        for (id, _) in &division.parts {
            self.listening.begin_reads(cx, client, (slot, *id), true);
        }
        self.send_parts(cx, slot, &mut renewal, division, |_| true);
        self.renewals.all.insert(slot, renewal);
        self.renewals.changed.push(slot);
        Ok(true)
    }

    /// Sends those parts that have an unsent lock, and whose group is worth asking. Nothing of it may be under way.
    fn send_parts(
        &mut self,
        cx: &mut Context,
        slot: u64,
        renewal: &mut Renewal,
        Division { parts, order }: Division,
        is_worth_asking: impl Fn(GroupId) -> bool,
    ) {
        let mut numbers = vec![None; parts.len()];
        for (lock, &part) in renewal.locks.iter().zip(&order) {
            if lock.state == State::Unsent
                && numbers[part].is_none()
                && is_worth_asking(parts[part].0)
            {
                renewal.parts = renewal.parts.wrapping_add(1);
                numbers[part] = Some(renewal.parts);
            }
        }
        for (lock, &part) in renewal.locks.iter_mut().zip(&order) {
            (lock.group, lock.state) =
                (parts[part].0, numbers[part].map_or(lock.state, State::InPart));
        }
        let sends_rules = std::mem::replace(&mut self.sends_rules, renewal.sends_rules);
        for ((id, words), part) in parts.iter().zip(numbers) {
            let Some(part) = part else { continue };
            let head = renewal.words[..2].iter().map(|it| &it[..]);
            let words = Vec::from_iter(head.chain(words[2..].iter().map(Vec::as_slice)));
            let new = self.request(cx, Kind::Command(renewal.command), true, &words[2..]);
            let request = Request { slot, part, arrived: cx.net.clock.running, ..new };
            self.enqueue(cx, *id, request, |out| request::command(out, &words));
        }
        (self.sends_rules, renewal.sent_at) = (sends_rules, cx.net.clock.running);
    }

    /// Call it at every tick. What a group has refused is sent again once it has an owner, as the client would have done.
    pub fn renew_again(&mut self, cx: &mut Context) {
        let mut all = std::mem::take(&mut self.renewals.all);
        for (&slot, renewal) in &mut all {
            self.renewals.changed.push(slot);
            let unsent = renewal.locks.iter().filter(|it| it.state == State::Unsent);
            let groups = BTreeSet::from_iter(unsent.map(|it| it.group));
            groups.iter().for_each(|id| cx.net.seek_owner(*id));
            let up = Vec::from_iter(groups.into_iter().filter(|id| !cx.net.is_down(*id)));
            if up.is_empty()
                || renewal.is_under_way()
                || cx.net.clock.running - renewal.sent_at < RENEWAL_WAIT
            {
                continue;
            }
            let owned = renewal.words.clone();
            let words = Vec::from_iter(owned.iter().map(|it| &it[..]));
            let home = |key| cx.net.groups.place(key).map(|it| it.group);
            let homes = renewal.command.keys(&words).map(home).collect::<Option<Vec<_>>>();
            if let Some(division) = homes.and_then(|it| divide(&words, &it)) {
                self.send_parts(cx, slot, renewal, division, |id| up.contains(&id));
            }
        }
        self.renewals.all = all;
    }

    /// Answers those that have waited enough, and forgets those that are done with.
    pub fn review_renewals(&mut self, net: &Net, watchdogs: &mut Watchdogs) {
        let Renewals { all, changed } = &mut self.renewals;
        for slot in changed.drain(..) {
            let Some(renewal) = all.get_mut(&slot) else { continue };
            if !renewal.is_answered && !renewal.wait(net, watchdogs) {
                self.outbox.fill(slot, 0, &renewal.reply(net));
                renewal.is_answered = true;
                for lock in renewal.locks.iter_mut().filter(|it| it.state == State::Gone) {
                    lock.state = State::Settled;
                }
            }
            // By then the watchdog has come round again.
            let is_spent = net.clock.running - renewal.began >= renewal.lease / 2
                || renewal.is_kept == Some(false);
            if renewal.is_answered
                && !renewal.is_under_way()
                && (is_spent || !renewal.has(|it| it == State::Unsent))
            {
                watchdogs.note_outcome(&renewal.locks);
                watchdogs.kept_bytes -= renewal.kept_bytes();
                all.remove(&slot);
            }
        }
    }
}
