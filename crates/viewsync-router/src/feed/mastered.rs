//! Which keyspace events go to subscribers at the cluster port.
//!
//! A cluster client subscribes at every master, and adds up what it hears. So, as in Redis, a server tells it only of
//! the slots that it is the master of.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use viewsync_engine::slot;

use crate::ClientId;
use crate::net::Net;

#[derive(Default)]
pub struct Mastered {
    pub(super) subscribers: BTreeSet<ClientId>,
    /// It is kept up only while there are subscribers.
    slots: Vec<RangeInclusive<u16>>,
}

impl Mastered {
    pub fn add(&mut self, net: &Net, client: ClientId) {
        if self.subscribers.is_empty() {
            self.slots = slots_of_this_server(net);
        }
        self.subscribers.insert(client);
    }

    /// Returns whether this server's slots have changed. Servers learn that one by one, so events may be left out.
    pub(super) fn revise(&mut self, net: &Net) -> bool {
        let slots = (!self.subscribers.is_empty()).then(|| slots_of_this_server(net));
        slots.is_some_and(|it| std::mem::replace(&mut self.slots, it) != self.slots)
    }

    /// Whether some subscribers must hear of this key from another server.
    pub(super) fn is_elsewhere(&self, key: &[u8]) -> bool {
        let slot = (!self.subscribers.is_empty()).then(|| slot(key));
        slot.is_some_and(|slot| !self.slots.iter().any(|it| it.contains(&slot)))
    }
}

fn slots_of_this_server(net: &Net) -> Vec<RangeInclusive<u16>> {
    let ranges = net.groups.slots().ranges();
    let own = ranges.filter(|(_, id)| net.master_of(*id).as_ref() == Some(&net.config.server));
    own.map(|(range, _)| range).collect()
}
