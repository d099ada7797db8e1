//! One server's copy of the record, which only goes forward (D1).

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use viewsync_proto::{Name, tagged};

use crate::codec::encode;
use crate::description::ServerEntry;
use crate::message::{Answer, Offer};
use crate::record::Record;
use crate::version::Generation;

/// What a server keeps in its data directory, and starts from.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct LocalCopy {
    #[n(0)]
    cluster: Name,
    #[n(1)]
    promise: Generation,
    #[n(2)]
    #[cbor(with = "tagged::optional_arc")]
    record: Option<Arc<Record>>,
    #[n(3)]
    is_borrowed: bool,
    #[n(4)]
    forgotten: Option<BTreeMap<Name, ServerEntry>>,
}

/// The next state of a copy, which must reach the disk before it is used or acknowledged.
#[derive(Debug)]
#[must_use]
pub struct Unsynced(LocalCopy);

impl Unsynced {
    /// What must replace the file, in one step.
    pub fn bytes(&self) -> Vec<u8> {
        encode(&self.0)
    }

    /// Call once that has been synced.
    pub fn synced(self) -> LocalCopy {
        self.0
    }
}

/// Why a copy stays as it is.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The record is that cluster's.
    #[error("the record is of another cluster, {0}")]
    OtherCluster(Name),
    /// The server has promised that generation.
    #[error("this server has promised to follow a later directory, {0}")]
    Promised(Generation),
    /// The offer is late, or from another branch.
    #[error("the version does not extend this server's copy")]
    NotForward,
}

impl LocalCopy {
    /// That of a server whose disk has none.
    pub fn blank(cluster: Name) -> LocalCopy {
        LocalCopy {
            cluster,
            promise: Generation::default(),
            record: None,
            is_borrowed: false,
            forgotten: None,
        }
    }

    /// The record. A fleet is managed if its servers have one.
    pub fn record(&self) -> Option<&Arc<Record>> {
        self.record.as_ref()
    }

    /// The servers of its earlier copies that a record in doubt lacks. They belong on the roll (D10).
    pub fn forgotten(&self) -> impl Iterator<Item = (&Name, &ServerEntry)> {
        self.forgotten.iter().flatten()
    }

    fn forgotten_by(&self, next: &Record) -> BTreeMap<Name, ServerEntry> {
        let listed = self.record.iter().flat_map(|record| {
            record.description().servers.iter().filter(|(it, _)| !record.is_retired(it))
        });
        let lacking = self.forgotten().chain(listed).filter(|(it, _)| next.lacks(it));
        lacking.map(|(name, entry)| (name.clone(), entry.clone())).collect()
    }

    /// What to tell the controller, or an adoption.
    pub fn answer(&self) -> Answer {
        let version = self.record.as_ref().map(|it| it.version());
        let is_in_doubt = Some(self.record.as_ref().is_some_and(|it| it.is_in_doubt()));
        Answer { promise: self.promise, version, is_borrowed: self.is_borrowed, is_in_doubt }
    }

    /// Promises an adoption to take nothing from an earlier generation.
    pub fn promise(&self, generation: Generation) -> Result<Unsynced, Rejection> {
        if generation < self.promise {
            return Err(Rejection::Promised(self.promise));
        }
        Ok(Unsynced(LocalCopy { promise: generation, ..self.clone() }))
    }

    /// An offer for a peer that cannot reach the directory.
    pub fn lend(&self) -> Offer {
        Offer { whole: self.record.clone(), ..Offer::default() }
    }

    /// Goes forward, unless the offer has nothing new. No item's value is a reason to refuse it.
    pub fn take(&self, offer: &Offer, process: u64) -> Result<Option<Unsynced>, Rejection> {
        let Some(mut record) = offer.whole.clone().or_else(|| self.record.clone()) else {
            return if offer.entries.is_empty() { Ok(None) } else { Err(Rejection::NotForward) };
        };
        if !offer.entries.iter().all(|entry| Arc::make_mut(&mut record).apply(entry)) {
            return Err(Rejection::NotForward);
        }
        let (old, generation) = (self.answer(), record.version().generation);
        let is_borrowed = old.vote().is_none() && offer.given_to != Some(process);
        if *record.cluster() != self.cluster {
            Err(Rejection::OtherCluster(record.cluster().clone()))
        } else if old.version == Some(record.version()) && is_borrowed == old.is_borrowed {
            Ok(None)
        } else if generation < self.promise {
            Err(Rejection::Promised(self.promise))
        } else if old.version.is_some_and(|it| !record.history.supersedes(it))
            || old.casts_doubt_on(&record)
        {
            Err(Rejection::NotForward)
        } else {
            let forgotten = record.is_in_doubt().then(|| self.forgotten_by(&record));
            let (cluster, record) = (self.cluster.clone(), Some(record));
            Ok(Some(Unsynced(LocalCopy {
                cluster,
                promise: generation,
                record,
                is_borrowed,
                forgotten,
            })))
        }
    }
}
