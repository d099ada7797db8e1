//! What a server remembers of a group from one process to the next.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::configuration::{Configuration, Identity};
use crate::name::Name;
use crate::view::{Epoch, View, ViewId};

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
    /// Set if its file is a copy, until its server has seen the group running.
    /// The server may have forgotten a move.
    #[n(3)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_restored: Option<bool>,
    /// The epochs that the latest orders behind that view began. They show which side of each this note is on.
    #[n(4)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub orders: Option<Vec<Epoch>>,
}

impl Note {
    /// What a server in this view would remember.
    pub fn of(view: &View) -> Note {
        let configuration = view.configuration.clone();
        let orders = Some(Vec::from_iter(view.ordered_epochs())).filter(|it| !it.is_empty());
        Note { identity: view.identity, as_of: view.id, configuration, is_restored: None, orders }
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

    /// Whether it would tell of any move that its server has had a part in.
    pub fn rules_out_a_move(&self) -> bool {
        self.legible().is_some_and(|it| it.is_restored.is_none())
    }

    /// The servers that the group may have moved to, although the note does not say so.
    pub fn newcomers(&self) -> &[Name] {
        if let SavedNote::Moving { newcomers, .. } = self { newcomers } else { &[] }
    }

    /// Takes a later note at the server `me`. It keeps its newcomers, since it may have heard of that view from a
    /// member that slept through the move.
    pub fn replace(&mut self, me: &Name, note: Note) {
        match self {
            SavedNote::Moving { note: own, .. } if note.configuration.lists(me) => *own = note,
            own => *own = SavedNote::Legible(note),
        }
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
