//! What a group agrees on besides its members.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::format::Format;
use crate::name::Name;
use crate::timing;

/// The most servers that a roster, and so a view, can hold.
pub const MAX_MEMBERS: usize = 128;

/// The most bytes that an application can keep in a [`Configuration`]. They travel with every view.
pub const MAX_APP_BYTES: usize = 4 << 10;

/// A group's roster and settings. Every view carries one, so they change only by a view change.
///
/// A server's file says only which configuration that server wants. The group moves there in safe
/// steps once its members agree.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Configuration {
    /// The servers that may be members, sorted by name.
    #[n(0)]
    pub roster: Vec<Name>,
    /// When messages are handed to the application.
    #[n(1)]
    pub delivery: Delivery,
    /// How long a member may be silent, or behind, before it is evicted. No promise rests on it.
    #[n(2)]
    pub evict_after: Duration,
    /// Whatever the application wants its members to agree on. The protocol only compares it.
    #[cbor(n(3), with = "crate::tagged::bytes")]
    pub app: Bytes,
    /// Whether each member syncs every message and vote to its disk first, so that a power cut loses nothing.
    #[serde(default)]
    #[cbor(n(4), default)]
    pub durable: bool,
    /// What its members may broadcast and store. It rises only in a view that has the whole roster, and never falls.
    #[serde(default)]
    #[cbor(n(5), default)]
    pub format: Format,
    /// The order of deliveries. [`MessageOrder::Total`] needs [`Delivery::Safe`].
    #[serde(default)]
    #[cbor(n(8), skip_if = "MessageOrder::is_by_sender")]
    pub order: MessageOrder,
}

impl Configuration {
    /// The default for [`Configuration::evict_after`].
    pub const EVICT_AFTER: Duration = timing::EVICT_AFTER;

    /// This roster, with the default settings.
    pub fn new(roster: impl IntoIterator<Item = Name>) -> Configuration {
        let (delivery, app, durable, order) = Default::default();
        let empty = Configuration {
            roster: Vec::new(),
            delivery,
            evict_after: Self::EVICT_AFTER,
            app,
            durable,
            format: Format::V6,
            order,
        };
        empty.with_roster(roster)
    }

    /// The same settings for another roster.
    pub fn with_roster(&self, roster: impl IntoIterator<Item = Name>) -> Configuration {
        let mut roster: Vec<Name> = roster.into_iter().collect();
        roster.sort();
        roster.dedup();
        Configuration { roster, app: self.app.clone(), ..*self }
    }

    /// The same, unless its format is older than this one.
    pub fn with_at_least(&self, format: Format) -> Configuration {
        Configuration { format: self.format.max(format), ..self.clone() }
    }

    /// What a file that says this asks of a group which has `agreed` on that. No file asks for a format to fall.
    pub(crate) fn asked_of(self: &Arc<Self>, agreed: &Configuration) -> Arc<Configuration> {
        match self.format < agreed.format {
            true => self.with_at_least(agreed.format).into(),
            false => self.clone(),
        }
    }

    /// Whether the roster lists this server.
    pub fn lists(&self, server: &Name) -> bool {
        self.roster.binary_search(server).is_ok()
    }

    pub(crate) fn majority(&self) -> usize {
        self.roster.len() / 2 + 1
    }

    /// Whether a group could run under it.
    pub fn is_well_formed(&self) -> bool {
        (1..=MAX_MEMBERS).contains(&self.roster.len())
            && self.roster.is_sorted_by(|one, next| one < next)
            && (timing::SHORTEST_EVICT_AFTER..=timing::LONGEST_EVICT_AFTER)
                .contains(&self.evict_after)
            && self.app.len() <= MAX_APP_BYTES
            && (self.order.is_by_sender() || self.delivery == Delivery::Safe)
    }
}

/// Tells a group from any other that has gone by the same name. It is drawn at random when the
/// group first starts, and stays the same through every epoch and every change of roster.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct Identity(#[n(0)] pub(crate) u64);

impl Identity {
    /// Stands for that of a group which may have run, although nobody has seen it.
    pub const UNSEEN: Identity = Identity(0);
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// When a group's messages are handed to the application.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[serde(rename_all = "snake_case")]
#[cbor(index_only)]
pub enum Delivery {
    /// As soon as they arrive. A member that is about to crash or be cut off may see a message that
    /// the survivors never will.
    #[default]
    #[n(0)]
    OnReceipt,
    // Gains: no member delivers a message that the survivors never will. Off because it about
    // doubles the time to delivery (0.14 to 0.36 ms at the median, for three members at 80,000 a
    // second), and a sender that waits for stable gains nothing. Turn it on if receivers act on a
    // message in ways that cannot be undone. See journal/safe-delivery.md.
    /// Only once the survivors are certain to deliver them too. Costs one more round trip.
    #[n(1)]
    Safe,
}

/// The order in which members deliver a view's messages.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[serde(rename_all = "snake_case")]
#[cbor(index_only)]
pub enum MessageOrder {
    /// Each sender's are in the order sent. Members may interleave the senders differently.
    #[default]
    #[n(0)]
    Sender,
    // Gains: any member can settle a race by itself, since the first claim is the same everywhere. Off
    // because each delivery waits one more round, and none is made while the first member in rank is
    // stalled. Turn it on if messages of different senders conflict. See journal/2027-01-08-total-order.md.
    /// The same at every member, even one that is about to be dropped. It implies [`Delivery::Safe`].
    #[n(1)]
    Total,
}

impl MessageOrder {
    pub(crate) fn is_by_sender(&self) -> bool {
        *self == MessageOrder::Sender
    }
}
