//! The messages with which servers find their group's primary, or found one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::configuration::{Configuration, Identity, Note};
use crate::name::Name;
use crate::view::{Epoch, Member, View, ViewId};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Recovery {
    Inquire,
    Standing(Box<Standing>),
    /// To a stranger that inquires: "the group has run, and you have no part in it."
    Exists,
    /// From a member, unasked, to a server outside its view.
    Claim(Claim),
    /// The first round. The ballot is the epoch that it would found.
    Prepare(Epoch),
    /// `candidate` is the name that the author would take in the new epoch.
    Promise {
        ballot: Epoch,
        candidate: Member,
        standing: Box<Standing>,
    },
    /// The second round.
    Confirm {
        ballot: Epoch,
        candidate: Member,
        founder: Member,
    },
    Confirmed(Epoch),
    Force(Force),
    Split(Split),
}

impl Recovery {
    /// Whether all that it holds is something that the protocol could have made.
    pub fn is_well_formed(&self) -> bool {
        let (Recovery::Standing(standing) | Recovery::Promise { standing, .. }) = self else {
            return true;
        };
        let noted = standing.note.iter().map(|note| &note.configuration);
        standing.place.view.as_ref().is_none_or(|view| view.is_well_formed())
            && noted.chain(&standing.wanted).all(|it| it.is_well_formed())
    }
}

/// "I am a member of this epoch, and can reach a majority."
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub epoch: Epoch,
    /// Another epoch. The author has passed a barrier since it heard of that one.
    pub outlived: Option<Epoch>,
}

/// An operator's word that the group is not running, and that some servers are gone for good.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Force {
    /// The roster that the order was about. It says nothing of any other.
    pub roster: Vec<Name>,
    pub gone: Vec<Name>,
}

/// Two epochs of one group whose states cannot be reconciled.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Split(pub [Epoch; 2]);

/// Where a server stands in a group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub place: Place,
    pub state: Option<StateMark>,
    pub note: Option<Note>,
    /// The server with the newest note that it has heard of. Servers that asked different others
    /// could otherwise each think that another should be the founder.
    pub informant: Option<Name>,
    /// What its file asks for.
    pub wanted: Option<Arc<Configuration>>,
    /// Whether its view has approved that, and so admits the servers that it adds.
    pub is_moving: bool,
    /// Whether it only answers, and cannot be a member.
    pub stands_aside: bool,
    /// Whether this process has ever confirmed a founder.
    pub has_confirmed: bool,
    pub split: Option<Split>,
    /// The highest round of any epoch or ballot that it knows of.
    pub highest_round: u64,
    pub window_bytes: u64,
}

impl Standing {
    /// Whether anything that a founder's plan rests on is no longer as it was.
    pub fn has_moved_since(&self, then: &Standing) -> bool {
        (&self.place, self.state, &self.note) != (&then.place, then.state, &then.note)
    }

    /// Whether it holds the state of another group of the same name, which may be the only copy.
    pub fn has_state_of_other_than(&self, identity: Identity) -> bool {
        self.state.is_some() && self.identity() != Some(identity)
    }

    pub fn has_legible_note(&self) -> bool {
        self.note.as_ref().is_some_and(Note::is_legible)
    }

    pub fn identity(&self) -> Option<Identity> {
        let noted = self.note.as_ref().map(|note| note.identity);
        noted.or(self.place.view.as_ref().map(|view| view.identity))
    }
}

/// A server's place in the chain of views.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The newest view that it knows to exist.
    pub view: Option<Arc<View>>,
    /// Whether it knows of that view only as a learner, and so cannot tell anyone how it was decided.
    pub hearsay: bool,
    /// The member that it answers as, or has undertaken to become.
    pub me: Option<Member>,
    /// Whether it is a member, and believes that a majority is within reach.
    pub primary: bool,
    pub witness: Option<Witness>,
}

/// A present or former member of `Place::view` that has accepted no successor to it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub member: Member,
    /// Whether its application had come as far as this view. It then has every stable message, and
    /// the state that any other application entered the view with, and may have answered from.
    pub complete: bool,
    /// The only founder that it has confirmed, if any.
    pub backed: Option<Member>,
}

/// How advanced an application's state is. The greater, the better a founder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StateMark {
    /// It reflects everything before this view.
    pub view: ViewId,
    /// Whether the application went on into that view as a member.
    pub as_member: bool,
}
