//! What an operator says of a fleet. Paths and listeners are each machine's own, and are not here.

use std::collections::BTreeMap;
use std::fmt;

use minicbor::{Decode, Encode};
use viewsync_proto::Name;

/// Where a server can be reached.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct ServerEntry {
    /// What its peers dial.
    #[n(0)]
    pub address: String,
    /// What its clients dial.
    #[n(1)]
    pub client: Option<String>,
    /// What operators dial.
    #[n(2)]
    pub http: Option<String>,
    /// What it fails together with.
    #[n(3)]
    pub rack: Option<String>,
    /// What Redis Cluster clients dial.
    #[n(4)]
    pub cluster: Option<String>,
}

/// What is wanted of a group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct GroupEntry {
    /// The servers that may be in it.
    #[n(0)]
    pub roster: Vec<Name>,
    /// The rest of its table in a fleet file, as text that only the library reads.
    #[n(1)]
    pub settings: String,
    /// If it has this, the controller chooses its roster. An edit that leaves that empty keeps the present one.
    #[n(2)]
    pub replicas: Option<u8>,
}

/// The name of one item.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum Key {
    /// A setting, by its dotted key in a fleet file.
    #[n(0)]
    Setting(#[n(0)] String),
    /// A server.
    #[n(1)]
    Server(#[n(0)] Name),
    /// A group.
    #[n(2)]
    Group(#[n(0)] Name),
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Key::Setting(key) => f.write_str(key),
            Key::Server(name) => write!(f, "servers.{name}"),
            Key::Group(name) => write!(f, "groups.{name}"),
        }
    }
}

/// The unit that is edited, stamped with a version, and put into effect.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub enum Item {
    /// A setting's key, and its value as text.
    #[n(0)]
    Setting(#[n(0)] String, #[n(1)] String),
    /// A server.
    #[n(1)]
    Server(#[n(0)] Name, #[n(1)] ServerEntry),
    /// A group.
    #[n(2)]
    Group(#[n(0)] Name, #[n(1)] GroupEntry),
}

impl Item {
    /// Its name.
    pub fn key(&self) -> Key {
        match self {
            Item::Setting(key, _) => Key::Setting(key.clone()),
            Item::Server(name, _) => Key::Server(name.clone()),
            Item::Group(name, _) => Key::Group(name.clone()),
        }
    }
}

/// A fleet, or part of one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Encode, Decode)]
pub struct Description {
    /// Each setting's value as text, by its dotted key.
    #[n(0)]
    pub settings: BTreeMap<String, String>,
    /// The servers.
    #[n(1)]
    pub servers: BTreeMap<Name, ServerEntry>,
    /// The groups.
    #[n(2)]
    pub groups: BTreeMap<Name, GroupEntry>,
}

impl Description {
    /// Adds the item, or replaces the one of its name.
    pub fn set(&mut self, item: Item) {
        match item {
            Item::Setting(key, value) => _ = self.settings.insert(key, value),
            Item::Server(name, server) => _ = self.servers.insert(name, server),
            Item::Group(name, group) => _ = self.groups.insert(name, group),
        }
    }

    /// The items of this one that the other lacks, or has otherwise.
    pub fn beyond<'a>(&'a self, other: &'a Description) -> impl Iterator<Item = Item> {
        let settings = beyond(&self.settings, &other.settings, Item::Setting);
        let servers = beyond(&self.servers, &other.servers, Item::Server);
        settings.chain(servers).chain(beyond(&self.groups, &other.groups, Item::Group))
    }

    /// What a server that is `running` one description should run, now that this one is wanted. An item that it
    /// objects to stays as it was, and holds up no other. Those are returned too, each with the objection.
    pub fn in_place_of(
        mut self,
        running: &Description,
        mut objection: impl FnMut(&Item) -> Option<String>,
    ) -> (Description, BTreeMap<Key, String>) {
        let objections = self.beyond(running).filter_map(|it| Some((it.key(), objection(&it)?)));
        let waiting = BTreeMap::from_iter(objections);
        for key in waiting.keys() {
            match key {
                Key::Setting(key) => put_back(&mut self.settings, &running.settings, key),
                Key::Server(name) => put_back(&mut self.servers, &running.servers, name),
                Key::Group(name) => put_back(&mut self.groups, &running.groups, name),
            }
        }
        // A roster that stays may name a server that has since been parked.
        for name in self.groups.values().flat_map(|it| &it.roster) {
            if !self.servers.contains_key(name) {
                put_back(&mut self.servers, &running.servers, name);
            }
        }
        (self, waiting)
    }
}

fn beyond<K: Ord + Clone, V: PartialEq + Clone>(
    ours: &BTreeMap<K, V>,
    theirs: &BTreeMap<K, V>,
    item: fn(K, V) -> Item,
) -> impl Iterator<Item = Item> {
    let differing = ours.iter().filter(|(key, value)| theirs.get(key) != Some(value));
    differing.map(move |(key, value)| item(key.clone(), value.clone()))
}

fn put_back<K: Ord + Clone, V: Clone>(map: &mut BTreeMap<K, V>, old: &BTreeMap<K, V>, key: &K) {
    match old.get(key) {
        Some(value) => map.insert(key.clone(), value.clone()),
        None => map.remove(key),
    };
}
