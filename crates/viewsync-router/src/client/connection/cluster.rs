//! What is different on the cluster port: `CLUSTER`, `MOVED`, and the refusal of listings.
//!
//! Every server can forward, so the first `MOVED` is only advice, and is given before a request is sent anywhere.
//! But **a connection that has been redirected for a range of slots is never again forwarded for it**. Nothing tells when its
//! client has read the `MOVED`, and until then a forwarded request would overtake the one that has to be sent again.
//!
//! A server that has long had no owner for a group may be the one that is cut off, and most libraries fetch a map only after
//! `MOVED`. So it says that once, of another of the group's servers. To say it again at once would send a client round in
//! circles if the group is down everywhere.

use std::ops::Range;

use viewsync_engine::{CROSS_SLOT, Command, slot};
use viewsync_proto::Time;
use viewsync_resp::{Library, Value};

use super::renewal::Script;
use super::{Connection, Context, Halt, Outcome, Words, fail};
use crate::net::{GroupId, Net};
use crate::timing::{NEWS_LASTS, OWNER_IS_STEADY_AFTER, STRANDED_AFTER};
use crate::topology::{Node, Topology, UNMOVED_SLOTS, node_id};

/// What a connection to the cluster port remembers.
#[derive(Default)]
pub struct Redirects {
    /// The slots that it has been redirected for, each with the last pipeline in which it was. They outlast a move.
    ranges: Vec<(Range<u16>, u64)>,
    pipeline: u64,
    /// It has sent `READONLY`, so it means to read at replicas.
    pub reads_anywhere: bool,
    /// When it was last sent away for want of an owner, for which group, and where. Its own map agrees with that.
    sent_away: Option<Box<(Time, GroupId, Node)>>,
}

impl Redirects {
    pub fn end_pipeline(&mut self) {
        self.pipeline += 1;
    }

    fn last(&self, slot: u16) -> Option<u64> {
        self.ranges.iter().find(|it| it.0.contains(&slot)).map(|it| it.1)
    }

    fn set(&mut self, range: Range<u16>, is_redirected: bool) {
        let rest = |(old, last): &(Range<u16>, u64)| {
            [old.start..old.end.min(range.start), old.start.max(range.end)..old.end]
                .map(|it| (it, *last))
        };
        self.ranges = self.ranges.iter().flat_map(rest).filter(|it| !it.0.is_empty()).collect();
        self.ranges.extend(is_redirected.then_some((range, self.pipeline)));
    }
}

/// Whether to send this group's clients to another server. While an owner or a piece is new, servers may still differ about
/// it, and would send a client back and forth.
fn has_steady_owner_elsewhere(net: &Net, id: GroupId) -> bool {
    let group = &net.groups[id];
    group.placement().is_some_and(|it| {
        *it.owner() != net.config.server
            && net.clock.now - group.owner_since >= OWNER_IS_STEADY_AFTER
            && (!group.is_outside() || net.is_fresh(group.confirmed_at))
            && Node::of(net, it.owner()).is_some()
    })
}

impl Connection {
    /// Fails with `MOVED` if the client should send this command to another server.
    pub(super) fn check_not_moved(
        &mut self,
        cx: &mut Context,
        command: &Command,
        words: &Words,
    ) -> Outcome {
        let Some(redirects) = &self.redirects else { return Ok(()) };
        // Redisson renews no more locks after a redirection that fails.
        if Script::of(words).is_some() && !self.transaction.is_open() {
            return Ok(());
        }
        let mut keys = command.keys(words);
        let Some(key) = keys.next() else { return Ok(()) };
        let (slot, slots) = (slot(key), cx.net.groups.slots());
        let Some((range, id)) = slots.range_of(slot) else { return Ok(()) };
        // `MOVED` names one server, and only the first key's.
        let is_redirected_apart = |key| {
            let other = viewsync_engine::slot(key);
            !range.contains(&other) && redirects.last(other).is_some()
        };
        if !redirects.ranges.is_empty() && keys.any(is_redirected_apart) {
            return fail(CROSS_SLOT.text());
        }
        // Not every client can follow `MOVED` from inside a transaction.
        let may_move = command.name != "watch"
            && !self.transaction.has_begun()
            && !UNMOVED_SLOTS.contains(&slot);
        let is_shown = |net: &Net| net.groups.place(key).is_some_and(|it| it.group == id);
        let master = match redirects.last(slot) {
            _ if may_move && self.is_stranded(cx.net, id) && is_shown(cx.net) => {
                self.send_away(cx, id)?
            }
            Some(last) => self.redirect_again(cx, id, last == redirects.pipeline)?,
            None => {
                let is_moved = may_move
                    && (command.writes || !redirects.reads_anywhere)
                    && has_steady_owner_elsewhere(cx.net, id)
                    && is_shown(cx.net);
                is_moved.then(|| Node::master_of(cx.net, id)).flatten()
            }
        };
        if let Some(redirects) = &mut self.redirects
            && (master.is_some() || redirects.last(slot).is_some())
        {
            redirects.set(range, master.is_some());
        }
        master.map_or(Ok(()), |it| fail(format!("MOVED {slot} {}", it.address())))
    }

