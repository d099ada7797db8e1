//! What is different on the cluster port: `CLUSTER`, `MOVED`, and the refusal of listings.
//!
//! Every server can forward, so `MOVED` is only advice, and is given before a request is sent anywhere.

use viewsync_engine::{Command, slot};
use viewsync_resp::Value;

use super::topology::{Node, Topology, node_id};
use super::{Connection, Context, Outcome, Words, fail};
use crate::net::{GroupId, Net};
use crate::timing::OWNER_IS_STEADY_AFTER;

/// What a connection to the cluster port remembers.
#[derive(Default)]
pub struct Redirects {
    /// The ranges that the present pipeline has used, and whether it was redirected for each. The first choice
    /// stands, since a request that is forwarded would overtake an earlier one that its client has to send again.
    pipeline: Vec<(GroupId, bool)>,
    /// It has sent `READONLY`, so it means to read at replicas.
    pub reads_anywhere: bool,
}

impl Redirects {
    pub fn end_pipeline(&mut self) {
        self.pipeline.clear();
    }
}

/// Whether to send this group's clients to another server. While an owner is new, servers may still differ about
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
        net: &Net,
        command: &Command,
        words: &Words,
    ) -> Outcome {
        let Some(Redirects { pipeline, reads_anywhere, .. }) = &mut self.redirects else {
            return Ok(());
        };
        let Some(key) = command.keys(words).next() else { return Ok(()) };
        let slot = slot(key);
        let Some(id) = net.groups.slots().group_of(slot) else { return Ok(()) };
        let chosen = pipeline.iter().find(|it| it.0 == id).map(|it| it.1);
        let is_moved = chosen.unwrap_or_else(|| {
            // Not every client can follow `MOVED` from inside a transaction.
            let is_plain = command.name != "watch" && !self.transaction.has_begun();
            let is_moved = is_plain
                && (command.writes || !*reads_anywhere)
                && has_steady_owner_elsewhere(net, id)
                && net.groups.place(key).is_some_and(|it| it.group == id);
            pipeline.push((id, is_moved));
            is_moved
        });
        match is_moved.then(|| Node::master_of(net, id)).flatten() {
            Some(master) => fail(format!("MOVED {slot} {}", master.address())),
            None => Ok(()),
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
        self.confirm_owners(cx, &shown).map(|()| Topology::of(cx.net))
    }
}
