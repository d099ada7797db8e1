//! What a standing says so that a durable group can be recovered with nothing lost.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::configuration::MAX_MEMBERS;
use crate::name::Name;
use crate::view::{Epoch, View, ViewId};

/// A standing keeps no more than so many [`Backed`] epochs apart.
const MOST_BACKINGS: usize = 4;

/// The chunks that a learner has of one sender.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Span {
    /// The last that it no longer keeps, so that no founder can fetch it.
    #[n(0)]
    pub discarded: u64,
    /// The last that it has.
    #[n(1)]
    pub held: u64,
}

/// The newest view that a server holds chunks of.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Reach {
    #[cbor(n(0), with = "crate::tagged::arc")]
    pub view: Arc<View>,
    /// For each sender.
    #[n(1)]
    pub spans: Vec<Span>,
    /// Whether they follow on from its application's state without a gap.
    #[n(2)]
    pub is_reached: bool,
    /// Set if they come from a log whose last write cannot be read, and may have been synced. Only 0.3.0 says so,
    /// since a later release does not count such a log.
    #[n(3)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_torn: Option<bool>,
}

impl Reach {
    pub fn is_well_formed(&self) -> bool {
        self.view.is_well_formed() && self.spans.len() == self.view.members.len()
    }

    /// Whether the holder of these spans has let go of a chunk that this one lacks.
    pub fn falls_short_of(&self, spans: &[Span]) -> bool {
        self.spans.iter().zip(spans).any(|(own, its)| own.held < its.discarded)
    }
}

/// An epoch whose founder a server has confirmed. It may have run, and this server never have heard.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Backed {
    #[n(0)]
    pub epoch: Epoch,
    /// Its roster, if it began with no loss, and two disks of that have whatever it committed.
    #[n(1)]
    pub keepers: Option<Vec<Name>>,
    /// Only under safe delivery.
    #[n(2)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replays: Option<Replays>,
}

/// The chunks that a founder may have replayed. Some may be on only one disk.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Replays {
    #[n(0)]
    view: ViewId,
    /// For each sender, the last.
    #[n(1)]
    lasts: Vec<u64>,
}

impl Replays {
    /// All that these servers hold of a view.
    pub fn of<'a>(view: ViewId, reaches: impl Iterator<Item = &'a Reach>) -> Replays {
        let held =
            |it: &Reach| Replays { view, lasts: it.spans.iter().map(|it| it.held).collect() };
        let none = Replays { view, lasts: Vec::new() };
        reaches.filter(|it| it.view.id == view).map(held).fold(none, Replays::union)
    }

    fn union(self, other: Replays) -> Replays {
        let view = self.view.max(other.view);
        let senders = 0..self.lasts.len().max(other.lasts.len());
        Replays {
            view,
            lasts: senders.map(|it| self.last(view, it).max(other.last(view, it))).collect(),
        }
    }

    fn last(&self, view: ViewId, sender: usize) -> u64 {
        self.lasts.get(sender).filter(|_| self.view == view).copied().unwrap_or(0)
    }

    pub fn include(&self, other: &Replays) -> bool {
        let mut lasts = other.lasts.iter().enumerate();
        self.view > other.view || lasts.all(|(sender, last)| self.last(other.view, sender) >= *last)
    }

    pub fn is_well_formed(&self) -> bool {
        self.lasts.len() <= MAX_MEMBERS
    }
}

/// The latest for each set of keepers, the oldest first.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Backings(#[n(0)] Vec<Backed>);

impl Backings {
    pub fn add(&mut self, mut backed: Backed) {
        for same in self.0.extract_if(.., |it| it.keepers == backed.keepers) {
            backed.epoch = backed.epoch.max(same.epoch);
            backed.replays = backed.replays.into_iter().chain(same.replays).reduce(Replays::union);
        }
        self.0.push(backed);
        if self.0.len() > MOST_BACKINGS {
            let oldest = self.0.remove(0);
            self.0[0] =
                Backed { epoch: oldest.epoch.max(self.0[0].epoch), keepers: None, replays: None };
        }
    }

    /// Returns whether there were any.
    pub fn forget_after(&mut self, epoch: Epoch) -> bool {
        self.0.extract_if(.., |it| it.epoch > epoch).count() > 0
    }

    pub fn without_keepers(&self) -> Backings {
        Backings(Vec::from_iter(self.highest().map(|epoch| Backed {
            epoch,
            keepers: None,
            replays: None,
        })))
    }

    /// Whether this server was to found that epoch as its only keeper.
    pub fn has_sole_keeper(&self, epoch: Epoch, server: &Name) -> bool {
        let alone = Some(std::slice::from_ref(server));
        self.0.iter().any(|it| it.epoch == epoch && it.keepers.as_deref() == alone)
    }

    pub fn after(&self, epoch: Epoch) -> impl Iterator<Item = &Backed> {
        self.0.iter().filter(move |it| it.epoch > epoch)
    }

    pub fn highest(&self) -> Option<Epoch> {
        self.0.iter().map(|it| it.epoch).max()
    }

    /// Whether the server has confirmed this epoch, or a later one.
    pub fn reach(&self, epoch: Epoch) -> bool {
        self.0.iter().any(|it| it.epoch >= epoch)
    }

    pub fn is_well_formed(&self) -> bool {
        let mut rosters = self.0.iter().flat_map(|it| &it.keepers);
        self.0.len() <= MOST_BACKINGS
            && rosters.all(|it| it.len() <= MAX_MEMBERS)
            && self.0.iter().flat_map(|it| &it.replays).all(Replays::is_well_formed)
    }
}
