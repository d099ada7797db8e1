//! One step from a version of the record to the next.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use viewsync_proto::{Identity, Name, tagged};
use xxhash_rust::xxh3::xxh3_64;

use crate::custody::Custody;
use crate::description::Item;
use crate::version::{Generation, Version};

/// Changes that have been checked against one version, and apply to no other. Nobody checks them again, so
/// builds with different checks still have one record.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Entry {
    #[n(0)]
    pub(crate) parent: Version,
    #[n(1)]
    pub(crate) generation: Generation,
    #[n(2)]
    pub(crate) changes: Vec<Change>,
}

/// A new kind, or a new field of an [`Item`], needs a new format: a build that dropped it would get another hash.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub(crate) enum Change {
    #[n(0)]
    Set(#[n(0)] Item),
    #[n(1)]
    Park(#[n(0)] Name),
    #[n(2)]
    Unpark(#[n(0)] Name),
    /// The server is on the group's agreed roster, or may be.
    #[n(3)]
    Arrive {
        #[n(0)]
        group: Name,
        #[n(1)]
        server: Name,
    },
    #[n(4)]
    Leave {
        #[n(0)]
        group: Name,
        #[n(1)]
        server: Name,
    },
    /// The present voters become the former ones too.
    #[n(5)]
    SetVoters {
        #[n(0)]
        add: Vec<Name>,
        #[n(1)]
        remove: Vec<Name>,
    },
    #[n(6)]
    DropFormerVoters,
    /// An adoption did not hear this server, which may therefore have been on any roster.
    #[n(7)]
    Name(#[n(0)] Name),
    #[n(8)]
    SetDoubt(#[n(0)] bool),
    /// The version of this count has been published.
    #[n(9)]
    ForgetBefore(#[n(0)] u64),
    /// Orders these processes to start the group.
    #[n(10)]
    Create {
        #[n(0)]
        group: Name,
        #[n(1)]
        mark: u64,
        #[n(2)]
        app: ByteVec,
        #[n(3)]
        processes: BTreeMap<Name, u64>,
    },
    /// The group has been seen running.
    #[n(11)]
    Run {
        #[n(0)]
        group: Name,
        #[n(1)]
        identity: Identity,
        #[n(2)]
        app: Option<ByteVec>,
    },
    /// Gives the group a tombstone, or adds to the identities in that.
    #[n(12)]
    Remove {
        #[n(0)]
        group: Name,
        #[n(1)]
        identities: BTreeSet<Identity>,
    },
    /// The server has deleted its files of a removed group.
    #[n(13)]
    Clean {
        #[n(0)]
        group: Name,
        #[n(1)]
        server: Name,
    },
    #[n(14)]
    Retire(#[n(0)] Name),
    /// The controller's own choice of a roster, which makes no operator's file stale.
    #[n(15)]
    Place {
        #[n(0)]
        group: Name,
        #[n(1)]
        roster: Vec<Name>,
    },
    #[n(16)]
    SetDrained(#[n(0)] Name, #[n(1)] bool),
    #[n(17)]
    SetHeld(#[n(0)] bool),
    #[n(18)]
    SetRebalancing(#[n(0)] bool),
    #[n(20)]
    Entrust(#[n(0)] BTreeMap<Name, Custody>),
}

impl Change {
    pub fn item(&self) -> Option<&Item> {
        if let Change::Set(item) = self { Some(item) } else { None }
    }
}

impl Entry {
    /// The version that it makes.
    pub fn version(&self) -> Version {
        let hash = xxh3_64(&tagged::append(Vec::new(), self));
        Version { generation: self.generation, count: self.parent.count.saturating_add(1), hash }
    }

    /// The rosters that the controller chooses in it, by group.
    pub fn placings(&self) -> impl Iterator<Item = (&Name, &[Name])> {
        self.changes.iter().filter_map(|it| match it {
            Change::Place { group, roster } => Some((group, &roster[..])),
            _ => None,
        })
    }

    /// The servers that it calls gone, by both naming and parking them. No new kind of change says so, since release
    /// 0.4.0 must be able to follow.
    pub(crate) fn gone(&self) -> impl Iterator<Item = &Name> {
        let (mut named, mut parked) = (BTreeSet::new(), Vec::new());
        for change in &self.changes {
            match change {
                Change::Name(server) => _ = named.insert(server),
                Change::Park(server) => parked.push(server),
                _ => {}
            }
        }
        parked.into_iter().filter(move |it| named.contains(it))
    }

    /// What it adds to the description, or replaces there.
    pub fn items(&self) -> impl Iterator<Item = &Item> {
        self.changes.iter().filter_map(Change::item)
    }
}
