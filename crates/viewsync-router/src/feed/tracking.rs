//! Which of this server's clients may hold a copy of which keys.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::{Push, Sink};
use crate::ClientId;
use crate::limits::TRACKED_BYTES;
use crate::net::GroupId;

const OVERHEAD_BYTES: usize = 64;

pub enum Tracker {
    /// It is told once of each key that it has read. Those are in these groups.
    Reads(BTreeSet<GroupId>),
    /// It is told of every change to a key with one of these prefixes.
    Broadcast(Vec<Bytes>),
}

#[derive(Default)]
pub struct Tracking {
    pub trackers: BTreeMap<ClientId, Tracker>,
    readers: BTreeMap<Bytes, BTreeSet<ClientId>>,
    broadcasts: BTreeMap<Bytes, BTreeSet<ClientId>>,
    bytes: usize,
}

impl Tracking {
    /// Returns whether anything has changed.
    pub fn set(&mut self, client: ClientId, tracker: Option<Tracker>) -> bool {
        let old = self.trackers.remove(&client);
        if let Some(Tracker::Broadcast(_)) = old {
            self.broadcasts.retain(|_, clients| !clients.remove(&client) || !clients.is_empty());
        }
        if self.trackers.is_empty() {
            (self.readers, self.bytes) = Default::default();
        }
        let Some(tracker) = tracker else { return old.is_some() };
        if let Tracker::Broadcast(prefixes) = &tracker {
            for prefix in prefixes {
                self.broadcasts.entry(prefix.clone()).or_default().insert(client);
            }
        }
        self.trackers.insert(client, tracker);
        true
    }

    pub fn prefixes(&self) -> Vec<Bytes> {
        self.broadcasts.keys().cloned().collect()
    }

    pub fn note_read(&mut self, client: ClientId, key: &[u8]) {
        if self.readers.entry(Bytes::copy_from_slice(key)).or_default().insert(client) {
            self.bytes += key.len() + OVERHEAD_BYTES;
        }
    }

    pub fn invalidate(&mut self, key: &[u8], sink: Sink) {
        self.tell_readers(key, sink);
        let matching = self.broadcasts.iter().filter(|(prefix, _)| key.starts_with(prefix));
        matching.flat_map(|it| it.1).for_each(|&client| sink(client, Push::Invalidate(Some(key))));
    }

    fn tell_readers(&mut self, key: &[u8], sink: Sink) {
        for client in self.readers.remove(key).unwrap_or_default() {
            self.bytes -= key.len() + OVERHEAD_BYTES;
            sink(client, Push::Invalidate(Some(key)));
        }
    }

    /// Tells all that may hold any key of this group to drop everything.
    pub fn invalidate_group(&self, id: GroupId, sink: Sink) {
        for (&client, tracker) in &self.trackers {
            if !matches!(tracker, Tracker::Reads(groups) if !groups.contains(&id)) {
                sink(client, Push::Invalidate(None));
            }
        }
    }

    pub fn make_room(&mut self, sink: Sink) {
        while self.bytes > TRACKED_BYTES
            && let Some(key) = self.readers.keys().next().cloned()
        {
            self.tell_readers(&key, sink);
        }
    }
}
