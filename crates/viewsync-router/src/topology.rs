//! The fleet as Redis Cluster would describe it, for `CLUSTER SLOTS`, `SHARDS`, `NODES` and `INFO`.
//!
//! A Redis node is a master or the replica of one master, and clients keep one role for each address. So a server
//! that owns any group is the master of all its ranges, and any other member is a replica in its first group's shard.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::ops::{Range, RangeInclusive};

use viewsync_engine::SLOTS;
use viewsync_proto::Name;
use viewsync_resp::Value;

use crate::net::{GroupId, Net};

/// No server says a first `MOVED` of these, so any can be shown as their master.
pub const UNMOVED_SLOTS: Range<u16> = SLOTS - 2..SLOTS;

/// A server with a cluster port.
#[derive(Clone)]
pub struct Node {
    pub server: Name,
    host: String,
    port: u16,
}

struct Shard {
    master: Node,
    replicas: Vec<Node>,
    ranges: Vec<RangeInclusive<u16>>,
}

pub struct Topology {
    shards: Vec<Shard>,
}

/// It is the same on every server, and after a restart.
pub fn node_id(server: &Name) -> String {
    sha1_smol::Sha1::from(server.as_bytes()).digest().to_string()
}

impl Node {
    pub fn of(net: &Net, server: &Name) -> Option<Node> {
        let (host, port) = net.cluster_port_of(server)?;
        Some(Node { server: server.clone(), host, port })
    }

    pub fn master_of(net: &Net, id: GroupId) -> Option<Node> {
        Node::of(net, &net.master_of(id)?)
    }

    /// As Redis writes it, with no brackets for IPv6.
    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    fn in_slots(&self) -> Value {
        let (host, id) = (Value::bulk(self.host.clone()), Value::bulk(node_id(&self.server)));
        Value::array([host, Value::Integer(self.port.into()), id, Value::Map(Vec::new())])
    }

    fn in_shards(&self, role: &'static str) -> Value {
        Value::map([
            ("id", Value::bulk(node_id(&self.server))),
            ("port", Value::Integer(self.port.into())),
            ("ip", Value::bulk(self.host.clone())),
            ("endpoint", Value::bulk(self.host.clone())),
            ("role", Value::bulk(role)),
            ("replication-offset", Value::Integer(1)),
            ("health", Value::bulk("online")),
        ])
    }

    /// The start of its line in `CLUSTER NODES`.
    fn in_nodes(&self, me: &Name, master: Option<&Node>) -> String {
        let myself = if self.server == *me { "myself," } else { "" };
        let role = master.map_or("master -".into(), |it| format!("slave {}", node_id(&it.server)));
        format!("{} {}@0 {myself}{role} 0 0 1 connected", node_id(&self.server), self.address())
    }
}

fn ends(range: &RangeInclusive<u16>) -> [Value; 2] {
    [range.start(), range.end()].map(|slot| Value::Integer((*slot).into()))
}

impl Topology {
    /// What a client is told, and so also [where it listens](crate::feed) for each slot's events.
    pub fn shown(net: &Net, has_replicas: bool) -> Topology {
        Topology::with_masters(net, has_replicas, |id| Node::master_of(net, id))
    }

    pub fn with_masters(
        net: &Net,
        has_replicas: bool,
        master_of: impl Fn(GroupId) -> Option<Node>,
    ) -> Topology {
        let whole = Topology::of(net, master_of);
        if has_replicas { whole } else { whole.without_replicas() }
    }

    pub fn into_slots_of(self, master: &Name) -> Vec<RangeInclusive<u16>> {
        let shard = self.shards.into_iter().find(|it| it.master.server == *master);
        shard.map(|it| it.ranges).unwrap_or_default()
    }

    fn of(net: &Net, master_of: impl Fn(GroupId) -> Option<Node>) -> Topology {
        let (mut shards, mut by_master, mut groups) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (range, id) in net.groups.slots().ranges() {
            let Some(master) = master_of(id) else { continue };
            let index = *by_master.entry(master.server.clone()).or_insert_with(|| {
                shards.push(Shard { master, replicas: Vec::new(), ranges: Vec::new() });
                shards.len() - 1
            });
            shards[index].ranges.push(range);
            groups.push((id, index));
        }
        let mut listed = BTreeSet::from_iter(by_master.keys());
        for (id, index) in groups {
            let unlisted = net.members_of(id).filter(|it| listed.insert(*it));
            shards[index].replicas.extend(unlisted.filter_map(|it| Node::of(net, it)));
        }
        // Clients look for the server that they asked.
        let me = Node::of(net, &net.config.server).filter(|it| !listed.contains(&it.server));
        shards.extend(me.map(|master| Shard { master, replicas: Vec::new(), ranges: Vec::new() }));
        Topology { shards }
    }

    /// Redisson asks for the map only where there are slots. So a sole master shares a few, in case it dies.
    fn without_replicas(mut self) -> Topology {
        let others = Vec::from_iter(self.shards.iter_mut().flat_map(|it| it.replicas.drain(..)));
        let is_sole = self.shards.iter().filter(|it| !it.ranges.is_empty()).count() == 1;
        let mut shared = UNMOVED_SLOTS.rev().filter(|_| is_sole);
        for master in others {
            let slot = shared.next();
            if let Some(slot) = slot {
                self.shards[0].ranges = vec![0..=slot - 1];
            }
            let ranges = Vec::from_iter(slot.map(|it| it..=it));
            self.shards.push(Shard { master, replicas: Vec::new(), ranges });
        }
        self
    }

    pub fn slots(&self) -> Value {
        let ranges =
            self.shards.iter().flat_map(|shard| shard.ranges.iter().map(move |it| (it, shard)));
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_by_key(|(range, _)| range.start());
        Value::array(ranges.into_iter().map(|(range, shard)| {
            let nodes = [&shard.master].into_iter().chain(&shard.replicas);
            Value::array(ends(range).into_iter().chain(nodes.map(Node::in_slots)))
        }))
    }

    pub fn shards(&self) -> Value {
        Value::array(self.shards.iter().map(|Shard { master, replicas, ranges }| {
            let replicas = replicas.iter().map(|it| it.in_shards("replica"));
            Value::map([
                ("slots", Value::array(ranges.iter().flat_map(ends))),
                ("nodes", Value::array([master.in_shards("master")].into_iter().chain(replicas))),
            ])
        }))
    }

    pub fn nodes(&self, me: &Name) -> Value {
        let mut text = String::new();
        for Shard { master, replicas, ranges } in &self.shards {
            text += &master.in_nodes(me, None);
            for range in ranges {
                let _ = write!(text, " {}-{}", range.start(), range.end());
            }
            text.push('\n');
            text.extend(replicas.iter().map(|it| it.in_nodes(me, Some(master)) + "\n"));
        }
        Value::bulk(text)
    }

    /// The state is `ok` even while a group is down, or clients would stop using the others too.
    pub fn info(&self) -> Value {
        let masters = self.shards.iter().filter(|it| !it.ranges.is_empty()).count();
        let nodes = self.shards.iter().map(|it| 1 + it.replicas.len()).sum::<usize>();
        let (state, slots) = if masters > 0 { ("ok", SLOTS) } else { ("fail", 0) };
        Value::bulk(format!(
            "cluster_state:{state}\r\ncluster_slots_assigned:{slots}\r\ncluster_slots_ok:{slots}\r\n\
             cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{nodes}\r\n\
             cluster_size:{masters}\r\ncluster_current_epoch:1\r\ncluster_my_epoch:1\r\n"
        ))
    }
}
