//! What a group agrees on besides its members, and what a server remembers of that.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::format::Format;
use crate::name::Name;
use crate::settings::{Delivery, MessageOrder};
use crate::timing;
use crate::view::{MAX_MEMBERS, View, ViewId};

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
            format: Format::FIRST,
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
    pub(crate) fn with_at_least(&self, format: Format) -> Configuration {
        Configuration { format: self.format.max(format), ..self.clone() }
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

/// What a server keeps on disk about a group while it runs.
///
/// A note may be lost or out of date, so it never counts as a vote. It rules out a first start, an
/// older roster, and a claim that an earlier epoch was the last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Note {
    /// Which group this is.
    #[n(0)]
    pub identity: Identity,
    /// A view that is known to have been decided.
    #[n(1)]
    pub as_of: ViewId,
    /// That view's configuration.
    #[cbor(n(2), with = "crate::tagged::arc")]
    pub configuration: Arc<Configuration>,
}

impl Note {
    /// What a server in this view would remember.
    pub fn of(view: &View) -> Note {
        Note { identity: view.identity, as_of: view.id, configuration: view.configuration.clone() }
    }

    /// Whether it tells of a later moment in the life of the same group.
    pub fn supersedes(&self, other: &Note) -> bool {
        self.identity == other.identity && self.as_of > other.as_of
    }
}

/// What a server's disk holds of a group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
pub enum SavedNote {
    /// Nothing. The server is *blank*.
    #[default]
    #[n(0)]
    Blank,
    /// Something that cannot be read. It says only that the group has run.
    #[n(1)]
    Illegible,
    /// A note.
    #[n(2)]
    Legible(#[n(0)] Note),
    /// A note, beside the record of a move that this server had asked for before it restarted. The move may
    /// have happened, and the power have failed before a later note reached the disk.
    #[n(3)]
    Moving {
        /// The latest that it has.
        #[n(0)]
        note: Note,
        /// The servers that it had asked to add. Until it has been a member again, it names them too.
        #[n(1)]
        newcomers: Vec<Name>,
    },
}

impl SavedNote {
    /// The note, if there is one that can be read.
    pub fn legible(&self) -> Option<&Note> {
        match self {
            SavedNote::Legible(note) | SavedNote::Moving { note, .. } => Some(note),
            SavedNote::Blank | SavedNote::Illegible => None,
        }
    }

    /// The servers that the group may have moved to, although the note does not say so.
    pub fn newcomers(&self) -> &[Name] {
        if let SavedNote::Moving { newcomers, .. } = self { newcomers } else { &[] }
    }

    /// Whether there is no sign that the group has ever run.
    pub fn is_blank(&self) -> bool {
        *self == SavedNote::Blank
    }
}

impl From<Option<Note>> for SavedNote {
    fn from(note: Option<Note>) -> SavedNote {
        note.map_or(SavedNote::Blank, SavedNote::Legible)
    }
}

/// What a server knows of a group without having joined it.
#[derive(Debug, Clone, Default)]
pub(crate) struct Records {
    pub note: SavedNote,
    /// What its file asks for, if it names the group.
    pub wanted: Option<Arc<Configuration>>,
}
