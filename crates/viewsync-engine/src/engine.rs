//! The interface: requests in, and replies and decisions out.

mod loans;
mod pieces;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

pub use self::pieces::HeldPiece;
use crate::call::{Call, KEPT_BUFFER_BYTES};
use crate::commands::put_back;
use crate::data::{Holding, Keyspace, Undo};
use crate::format::edit::Edit;
use crate::format::{append, check_sequence, decision};
use crate::{
    Command, Context, Error, FormatError, Host, Loader, Pages, Receipt, Rules, Snapshot,
    SweepCursor,
};

/// One call of [`Engine::expire`] stops at this many bytes of edits, which is about a millisecond of work.
const EXPIRY_BATCH_BYTES: usize = 16 << 10;
const POSTPONED_AT_ONCE: usize = 512;

/// A point in a group's history, for `WATCH`. It means the same to every member.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub u64);

/// One member's copy of a group's data. [The crate's page](crate) gives the order of calls.
pub struct Engine {
    call: Call,
    /// The end of the last decision that is settled.
    settled: Mark,
    /// The end of each decision that is sealed but not settled, oldest first.
    in_flight: VecDeque<Mark>,
    garbage: Vec<Box<dyn Send>>,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    version: u64,
    /// How many records the undo log has had up to here, including those since dropped from its front.
    logged: usize,
}

impl Engine {
    /// An engine with no keys.
    pub fn new(host: Arc<dyn Host>) -> Engine {
        Engine {
            call: Call::new(host),
            settled: Mark::default(),
            in_flight: VecDeque::new(),
            garbage: Vec::new(),
        }
    }

