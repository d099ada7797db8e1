//! Tracked reads by their age, for each client and over all.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::ClientId;

#[derive(Default)]
pub struct ReadOrder {
    /// Each read has a number, from 1 on.
    last: u64,
    keys: BTreeMap<(ClientId, u64), Bytes>,
    clients: BTreeMap<u64, ClientId>,
}

impl ReadOrder {
    /// Gives its number.
    pub fn add(&mut self, client: ClientId, key: Bytes) -> u64 {
        self.last += 1;
        self.keys.insert((client, self.last), key);
        self.clients.insert(self.last, client);
        self.last
    }

    pub fn remove(&mut self, client: ClientId, number: u64) -> Option<Bytes> {
        self.clients.remove(&number)?;
        self.keys.remove(&(client, number))
    }

    pub fn pop_oldest(&mut self) -> Option<(ClientId, Bytes)> {
        let (&number, &client) = self.clients.first_key_value()?;
        Some((client, self.remove(client, number)?))
    }

    pub fn pop_oldest_of(&mut self, client: ClientId) -> Option<Bytes> {
        let (&(_, number), _) = self.keys.range((client, 0)..=(client, u64::MAX)).next()?;
        self.remove(client, number)
    }
}