    fn is_stranded(&self, net: &Net, id: GroupId) -> bool {
        let Some(since) = net.groups[id].referrals.ownerless_since else { return false };
        let sent_away = self.redirects.as_ref().and_then(|it| it.sent_away.as_ref());
        let last = sent_away.map_or(self.opened_at, |it| it.0);
        net.clock.now - since.max(last) >= STRANDED_AFTER && !net.other_masters(id).is_empty()
    }

    fn send_away(&mut self, cx: &mut Context, id: GroupId) -> Outcome<Option<Node>> {
        self.confirm_owners(cx, &[id])?;
        let others = cx.net.other_masters(id);
        let other = cx.net.random.choice(others).and_then(|it| Node::of(cx.net, &it));
        if let Some(redirects) = &mut self.redirects {
            redirects.sent_away = other.clone().map(|it| Box::new((cx.net.clock.now, id, it)));
        }
        Ok(other)
    }

    /// `None` once this server is itself the group's master, from the next pipeline on.
    fn redirect_again(
        &self,
        cx: &mut Context,
        id: GroupId,
        is_same_pipeline: bool,
    ) -> Outcome<Option<Node>> {
        self.confirm_owners(cx, &[id])?;
        let (group, master) = (&cx.net.groups[id], Node::master_of(cx.net, id));
        match master.as_ref().is_none_or(|it| it.server == cx.net.config.server) {
            _ if cx.net.is_down(id) => fail(group.unavailable()),
            true if group.placement().is_none() => fail(group.unavailable()),
            true if !is_same_pipeline => Ok(None),
            _ => Ok(master),
        }
    }

    /// Cluster clients add up what every master in their map lists, and no server knows which those are. So any
    /// answer could leave keys out or count them twice.
    pub(super) fn check_not_cluster_listing(&self, command: &Command) -> Outcome {
        if self.redirects.is_some() && matches!(command.name, "dbsize" | "keys" | "scan") {
            return fail("ERR the cluster port does not list or count keys: use the client port");
        }
        Ok(())
    }

    pub(super) fn cluster(&self, cx: &mut Context, verb: &[u8], args: &Words) -> Outcome<Value> {
        if self.redirects.is_none() {
            return fail("ERR This instance has cluster support disabled");
        }
        Ok(match (&verb.to_ascii_lowercase()[..], args) {
            (b"slots", []) => self.topology(cx)?.slots(),
            (b"shards", []) => self.topology(cx)?.shards(),
            (b"nodes", []) if self.must_resubscribe_first(cx.net) => return Err(Halt::Later),
            (b"nodes", []) => self.topology(cx)?.nodes(&cx.net.config.server),
            (b"info", []) => self.topology(cx)?.info(),
            (b"myid", []) => Value::bulk(node_id(&cx.net.config.server)),
            (b"keyslot", [key]) => Value::Integer(slot(key).into()),
            _ => return fail("ERR CLUSTER takes SLOTS, SHARDS, NODES, INFO, MYID or KEYSLOT key"),
        })
    }

    /// A move disconnects subscribers, and Redisson drops their listeners if it sees the new map before they are back.
    fn must_resubscribe_first(&self, net: &Net) -> bool {
        let is_new = |(_, id)| net.clock.now - net.groups[id].owner_since < OWNER_IS_STEADY_AFTER;
        self.handshake.library == Library::MaybeRedisson
            && net.groups.moves() > 0
            && self.held_since.is_none_or(|at| net.clock.running - at < OWNER_IS_STEADY_AFTER)
            && net.groups.slots().ranges().any(is_new)
    }

    fn topology(&self, cx: &mut Context) -> Outcome<Topology> {
        let shown = Vec::from_iter(cx.net.groups.slots().ranges().map(|(_, id)| id));
        self.confirm_owners(cx, &shown)?;
        let sent_away = self.redirects.as_ref().and_then(|it| it.sent_away.as_deref());
        let master_of = |id| match sent_away {
            Some((at, of, to))
                if *of == id && cx.net.is_down(id) && cx.net.clock.now - *at < NEWS_LASTS =>
            {
                Some(to.clone())
            }
            _ => Node::master_of(cx.net, id),
        };
        Ok(Topology::with_masters(cx.net, self.may_read_at_replicas(), master_of))
    }
}
