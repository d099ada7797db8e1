//! What is different on the cluster port: `CLUSTER`, `MOVED`, and the refusal of listings.
//!
//! Every server can forward, so the first `MOVED` is only advice, and is given before a request is sent anywhere.
//! But **a connection that has been redirected for a range of slots is never again forwarded for it**. Nothing tells when its
//! client has read the `MOVED`, and until then a forwarded request would overtake the one that has to be sent again.

use std::ops::Range;

use viewsync_engine::{CROSS_SLOT, Command, slot};
use viewsync_resp::Value;

use super::{Connection, Context, Outcome, Words, fail};
use crate::net::{GroupId, Net};
use crate::timing::OWNER_IS_STEADY_AFTER;
use crate::topology::{Node, Topology, UNMOVED_SLOTS, node_id};

/// What a connection to the cluster port remembers.
#[derive(Default)]
pub struct Redirects {
    /// The slots that it has been redirected for, each with the last pipeline in which it was. They outlast a move.
    ranges: Vec<(Range<u16>, u64)>,
    pipeline: u64,
    /// It has sent `READONLY`, so it means to read at replicas.
    pub reads_anywhere: bool,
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
        let master = match redirects.last(slot) {
            Some(last) => self.redirect_again(cx, id, last == redirects.pipeline)?,
            None => {
                // Not every client can follow `MOVED` from inside a transaction.
                let is_plain = command.name != "watch" && !self.transaction.has_begun();
                let is_moved = is_plain
                    && !UNMOVED_SLOTS.contains(&slot)
                    && (command.writes || !redirects.reads_anywhere)
                    && has_steady_owner_elsewhere(cx.net, id)
                    && cx.net.groups.place(key).is_some_and(|it| it.group == id);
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
            (b"nodes", []) => self.topology(cx)?.nodes(&cx.net.config.server),
            (b"info", []) => self.topology(cx)?.info(),
            (b"myid", []) => Value::bulk(node_id(&cx.net.config.server)),
            (b"keyslot", [key]) => Value::Integer(slot(key).into()),
            _ => return fail("ERR CLUSTER takes SLOTS, SHARDS, NODES, INFO, MYID or KEYSLOT key"),
        })
    }

    fn topology(&self, cx: &mut Context) -> Outcome<Topology> {
        let shown = Vec::from_iter(cx.net.groups.slots().ranges().map(|(_, id)| id));
        self.confirm_owners(cx, &shown)?;
        Ok(Topology::shown(cx.net, self.may_read_at_replicas()))
    }
}
