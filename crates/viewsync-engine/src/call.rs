//! What a command works with. It reads the keyspace, writes a reply, and changes things only by making edits.

mod eviction;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::commands::{Command, Words};
use crate::copy::PieceCopy;
use crate::data::{Entry, Keyspace, Kind, Tree, UndoLog};
use crate::error::{Error, Result};
use crate::format::{self, FormatError, edit::Edit, effects::Cause};
use crate::limits::{
    BYTES_PER_STEP, Budget, MAX_WRITE_BYTES, OUT_OF_MEMORY, REPLY_TOO_LARGE, STEPS_PER_EDIT,
    WRITE_TOO_LARGE, memory_ceiling,
};
use crate::loans::Loans;
use crate::reply::Reply;
use crate::script::Scripting;
use crate::{Context, Host};

/// A buffer that one large request has grown is cut back to this.
pub const KEPT_BUFFER_BYTES: usize = 256 << 10;
/// So many of a range are removed between two looks at the time.
const MEMBERS_PER_SLICE: usize = 1000;
/// No client is given this.
const NEEDS_OWNER: Error = Error::new("ERR only the owner can run this request");
const NO_STREAMS: Error = Error::new(
    "ERR this group is in format 7, which has no streams: once every server runs 0.4.0, set format = 8 in the fleet file",
);

pub struct Call {
    /// With every edit applied, whether or not it is settled.
    pub keys: Keyspace,
    /// Takes back all that is not settled.
    pub undo: UndoLog,
    /// The encoded edits that are not yet in a decision.
    pub edits: Vec<u8>,
    /// Likewise for their causes.
    pub causes: Vec<u8>,
    /// How many edits the group had made before those.
    sealed_version: u64,
    pub host: Arc<dyn Host>,
    pub scripting: Scripting,
    /// A request has been refused by [`Call::require_owner`].
    pub needs_owner: bool,
    pub copy: Option<PieceCopy>,
    /// See [`Engine::voidings`](crate::Engine::voidings).
    pub voidings: BTreeMap<Vec<u8>, u64>,
    pub loans: Loans,
    /// The encoded [`Rules`](crate::Rules) of the present requests' user, if it has any.
    pub rules: Option<Vec<u8>>,

    // The rest begins anew with each request.
    pub context: Context,
    pub reply: Reply,
    pub budget: Budget,
    pub random: fastrand::Rng,
    /// The request is one command, and that one [can wait](crate::Wait).
    pub may_wait: bool,
    /// How much it has added to the data by delivering entries of streams, or by putting a pop back.
    pub delivery_bytes: usize,
    unsealed_before: usize,
    /// That of the edits which are being made.
    cause: Cause<'static>,
}

impl Call {
    pub fn new(host: Arc<dyn Host>) -> Call {
        Call {
            keys: Keyspace::default(),
            undo: UndoLog::new(),
            edits: Vec::new(),
            causes: Vec::new(),
            sealed_version: 0,
            host: host.clone(),
            scripting: Scripting::default(),
            needs_owner: false,
            copy: None,
            voidings: BTreeMap::new(),
            loans: Loans::default(),
            rules: None,
            context: Context::at(0),
            reply: Reply::default(),
            budget: Budget::new(host),
            random: fastrand::Rng::with_seed(0),
            may_wait: false,
            delivery_bytes: 0,
            unsealed_before: 0,
            cause: Cause::default(),
        }
    }

    /// Does one request's work. If that fails or passes a limit, it is undone, and the reply is the error.
    pub fn atomically(
        &mut self,
        context: &Context,
        work: impl FnOnce(&mut Call) -> Result,
    ) -> Result {
        self.context = *context;
        self.reply.bytes.clear();
        self.reply.protocol = context.protocol;
        self.budget.begin(context);
        self.random = fastrand::Rng::with_seed(context.seed ^ self.random.u64(..));
        (self.may_wait, self.delivery_bytes) = (false, 0);
        self.unsealed_before = self.unsealed_bytes();
        let (edits, causes) = (self.edits.len(), self.causes.len());
        let (undo, version, bytes) = (self.undo.len(), self.keys.version(), self.keys.bytes());
        if edits == 0 {
            self.sealed_version = version;
        }
        let next = version - self.sealed_version;
        self.cause = Cause { edits: next..next, event: "", author: context.author };

        let mut outcome = work(self);
        if self.keys.bytes() > self.allowed_bytes(bytes) {
            outcome = outcome.and_then(|()| self.evict(version, bytes));
        }
        if self.keys.bytes() > self.allowed_bytes(bytes) {
            outcome = outcome.and(Err(OUT_OF_MEMORY));
        }
        if let (Ok(()), Some(copy)) = (&outcome, &mut self.copy) {
            copy.follow(&self.edits[edits..]);
        }
        self.loans.end_request(outcome.is_ok());
        outcome.inspect_err(|error| {
            self.keys.undo(self.undo.drain(undo..), version);
            self.edits.truncate(edits);
            self.causes.truncate(causes);
            self.reply.bytes.clear();
            self.reply.error(error);
        })
    }

    /// How large this request may leave the data, which was so large before.
    fn allowed_bytes(&self, before: usize) -> usize {
        let limit = self.context.max_memory_bytes;
        let beyond = if self.context.has_reserve { self.delivery_bytes } else { 0 };
        before.max(limit).saturating_add(beyond).min(memory_ceiling(limit, before))
    }

