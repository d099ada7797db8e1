//! What one router can ask another, or itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use viewsync_proto::Name;
use viewsync_replica::{Answer, Batch, Position, Route, Term};

use crate::AskFailure;

/// Each names its group.
#[derive(Serialize, Deserialize)]
pub enum Question {
    Execute(Name, Batch),
    /// Say who owns the group, unless it is still this term's owner.
    Locate {
        group: Name,
        known: Option<Term>,
        is_overdue: bool,
    },
    /// Say who owns the group that holds this key.
    LocateKey(Bytes),
    /// The second name is the follower, since it may come through a relay.
    Follow(Name, Name, Follow),
    /// Ask that server this encoded question, and pass its reply back as it is.
    Relay(Name, Bytes),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Answer(Answer),
    Lead(Lead),
    SameTerm,
    News(News),
    /// Nothing was done, and nothing will be.
    Declined,
    /// From a relay, or from the asker's own driver.
    Failed(AskFailure),
    /// To a batch's first attempt, whose requests have seen every change up to there.
    AnswerAfter(Answer, Position),
}

/// What one server knows of where a group is.
#[derive(Serialize, Deserialize)]
pub struct Lead {
    pub group: Name,
    /// Only a member gives a view, so that an old one is not passed from server to server.
    pub route: Route,
    /// Those that it would ask itself, with their addresses.
    pub servers: Vec<(Name, String)>,
}

/// Asks an owner for the next changes that are of interest. It is held until there are some.
#[derive(Serialize, Deserialize)]
pub struct Follow {
    /// `None` to begin with the next change.
    pub from: Option<Position>,
    pub version: u64,
    /// Left out once this owner has answered for this version.
    pub interest: Option<Interest>,
}

/// What one server's clients want to hear of one group. Each topic has its number of subscribers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Interest {
    pub channels: BTreeMap<Bytes, u32>,
    pub shard_channels: BTreeMap<Bytes, u32>,
    pub patterns: BTreeMap<Bytes, u32>,
    /// A script or a transaction can publish to another group's channel.
    pub foreign_channels: bool,
    /// Every key that is deleted or expires.
    pub removals: bool,
    /// Every change to a key with one of these.
    pub prefixes: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub struct News {
    /// The owner no longer has the changes that came next.
    pub has_gap: bool,
    pub events: Vec<Event>,
    pub to: Position,
}

/// A [`viewsync_engine::Effect`].
#[derive(Serialize, Deserialize)]
pub enum Event {
    /// Those that follow are of the decision that ends here.
    Decision(Position),
    Changed(Bytes),
    Deleted(Bytes),
    Expired(Bytes),
    Flushed,
    Published {
        channel: Bytes,
        message: Bytes,
        is_sharded: bool,
    },
}

pub fn encode(message: &impl Serialize) -> Bytes {
    let size = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default());
    let encoded = size.and_then(|size| postcard::to_extend(message, Vec::with_capacity(size)));
    encoded.expect("writing to a Vec cannot fail").into()
}
