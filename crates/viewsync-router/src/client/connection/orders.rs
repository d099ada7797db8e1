//! The operator's `REFILL`, `RESUME` and `HALT`.
//!
//! No server can tell how old a refill file is. So its first lines name groups and their epochs, each write carries
//! the epoch that was named for its group, and the owner compares that with its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use viewsync_proto::{Epoch, Time};
use viewsync_replica::{Operator, halt_number, refusal, request};
use viewsync_resp::{Handshake, Value};

use super::backlog::Kind;
use super::{Connection, Context, Outcome, Stage, Words, fail};
use crate::net::{GroupId, Net};

const NOT_THE_OPERATOR: &str = "NOPERM a refill is for the user `operator`, and redis-cli \
                                ignores --user unless it is given a password too";
const INCOMPLETE: &str = "ERR a line of this connection's refill has failed, so the group may lack \
                          sales: reconnect, and send the whole file again";
/// Other servers put an era's start later than it was, by the time that the news takes. An order is answered this
/// much later, so that they do not take a connection which is opened straight afterwards for an older one.
const AFTER_AN_ORDER: Duration = Duration::from_millis(100);

pub struct Orders {
    opened: Time,
    /// For a group that it has itself resumed or halted, it counts as opened then.
    reopened: BTreeMap<GroupId, Time>,
    /// For each group to which its last order was a `HALT`, the number of that.
    own_halts: BTreeMap<GroupId, u64>,
    /// The halts that it has named.
    epochs: BTreeMap<GroupId, Epoch>,
    /// It has sent `REFILL` as an ordinary client, whose writes an open group would take.
    is_barred: bool,
    pub has_written: bool,
    pub gaps: Gaps,
    /// When to answer the order that is under way.
    answer_at: Option<Time>,
}

/// What the operator has sent on this connection, and may be missing from a group.
#[derive(Default)]
pub struct Gaps {
    groups: BTreeSet<GroupId>,
    /// A line failed before its group was known.
    may_be_anywhere: bool,
}

impl Gaps {
    pub fn note(&mut self, sender: &Handshake, group: Option<GroupId>) {
        if sender.is_operator() {
            self.groups.extend(group);
            self.may_be_anywhere |= group.is_none();
        }
    }

    pub fn note_reply_to_write(&mut self, sender: &Handshake, id: GroupId, reply: &[u8]) {
        // A refill that lacks its `AUTH` is halted like any buyer, and its `RESUME` may have the token.
        if reply.starts_with(b"-HALTED") || sender.is_operator() && may_hold_error(reply) {
            self.groups.insert(id);
        }
    }

    fn may_be_in(&self, id: GroupId) -> bool {
        self.may_be_anywhere || self.groups.contains(&id)
    }
}

/// A transaction's errors are inside its reply, where a string may look like one.
fn may_hold_error(reply: &[u8]) -> bool {
    fn holds_error(value: &Value) -> bool {
        match value {
            Value::Array(items) => items.iter().any(holds_error),
            other => matches!(other, Value::Error(_)),
        }
    }
    let parsed = || Value::parse(&mut reply.into(), reply.len()).ok().flatten();
    reply.split(|&byte| byte == b'\n').any(|line| line.starts_with(b"-"))
        && parsed().as_ref().is_none_or(holds_error)
}

impl Orders {
    pub fn new(opened: Time) -> Orders {
        let (reopened, own_halts, epochs, is_barred, has_written, answer_at) = Default::default();
        Orders {
            opened,
            reopened,
            own_halts,
            epochs,
            is_barred,
            has_written,
            gaps: Gaps::default(),
            answer_at,
        }
    }

    pub fn check_not_barred(&self, handshake: &Handshake) -> Outcome {
        if self.is_barred && !handshake.is_operator() { fail(NOT_THE_OPERATOR) } else { Ok(()) }
    }

    pub fn is_under_way(&self) -> bool {
        self.answer_at.is_some()
    }

    pub fn describe(&self, net: &Net, id: GroupId) -> Operator {
        let (refill, own_halt) = (self.epochs.get(&id).copied(), self.own_halts.get(&id).copied());
        net.groups[id].era.operator(self.opened_for(id), refill).after_halt(own_halt)
    }

    /// Returns as much as the client is told now.
    pub fn handle_reply<'a>(&mut self, net: &Net, id: GroupId, reply: &'a [u8]) -> &'a [u8] {
        self.answer_at = reply.starts_with(b"+").then(|| net.clock.running + AFTER_AN_ORDER);
        if self.answer_at.is_none() {
            return reply;
        }
        self.reopened.insert(id, net.clock.now + AFTER_AN_ORDER);
        self.own_halts.remove(&id);
        self.own_halts.extend(halt_number(reply).map(|number| (id, number)));
        b""
    }

    fn opened_for(&self, id: GroupId) -> Time {
        *self.reopened.get(&id).unwrap_or(&self.opened)
    }
}