    /// Says which keys the next requests are for, about [`PREFETCH_BATCH`](crate::PREFETCH_BATCH) at a time. It
    /// changes nothing, but in a large group it saves up to a third of their cost, which is mostly waiting for memory.
    pub fn prefetch<'a>(&self, keys: impl IntoIterator<Item = &'a [u8]>) {
        self.call.keys.prefetch(keys.into_iter());
    }

    /// Runs a command, given as its name and then its arguments, on top of all that has been run before.
    /// Gives the reply as it goes on the wire, unless the command [has to wait](crate::Wait). Any edits join the next decision.
    pub fn execute(&mut self, context: &Context, words: &[impl AsRef<[u8]>]) -> &[u8] {
        let words = SmallVec::<[&[u8]; 16]>::from_iter(words.iter().map(AsRef::as_ref));
        self.answer(context, |call| run_alone(call, Command::resolve(&words)?, &words))
    }

    /// Likewise, for a caller that has [resolved](Command::resolve) these words already.
    pub fn execute_resolved(
        &mut self,
        context: &Context,
        command: &Command,
        words: &[&[u8]],
    ) -> &[u8] {
        self.answer(context, |call| run_alone(call, command, words))
    }

    /// Likewise, for one of the commands that [undo a pop](crate::Wait::undoing). It is refused if that might
    /// undo a later delete.
    pub fn put_back(&mut self, context: &Context, words: &[&[u8]], receipt: Receipt) -> &[u8] {
        put_back(&mut self.call, context, words, receipt);
        &self.call.reply.bytes
    }

    /// How often this copy has been asked to flush, or sent `VOIDSTAMPS` for this key, as the owner. That need make no edit.
    pub fn voidings(&self, key: &[u8]) -> u64 {
        self.call.voidings.iter().filter(|it| key.starts_with(it.0)).map(|it| it.1).sum()
    }

    /// Until the next call, scripts can do only what these rules allow, and listings leave out other keys. What a
    /// request names is for its router to [check](Rules::check).
    pub fn act_as(&mut self, rules: Option<Rules>) {
        self.call.rules = rules.map(|it| it.0.to_vec());
    }

    /// Gives back the room of a large reply. Call it after each batch of requests, since the next may be long in coming.
    pub fn end_batch(&mut self) {
        if self.call.reply.bytes.capacity() > KEPT_BUFFER_BYTES {
            self.call.reply.bytes = Vec::new();
        }
    }

    /// The last edit that may have changed every key. Of what clients send, only a flush moves it.
    pub fn horizon(&self) -> Version {
        Version(self.call.keys.horizon())
    }

    /// Whether the last request did too little to have taken more than some microseconds.
    pub fn was_quick(&self) -> bool {
        self.call.budget.is_barely_spent()
    }

    /// Whether a request has been refused for taking too long, since the last call.
    pub fn take_timeout(&mut self) -> bool {
        std::mem::take(&mut self.call.budget.has_timed_out)
    }

    /// Whether a request has been refused because this is [not the owner](Context::is_owner), since the last call.
    /// It did nothing, and its reply is for nobody.
    pub fn take_need_of_owner(&mut self) -> bool {
        std::mem::take(&mut self.call.needs_owner)
    }

    /// The engine's part of `WATCH`. Like a reply, the version may be used only once all before it is settled.
    ///
    /// # Errors
    ///
    /// If there are too many keys for one request.
    pub fn watch(
        &mut self,
        context: &Context,
        keys: &[impl AsRef<[u8]>],
    ) -> Result<Version, Error> {
        self.call.atomically(context, |call| {
            keys.iter().try_for_each(|key| call.expire_if_due(key.as_ref()))
        })?;
        Ok(self.version())
    }

    /// The engine's part of `EXEC`: runs the commands as one request, unless a watched key has changed since
    /// its version. As in Redis, a command that fails does not stop the others. But if one cannot be
    /// [resolved](Command::resolve), or a limit is passed, none has any effect and the reply is one error.
    pub fn transact<W: AsRef<[u8]>>(
        &mut self,
        context: &Context,
        watched: &[(W, Version)],
        commands: &[impl AsRef<[W]>],
    ) -> &[u8] {
        self.answer(context, |call| {
            for (key, since) in watched {
                call.expire_if_due(key.as_ref())?;
                if call.keys.may_have_changed(key.as_ref(), since.0) {
                    call.reply.null_array();
                    return Ok(());
                }
            }
            call.reply.array(commands.len());
            commands.iter().try_for_each(|words| run(call, words.as_ref()))
        })
    }

    fn answer(
        &mut self,
        context: &Context,
        work: impl FnOnce(&mut Call) -> Result<(), Error>,
    ) -> &[u8] {
        // A refusal is in the reply.
        let _ = self.call.atomically(context, work);
        &self.call.reply.bytes
    }

    /// Removes a batch of the keys whose time is up, longest overdue first, and counts them. The edits join
    /// the next decision. The owner calls this, between other work, until it gives 0.
    pub fn expire(&mut self, context: &Context) -> usize {
        let before = self.key_count();
        let (now_ms, context) =
            (context.expired_before_ms, Context { time_limit: Duration::MAX, ..*context });
        let most_bytes = self.unsealed_bytes() + EXPIRY_BATCH_BYTES;
        // Each key is a request of its own, so no number or size of them can pass a request's limits.
        while self.unsealed_bytes() < most_bytes {
            let count = self.key_count();
            for entry in self.call.keys.longest_due(now_ms) {
                let _ = self
                    .call
                    .atomically(&context, |call| call.edit(Edit::Expire { key: entry.key() }));
            }
            if self.key_count() == count {
                break;
            }
        }
        before - self.key_count()
    }

    /// Makes the deadlines of a batch of keys later, hidden or not, from the key with this rank on. Gives the rank to
    /// go on from, unless that was all. No key may be added or removed in between. The edits join the next decision.
    pub fn postpone(&mut self, by_ms: u64, rank: usize) -> Option<usize> {
        let (holdings, mut first) = (self.call.keys.holdings.all(), rank);
        let len = |it: &Holding| it.contents.entries().len();
        let all = holdings.iter().map(len).sum();
        let mut is_before =
            |it: &&Holding| first.checked_sub(len(it)).inspect(|it| first = *it).is_some();
        let holding = holdings.iter().find(|it| !is_before(it))?;
        let (ranks, is_hidden) =
            (first..len(holding).min(first + POSTPONED_AT_ONCE), holding.is_hidden);
        let entries = holding.contents.entries().range(ranks.clone());
        let held =
            Vec::from_iter(entries.filter_map(|(_, it)| Some((it.deadline_ms()?, it.clone()))));
        let edits = held.iter().map(|(at_ms, entry)| {
            let deadline_ms = Some(at_ms.saturating_add(by_ms).min(i64::MAX as u64));
            Edit::Deadline { key: entry.key(), deadline_ms }
        });
        let batch = if is_hidden && !held.is_empty() {
            let mut hidden = Vec::new();
            edits.for_each(|edit| append(edit, &mut hidden));
            self.make_edits(usize::MAX, [Edit::Hidden { edits: &hidden }])
        } else {
            self.make_edits(usize::MAX, edits)
        };
        batch.expect("a batch of the longest keys is within every limit");
        Some(rank + ranks.len()).filter(|end| *end < all)
    }

    /// Makes these edits as one request, with no limit on its time. They join the next decision.
    ///
    /// # Errors
    ///
    /// If one does not fit what is held, or they pass a limit. None is then made.
    pub fn make_edits<'a>(
        &mut self,
        max_memory_bytes: usize,
        edits: impl IntoIterator<Item = Edit<'a>>,
    ) -> Result<(), Error> {
        let context = Context { time_limit: Duration::MAX, max_memory_bytes, ..Context::at(0) };
        self.call.atomically(&context, |call| edits.into_iter().try_for_each(|it| call.edit(it)))
    }

    /// The earliest deadline of a key that is served. [`Engine::expire`] has work from the millisecond after it.
    pub fn next_deadline_ms(&self) -> Option<u64> {
        self.call.keys.next_deadline_ms()
    }

    /// Whether any key has a deadline, hidden or not.
    pub fn has_deadlines(&self) -> bool {
        self.call.keys.holdings.all().iter().any(|it| it.contents.next_deadline_ms().is_some())
    }

    /// About how large a decision [`Engine::seal`] would give now.
    pub fn unsealed_bytes(&self) -> usize {
        self.call.unsealed_bytes()
    }

    /// Makes one decision of all edits since the last, or gives `None` if there were none.
    pub fn seal(&mut self) -> Option<Vec<u8>> {
        if self.call.edits.is_empty() {
            return None;
        }
        let (from, to) =
            (self.in_flight.back().unwrap_or(&self.settled).version, self.call.keys.version());
        let decision = decision::encode(from, to, &self.call.edits, &self.call.causes);
        self.in_flight.push_back(self.present());
        for sealed in [&mut self.call.edits, &mut self.call.causes] {
            sealed.clear();
            sealed.shrink_to(KEPT_BUFFER_BYTES);
        }
        Some(decision)
    }

    fn present(&self) -> Mark {
        Mark {
            version: self.call.keys.version(),
            logged: self.settled.logged + self.call.undo.len(),
        }
    }

    /// Makes the oldest decision in flight permanent.
    ///
    /// # Panics
    ///
    /// If none is [in flight](Engine::in_flight).
    pub fn settle(&mut self) {
        let end = self.in_flight.pop_front().expect("a decision is in flight");
        self.settle_to(end);
    }

    fn settle_to(&mut self, end: Mark) {
        let spent = self.call.undo.drain(..end.logged - self.settled.logged);
        self.garbage.extend(spent.filter(Undo::is_slow_to_drop).map(|it| Box::new(it) as _));
        if self.call.undo.is_empty() {
            self.call.undo.shrink_to(KEPT_BUFFER_BYTES / size_of::<Undo>());
        }
        self.settled = end;
    }

    /// How many decisions are sealed, and neither settled nor discarded.
    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// Takes back every edit that is not settled. If one of those decisions turns out to be settled after
    /// all, [apply](Engine::apply) it like anybody else's.
    pub fn discard(&mut self) {
        self.call.keys.undo(self.call.undo.drain(..), self.settled.version);
        self.call.edits.clear();
        self.call.causes.clear();
        self.in_flight.clear();
        self.call.loans.discard();
        self.end_copy();
    }

    /// Applies the group's next settled decision. Any unsettled edits of this engine's own are discarded first,
    /// since they were not built on it.
    ///
    /// # Errors
    ///
    /// If it is damaged, is from a later build, or is not the next. None of it is then applied.
    pub fn apply(&mut self, decision: &[u8]) -> Result<(), FormatError> {
        self.discard();
        let Call { keys, undo, .. } = &mut self.call;
        let outcome = decision::read(decision, |after, edits| {
            check_sequence(keys.version(), after)?;
            keys.prefetch(edits.iter().filter_map(Edit::key));
            edits.iter().try_for_each(|&edit| keys.apply(edit, undo))
        });
        match outcome {
            Ok(()) => self.settle_to(self.present()),
            Err(_) => self.discard(),
        }
        outcome
    }

    /// Whether this decision was made from a state that lacks some of the edits which are settled here.
    pub fn is_ahead_of(&self, decision: &[u8]) -> bool {
        decision::start(decision).is_ok_and(|it| it < self.settled.version)
    }

    /// The data as the settled decisions left it. This takes time for each unsettled edit, but none for each key.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot::of_all(&self.settled_keys())
    }

    /// The same with only the keys that are served, and no word of pieces. It is for backups.
    pub fn served_snapshot(&self) -> Snapshot {
        Snapshot::of_served(&self.settled_keys())
    }

    fn settled_keys(&self) -> Keyspace {
        let mut keys = self.call.keys.clone();
        keys.undo(self.call.undo.iter().cloned(), self.settled.version);
        keys
    }

    /// Replaces all that is held, settled or not, with a snapshot.
    ///
    /// # Errors
    ///
    /// If the loader is not [whole](Loader::is_whole). Nothing is then changed.
    pub fn install(&mut self, loader: Loader) -> Result<(), FormatError> {
        let keys = loader.finish()?;
        let mut new = Engine::new(self.call.host.clone());
        (new.settled.version, new.call.keys) = (keys.version(), keys);
        let old = std::mem::replace(self, new);
        self.garbage.push(Box::new(old));
        Ok(())
    }

    /// Large values that are no longer needed. Take them after settling, applying or installing, and drop them
    /// on another thread: freeing a gigabyte would silence a server for long enough to be evicted.
    pub fn take_garbage(&mut self) -> Option<impl Send + use<>> {
        (!self.garbage.is_empty()).then(|| std::mem::take(&mut self.garbage))
    }

    /// Shows `pages` the next few of the data's allocations, and moves those that it names. This takes a fraction of
    /// a millisecond, and changes nothing that can be observed. Returns whether all have now been shown.
    pub fn sweep(&mut self, cursor: &mut SweepCursor, pages: &mut dyn Pages) -> bool {
        self.call.keys.sweep(cursor, pages)
    }

    /// How many edits the group has made, settled or not. A request wrote if and only if this rose.
    pub fn version(&self) -> Version {
        Version(self.call.keys.version())
    }

    /// How many keys are served, with unsettled edits counted.
    pub fn key_count(&self) -> usize {
        self.call.keys.key_count()
    }

    /// How many of those have deadlines.
    pub fn expiring_key_count(&self) -> usize {
        self.call.keys.holdings.served().map(|it| it.deadline_count()).sum()
    }

    /// What counts against [`Context::max_memory_bytes`], with unsettled edits counted.
    pub fn memory_bytes(&self) -> usize {
        self.call.keys.bytes()
    }

    /// About how large a [snapshot](Engine::snapshot) would be.
    pub fn snapshot_bytes(&self) -> usize {
        self.call.keys.stored_bytes()
    }
}

fn run_alone(call: &mut Call, command: &Command, words: &[&[u8]]) -> Result<(), Error> {
    call.may_wait = command.blocking.is_some();
    call.run(command, words)
}

fn run(call: &mut Call, words: &[impl AsRef<[u8]>]) -> Result<(), Error> {
    let words = SmallVec::<[&[u8]; 16]>::from_iter(words.iter().map(AsRef::as_ref));
    call.run(Command::resolve(&words)?, &words)
}