    /// Runs a command and writes its reply, which may be an error. It fails only if the request is refused.
    pub fn run(&mut self, command: &Command, words: &Words) -> Result {
        // So a command never sees a key whose time is up.
        command.keys(words).try_for_each(|key| self.expire_if_due(key))?;
        let start = self.reply.bytes.len();
        self.announce(command.event);
        if let Err(error) = (command.handler)(self, words) {
            self.reply.bytes.truncate(start);
            self.reply.error(&error);
        }
        self.announce("");
        if self.loans.are_ended_by(&self.keys, command, words) {
            self.require_owner()?;
            command.keys(words).for_each(|key| self.loans.end_for_key(key));
        }
        if self.reply.is_too_large() {
            self.budget.refuse(REPLY_TOO_LARGE);
        }
        self.budget.spend(words.len() + (self.reply.bytes.len() - start) / BYTES_PER_STEP)
    }

    /// The command's next edits are for one key, and together are this keyspace event. With "", each is its own.
    pub fn announce(&mut self, event: &'static str) {
        let (ended, next) = (&mut self.cause, self.keys.version() - self.sealed_version);
        ended.edits.end = next;
        if !ended.edits.is_empty() && (!ended.event.is_empty() || ended.author.is_some()) {
            format::append(&*ended, &mut self.causes);
        }
        (ended.edits.start, ended.event) = (next, event);
    }

    /// Call it before anything that only the owner may do, or can know.
    pub fn require_owner(&mut self) -> Result {
        if self.context.is_owner {
            return Ok(());
        }
        self.needs_owner = true;
        Err(self.budget.refuse(NEEDS_OWNER))
    }

    /// The keys that a command for every group is about.
    pub fn listed(&self) -> Vec<Tree<Entry>> {
        let piece = self.host.piece();
        self.keys.holdings.served_in(piece.as_deref()).map(|it| it.entries().clone()).collect()
    }

    pub fn now_ms(&self) -> i64 {
        i64::try_from(self.context.now_ms).unwrap_or(i64::MAX)
    }

    /// Even a read removes a key whose time is up, so that a later owner with a slower clock cannot bring it back.
    pub fn expire_if_due(&mut self, key: &[u8]) -> Result {
        let now_ms = self.context.expired_before_ms;
        if self.keys.has_due(now_ms) && self.keys.get(key).is_some_and(|it| it.is_due(now_ms)) {
            self.edit(Edit::Expire { key })?;
        }
        self.budget.search(key)
    }

    pub fn written_bytes(&self) -> usize {
        self.unsealed_bytes() - self.unsealed_before
    }

    pub fn unsealed_bytes(&self) -> usize {
        self.edits.len() + self.causes.len()
    }

    pub fn edit(&mut self, edit: Edit) -> Result {
        self.record(edit)?;
        let applied = self.keys.apply(edit, &mut self.undo);
        self.check_fit(applied)
    }

    fn record(&mut self, edit: Edit) -> Result {
        self.require_owner()?;
        if matches!(edit, Edit::PutRecord { .. }) && !self.context.allows_streams {
            return Err(self.budget.refuse(NO_STREAMS));
        }
        self.budget.spend(STEPS_PER_EDIT)?;
        self.loans.note_edit(edit, &self.keys, &self.context);
        format::append(edit, &mut self.edits);
        if self.written_bytes() > MAX_WRITE_BYTES {
            return Err(self.budget.refuse(WRITE_TOO_LARGE));
        }
        Ok(())
    }

    fn check_fit(&mut self, applied: std::result::Result<(), FormatError>) -> Result {
        applied.map_err(|bug| self.budget.refuse(format!("ERR internal error: {bug}").into()))
    }

    /// Says whether the key existed.
    pub fn delete(&mut self, key: &[u8]) -> Result<bool> {
        let exists = self.keys.get(key).is_some();
        if exists {
            self.edit(Edit::Delete { key })?;
        }
        Ok(exists)
    }

    /// Says whether the member existed. The key goes with its last member.
    pub fn remove(&mut self, key: &[u8], kind: Kind, member: &[u8]) -> Result<bool> {
        self.budget.search(member)?;
        let held = self.keys.collection(key, kind)?;
        let exists = held.get(member).is_some();
        if exists {
            self.edit(if held.len() == 1 {
                Edit::Delete { key }
            } else {
                Edit::Remove { key, member }
            })?;
        }
        Ok(exists)
    }

    /// Takes these ranks from a list, a sorted set or a stream.
    pub fn remove_range(&mut self, key: &[u8], kind: Kind, ranks: Range<usize>) -> Result {
        let held = self.keys.collection(key, kind)?;
        match ranks.len() {
            0 => Ok(()),
            count if count == held.len() => self.edit(Edit::Delete { key }),
            count => {
                for member in held.range(ranks.clone()) {
                    self.budget.spend(
                        STEPS_PER_EDIT + (key.len() + member.name().len()) / BYTES_PER_STEP,
                    )?;
                }
                // Replicas get one edit. Here its first slice is counted, and the rest have the same version.
                let removal = |count| Edit::RemoveRange { key, rank: ranks.start, count };
                self.record(removal(count))?;
                let first = count.min(MEMBERS_PER_SLICE);
                let applied = self.keys.apply(removal(first), &mut self.undo);
                self.check_fit(applied)?;
                for done in (first..count).step_by(MEMBERS_PER_SLICE) {
                    self.budget.check_now()?;
                    let slice = removal((count - done).min(MEMBERS_PER_SLICE));
                    let applied = self.keys.restore(slice, &mut self.undo);
                    self.check_fit(applied)?;
                }
                Ok(())
            }
        }
    }
}