fn group_named(cx: &Context, name: &[u8]) -> Outcome<GroupId> {
    cx.net.groups.named(name).map_or_else(|| fail("ERR no such group"), Ok)
}

fn parse_epoch(text: &[u8]) -> Outcome<Epoch> {
    let parse = || {
        let (round, nonce) = str::from_utf8(text).ok()?.split_once('-')?;
        Some(Epoch { round: round.parse().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
    };
    parse().map_or_else(|| fail("ERR that is not an epoch"), Ok)
}

impl Connection {
    /// Returns whether the next command may start. None does while an order is under way.
    pub(super) fn finish_order(&mut self, cx: &mut Context) -> bool {
        if self.orders.answer_at.take_if(|at| cx.net.clock.has_reached(*at)).is_some() {
            self.say(cx, Value::OK);
        }
        self.orders.answer_at.is_none()
    }

    /// The arguments are `group epoch`.
    pub(super) fn refill(&mut self, cx: &mut Context, args: &Words) -> Outcome<Value> {
        self.once_settled()?;
        if !self.handshake.is_operator() {
            self.orders.is_barred = true;
            return fail(NOT_THE_OPERATOR);
        }
        let [group, epoch] = args else { return fail("ERR syntax error") };
        let id = group_named(cx, group)?;
        self.orders.epochs.remove(&id);
        self.orders.epochs.insert(id, parse_epoch(epoch)?);
        Ok(Value::OK)
    }

    /// The arguments are `group [operator-token] [EPOCH epoch]`. Only a connection's `REFILL` can stand in for
    /// `EPOCH`. It waits for the connection's earlier commands, or the end of a refill would race with buyers.
    pub(super) fn order(&mut self, cx: &mut Context, name: &str, words: &Words) -> Outcome {
        self.once_settled()?;
        self.orders.check_not_barred(&self.handshake)?;
        let (args, epoch) = match &words[1..] {
            [before @ .., option, epoch] if option.eq_ignore_ascii_case(b"epoch") => {
                (before, Some(*epoch))
            }
            args => (args, None),
        };
        let (group, offered) = match *args {
            [group] => (group, None),
            [group, token] => (group, Some(token)),
            _ => return fail("ERR syntax error"),
        };
        self.check_right_to_order(name, offered)?;
        let id = group_named(cx, group)?;
        let epoch = self.epoch_of_order(cx, name, id, epoch)?;
        if name == "RESUME" && self.orders.gaps.may_be_in(id) {
            return fail(INCOMPLETE);
        }
        self.orders.answer_at = Some(Time::NEVER);
        let encode = if name == "HALT" { request::halt } else { request::resume };
        self.send(cx, id, Kind::Order, true, words, |out| encode(out, epoch));
        Ok(())
    }

    fn check_right_to_order(&mut self, name: &str, offered: Option<&[u8]>) -> Outcome {
        let has_token = self.handshake.has_operator_token();
        let is_right =
            has_token.then(|| offered.is_some_and(|it| self.handshake.offer_operator_token(it)));
        if self.handshake.is_out_of_guesses() {
            self.stage = Stage::Finishing;
        }
        match (is_right, offered) {
            (Some(true), _) | (None, None) => Ok(()),
            // A word that is not the token may be what is left of `EPOCH epoch`.
            (_, None) if self.handshake.is_operator() => Ok(()),
            (None, Some(_)) => fail("ERR syntax error: this fleet has no operator token to give"),
            (Some(false), _) => fail(format!(
                "NOPERM {name} needs the operator token, and takes no other word in its place"
            )),
        }
    }

    fn epoch_of_order(
        &self,
        cx: &Context,
        name: &str,
        id: GroupId,
        given: Option<&[u8]>,
    ) -> Outcome<Epoch> {
        let (group, named) = (&cx.net.groups[id], self.orders.epochs.get(&id).copied());
        // Or it would open the group on the heels of a refill that has been refused.
        if self.orders.has_written && group.era.began_after(self.orders.opened_for(id)) {
            return fail(refusal::outdated(&group.name));
        } else if self.orders.has_written && named.is_none() {
            return fail(refusal::unnamed(&group.name));
        }
        match (given.map(parse_epoch).transpose()?, named) {
            (Some(given), Some(named)) if given != named => {
                fail("ERR this connection's REFILL named another epoch")
            }
            (Some(epoch), _) | (None, Some(epoch)) => Ok(epoch),
            (None, None) => fail(format!(
                "ERR {name} needs EPOCH, with the epoch that you took from `viewsync status {}` \
                 before the export",
                group.name
            )),
        }
    }
}
