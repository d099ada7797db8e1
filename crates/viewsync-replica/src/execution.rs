//! Runs one batch at the owner: what a group lets each caller do, and the replies.

use std::time::Duration;

use viewsync_engine::{Command, Context, Host, PREFETCH_BATCH, Protocol};
use viewsync_proto::{Epoch, Name};

use crate::batch::{Caller, Replies, Run};
use crate::format::Order;
use crate::refusal;
use crate::request::{Request, Watch, Words};
use crate::state::State;

/// A batch ends early once it has run for this long, or its replies or its edits have come to this much.
const LONGEST_BATCH: Duration = Duration::from_millis(5);
const BATCH_BYTES: usize = 1 << 20;

/// What has come of a batch, beside the edits in the engine.
pub struct Executed {
    pub replies: Replies,
    /// If anything changed: the replies as far as each run's last change.
    pub lasting: Option<Replies>,
    /// Nothing more may be run until this has been applied.
    pub order: Option<Order>,
}

pub struct Execution<'a> {
    state: &'a mut State,
    group: &'a Name,
    context: Context,
    /// The owner has then taken back all its edits, and makes none.
    is_disk_full: bool,
    lengths: Vec<u32>,
    bytes: Vec<u8>,
    order: Option<Order>,
}

/// Why a request is not run.
enum Bar {
    /// It gets this error.
    Refused(String),
    /// It gets no reply, since its router has yet to hear of the group's era.
    OtherEra,
}

impl<'a> Execution<'a> {
    pub fn new(
        state: &'a mut State,
        group: &'a Name,
        context: Context,
        is_disk_full: bool,
    ) -> Execution<'a> {
        let (lengths, bytes) = (Vec::with_capacity(32), Vec::with_capacity(512));
        Execution { state, group, context, is_disk_full, lengths, bytes, order: None }
    }

    pub fn run(mut self, runs: &[Run]) -> Executed {
        let ends_at = self.state.host.stopwatch() + LONGEST_BATCH;
        let most_edit_bytes = self.state.engine.unsealed_bytes() + BATCH_BYTES;
        let mut ahead = runs.iter().flat_map(|run| Request::all(&run.requests));
        let (mut counts, mut lasting) = (Vec::with_capacity(runs.len()), Vec::new());
        'batch: for (at, run) in runs.iter().enumerate() {
            counts.push(0);
            self.context.protocol =
                if run.caller.speaks_resp3 { Protocol::Resp3 } else { Protocol::Resp2 };
            for request in Request::all(&run.requests) {
                if self.lengths.len().is_multiple_of(PREFETCH_BATCH) {
                    let next = ahead.by_ref().take(PREFETCH_BATCH);
                    self.state.engine.prefetch(next.filter_map(|it| it.likely_key()));
                }
                let (version, start) = (self.state.engine.version(), self.bytes.len());
                match self.check(&run.caller, &request) {
                    Ok(()) => self.carry_out(&request),
                    Err(Bar::Refused(why)) => self.write_error(&why),
                    Err(Bar::OtherEra) => break,
                }
                // To find that a key's time is up is to write.
                if self.is_disk_full && self.state.engine.version() != version {
                    self.state.engine.discard();
                    self.bytes.truncate(start);
                    self.write_error(&refusal::disk_full(self.group));
                }
                self.lengths.push((self.bytes.len() - start) as u32);
                counts[at] += 1;
                if self.state.engine.version() != version || self.order.is_some() {
                    lasting.resize(at + 1, 0);
                    lasting[at] = counts[at];
                }
                if self.order.is_some()
                    || self.bytes.len() >= BATCH_BYTES
                    || self.state.engine.unsealed_bytes() >= most_edit_bytes
                    || self.state.host.stopwatch() >= ends_at
                {
                    break 'batch;
                }
            }
        }
        let replies = Replies { counts, lengths: self.lengths, bytes: self.bytes.into() };
        let lasting = (!lasting.is_empty()).then(|| replies.cut_to(lasting));
        Executed { replies, lasting, order: self.order }
    }

    fn check(&self, caller: &Caller, request: &Request) -> Result<(), Bar> {
        let (state, refuse) =
            (&*self.state, |why: fn(&Name) -> String| Err(Bar::Refused(why(self.group))));
        let (mut writes, mut is_served) = (false, true);
        let mut look_at = |words: &Words| {
            // The engine has the error for one that cannot be resolved.
            if let Ok(command) = Command::resolve(words) {
                writes |= command.writes;
                is_served &= command.keys(words).all(|key| state.host.serves(key));
            }
        };
        match request {
            Request::Command(words) => look_at(words),
            Request::Transaction { commands, .. } => commands.iter().for_each(look_at),
            Request::Watch(keys) => is_served = keys.iter().all(|key| state.host.serves(key)),
            Request::Order(order, epoch) => return self.check_order(*order, *epoch),
        }
        if state.is_halted && caller.operator.is_none() {
            return refuse(refusal::halted);
        } else if !is_served {
            return refuse(refusal::foreign_key);
        } else if writes && self.is_disk_full {
            return refuse(refusal::disk_full);
        }
        let Some(operator) = caller.operator.filter(|_| writes) else { return Ok(()) };
        match operator.refill {
            _ if operator.era != state.era.id() => Err(Bar::OtherEra),
            _ if operator.is_outdated => refuse(refusal::outdated),
            // Nothing tells it from a refill that is late, or was meant for another group.
            _ if !state.is_halted => refuse(refusal::not_halted),
            // The other members could not apply its edits.
            _ if state.skipped.may_differ_from_others() => refuse(refusal::halted),
            None => refuse(refusal::unnamed),
            named if named != state.epoch => refuse(refusal::refills_another_epoch),
            Some(_) => Ok(()),
        }
    }

    fn check_order(&self, order: Order, epoch: Epoch) -> Result<(), Bar> {
        if self.state.epoch != Some(epoch) {
            Err(Bar::Refused(refusal::NAMES_ANOTHER_EPOCH.into()))
        } else if self.is_disk_full {
            Err(Bar::Refused(refusal::disk_full(self.group)))
        } else if order == Order::Halt && !self.state.is_halted && self.state.engine.key_count() > 0
        {
            Err(Bar::Refused(refusal::not_empty(self.group)))
        } else {
            Ok(())
        }
    }

    fn carry_out(&mut self, request: &Request) {
        let (engine, context) = (&mut self.state.engine, &self.context);
        let epoch_nonce = self.state.epoch.unwrap_or_default().nonce;
        let reply = match request {
            Request::Command(words) => engine.execute(context, words),
            Request::Watch(keys) => match engine.watch(context, keys) {
                Ok(version) => &Watch { epoch_nonce, version }.to_reply(),
                Err(error) => return self.write_error(&error.to_string()),
            },
            Request::Transaction { watched, .. }
                if watched.iter().any(|(_, watch)| watch.epoch_nonce != epoch_nonce) =>
            {
                if context.protocol == Protocol::Resp3 { &b"_\r\n"[..] } else { b"*-1\r\n" }
            }
            Request::Transaction { watched, commands } => {
                let watched =
                    Vec::from_iter(watched.iter().map(|(key, watch)| (*key, watch.version)));
                engine.transact(context, &watched, commands)
            }
            Request::Order(order, _) => {
                self.order = Some(*order);
                b"+OK\r\n"
            }
        };
        self.bytes.extend_from_slice(reply);
    }

    fn write_error(&mut self, why: &str) {
        ["-", why, "\r\n"].iter().for_each(|it| self.bytes.extend_from_slice(it.as_bytes()));
    }
}
