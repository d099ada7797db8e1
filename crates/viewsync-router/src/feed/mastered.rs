//! Which keyspace events go to subscribers at the cluster port.
//!
//! A cluster client subscribes at every master, and adds up what it hears. So, as in Redis, a server tells it only of
//! the slots that it is the master of, in the map that this client is shown.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use viewsync_engine::slot;

use crate::ClientId;
use crate::net::Net;
use crate::topology::Topology;

/// For the map without replicas, and the one with them.
#[derive(Default)]
pub struct Mastered([Map; 2]);

#[derive(Default)]
struct Map {
    subscribers: BTreeSet<ClientId>,
    /// This server's. They are kept up only while there are subscribers.
    slots: Vec<RangeInclusive<u16>>,
}

/// Some of the maps.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Maps([bool; 2]);

impl Mastered {
    pub fn add(&mut self, net: &Net, client: ClientId, has_replicas: bool) {
        self.0[usize::from(!has_replicas)].subscribers.remove(&client);
        let map = &mut self.0[usize::from(has_replicas)];
        if map.subscribers.is_empty() {
            map.slots = slots_of_this_server(net, has_replicas);
        }
        map.subscribers.insert(client);
    }

    pub(super) fn remove(&mut self, client: ClientId) {
        self.0.iter_mut().for_each(|it| _ = it.subscribers.remove(&client));
    }

    /// Gives those in which this server's slots have changed. Servers learn that one by one, so events may be left out.
    pub(super) fn revise(&mut self, net: &Net) -> Maps {
        Maps([false, true].map(|has_replicas| {
            let map = &mut self.0[usize::from(has_replicas)];
            let is_used = !map.subscribers.is_empty();
            let slots = is_used.then(|| slots_of_this_server(net, has_replicas));
            slots.is_some_and(|it| std::mem::replace(&mut map.slots, it) != map.slots)
        }))
    }

    /// Those whose subscribers must hear of this key from another server.
    pub(super) fn placing_elsewhere(&self, key: &[u8]) -> Maps {
        Maps(self.0.each_ref().map(|map| {
            let slot = (!map.subscribers.is_empty()).then(|| slot(key));
            slot.is_some_and(|slot| !map.slots.iter().any(|it| it.contains(&slot)))
        }))
    }

    pub(super) fn goes_by(&self, client: ClientId, maps: Maps) -> bool {
        self.0.iter().zip(maps.0).any(|(map, is_one)| is_one && map.subscribers.contains(&client))
    }
}

fn slots_of_this_server(net: &Net, has_replicas: bool) -> Vec<RangeInclusive<u16>> {
    Topology::shown(net, has_replicas).into_slots_of(&net.config.server)
}
