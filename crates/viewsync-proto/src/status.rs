//! What a group looks like from one server, for whoever has to find out why it is stuck.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::configuration::{Configuration, Identity};
use crate::format::Format;
use crate::name::Name;
use crate::view::{Member, View, ViewId};

/// One group, as one server sees it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The group's name.
    pub group: Name,
    /// Which group of that name it is. `None` if this server does not remember it.
    pub identity: Option<Identity>,
    /// The newest roster and settings that this server knows to have been agreed.
    pub configuration: Option<Arc<Configuration>>,
    /// The roster and settings that this server's file asks for, if it names the group.
    pub wanted: Option<Arc<Configuration>>,
    /// What this server is doing in it.
    pub phase: Phase,
    /// This server's current member, if it is one.
    pub me: Option<Member>,
    /// The view that this server is in or, as a learner, follows.
    pub view: Option<View>,
    /// The last view whose start this server's application state reflects, if it has any state.
    pub state_as_of: Option<ViewId>,
    /// When that state was saved, in milliseconds since the Unix epoch, if it is from a stop and has
    /// entered no view since.
    #[serde(default)]
    pub saved_at_ms: Option<u64>,
    /// The servers that are holding things up. Empty when all is well.
    pub waiting_for: Vec<Wait>,
    /// What an operator may have to do before this server can be in a primary.
    pub needs: Option<Need>,
    /// Whether it has no primary, and the newest roster that it has heard of lists it. That may be
    /// newer than its own note.
    #[serde(default)]
    pub is_missed: bool,
    /// The servers that keep the group from reaching `wanted`. It goes on working meanwhile.
    pub move_waits_for: Vec<Wait>,
    /// How long the oldest event that the application has not acknowledged has been waiting.
    pub lag_ms: u64,
    /// How long this member's oldest unstable send has been out.
    pub oldest_unstable_ms: u64,
    /// Message and snapshot bytes that the protocol holds for this group.
    pub memory_bytes: u64,
    /// Totals since this server joined the group.
    pub counters: Counters,
    /// The latest views that this server installed, oldest first.
    pub recent_views: Vec<ViewChange>,
}

impl GroupStatus {
    /// Whether this server hears from everyone that it asks, and still cannot found an epoch without an order.
    pub fn asks_for_an_order(&self) -> bool {
        matches!(self.needs, Some(Need::Init | Need::Force | Need::Admission))
            && self.waiting_for.iter().all(|wait| wait.why != Why::Silent)
    }

    /// The agreed roster or, failing that, the wanted one.
    pub fn roster(&self) -> &[Name] {
        self.configuration.as_ref().or(self.wanted.as_ref()).map_or(&[], |it| &it.roster)
    }
}

/// Why a server cannot be in a primary, when waiting for other servers will not be enough.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Need {
    /// No server remembers the group. It needs `force` if it has lost everything, or `init` if it is new.
    Init,
    /// It needs `force`, since too few servers remember it, or since its best state is off the roster.
    Force,
    /// This server is not on the agreed roster. The members' files must ask for it.
    Admission,
    /// The group has had two primaries, or two groups have had its name. One side must be discarded.
    Choice,
    /// A server that neither its file nor its note leads to has told it of a primary, or of a newer roster.
    /// The group has moved, or that caller lies. It goes on once its file has the agreed roster.
    File,
    /// It has a state, and no room to hold the primary's snapshot beside that. It needs a data directory with room.
    Room,
    /// The group has taken up a format that this server's build lacks.
    Upgrade,
}

/// What a server is doing in a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Not a member, and it has found no primary to join. It refuses sends.
    Seeking,
    /// Fetching state from a donor. It refuses sends.
    Learning,
    /// A member that can reach a majority.
    Primary,
    /// A member in the middle of a view change. Sends wait.
    Flushing,
    /// A member that cannot reach a majority. It refuses sends.
    Minority,
    /// It has left the group.
    Left,
}

/// A server that is holding a group up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// Which one.
    pub server: Name,
    /// What is wrong with it.
    pub why: Why,
}

/// Why a server is being waited for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    /// Its process has ended or been restarted, or it has given up its place.
    Crashed,
    /// It does not answer: down, paused or cut off.
    Silent,
    /// Its application is behind.
    Lagging,
    /// Its file asks for another roster, or other settings.
    FileDiffers,
    /// It is on the wanted roster and is not a member yet, or its application has not joined the group.
    NotJoined,
    /// It holds one of two histories of the group, as [`Need::Choice`] describes.
    Diverged,
    /// Its note is of an earlier roster, and names servers that do not answer.
    OldNote,
    /// It has lately called a server whose file lacks it, and may be running the group.
    TurnedAway,
    /// It remembers the group, which `init` says has never run. Or its note may be of a later run than a saved file is.
    Remembers,
    /// It is off the roster, and holds a more advanced state than any server on it.
    HoldsState,
    /// It is the donor, or a survivor that a founder is fetching from, and the state has not all arrived.
    Donating,
    /// Its disk will not take its log, or mark its saved file as spent. So it can neither vote nor confirm a founder.
    BrokenDisk,
    /// It has been told to stop, and has yet to save its state. Only an operator's survey can tell.
    Stopping,
    /// It is loading its state from its disk. Likewise.
    Loading,
    /// It knows of another group that may have taken this one's place while it was stopped.
    KnowsRival,
}

/// Running totals for one group.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Sends that were taken in.
    pub sent: u64,
    /// Sends reported committed.
    pub committed: u64,
    /// Sends reported stable.
    pub stable: u64,
    /// Sends refused, at once or later.
    pub refused: u64,
    /// Sends reported in doubt.
    pub in_doubt: u64,
    /// Messages handed to the application.
    pub delivered: u64,
    /// Views installed.
    pub views: u64,
    /// Time spent wedged in flushes.
    pub flush_micros: u64,
    /// Times that it has begun to catch up from a donor, or has had to begin writing what that sent again.
    #[serde(default)]
    pub catch_ups: u64,
}

/// One installed view and what led to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewChange {
    /// The view.
    pub id: ViewId,
    /// How many members it has.
    pub size: usize,
    /// Who came and went. Empty in an epoch's first view, and after a flush that found everyone well.
    pub changes: Vec<(Name, Change)>,
    /// From this server's wedge to its install.
    pub flush_micros: u64,
    /// How long ago it was installed.
    pub age_ms: u64,
}

/// Why a server came into a view or went out of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(index_only)]
pub enum Change {
    /// It had caught up and was admitted.
    #[n(0)]
    Joined,
    /// It asked to leave.
    #[n(1)]
    Left,
    /// Its process ended.
    #[n(2)]
    Crashed,
    /// A majority got no answer from it in time.
    #[n(3)]
    Silent,
    /// Its application fell behind a majority that kept up.
    #[n(4)]
    Lagging,
    /// It was stopped, and has come back with what it saved.
    #[n(5)]
    Resumed,
    /// Its paths to a majority lost many packets. Before format 8 this is given as `Silent`.
    #[n(6)]
    Lossy,
}

/// What makes the connection to a peer very slow.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Slow {
    /// This server keeps waiting for a processor.
    Starved,
    /// The path carries less than is sent on it.
    Congested,
    /// Its quickest round trip is over half a second.
    Distant,
}

impl std::fmt::Display for Slow {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Slow::Starved => "slow, since this server is short of CPU",
            Slow::Congested => {
                "slow, since the path carries too little, or the peer is short of CPU"
            }
            Slow::Distant => "slow, since the round trip is over half a second",
        })
    }
}

/// What carries broadcasts, and their acknowledgements, on one connection. All else is always on TCP.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    /// The path has lately lost nothing, or is congested, relayed, or leads to an older server.
    #[default]
    Tcp,
    /// Datagrams with parity, since the path has lately lost packets.
    Datagrams,
    /// TCP, although the path has lost packets, since datagrams do not get through.
    UdpBlocked,
}

/// The connection to one other server.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The other server.
    pub server: Name,
    /// Whether there is a connection on which it answers.
    pub connected: bool,
    /// The newest format that both ends of the connection have.
    #[serde(default)]
    pub format: Option<Format>,
    /// The server that relays that connection, if the direct path is dead or slow.
    #[serde(default)]
    pub via: Option<Name>,
    /// Why it is so slow to answer that a view may take over five seconds, if it is.
    #[serde(default)]
    pub slow: Option<Slow>,
    /// How long both of its latest two pings took.
    #[serde(default)]
    pub round_trip_ms: u64,
    /// How many of a hundred packets the direct path has lately lost, in its worse direction.
    #[serde(default)]
    pub loss_percent: u8,
    /// What carries this server's broadcasts to it.
    #[serde(default)]
    pub transport: Transport,
    /// What went wrong last, if it is not connected.
    pub problem: Option<String>,
    /// Whether the application has messages for it now, and they have not got through for a second.
    #[serde(default)]
    pub undeliverable: bool,
    /// Whether two processes have run under its name at once in the last ten seconds. No promise
    /// holds while they do.
    #[serde(default)]
    pub duplicated: bool,
}
