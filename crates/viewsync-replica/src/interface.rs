//! What a replica is given when it starts, and what it tells its router.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use viewsync_proto::{Configuration, Epoch, Name, Time};

use crate::{Answer, Claim, GroupSettings, Instruction, LocalAnswer, Route, SharedLongRequests};

/// What a replica starts with.
pub struct Config {
    /// This server.
    pub server: Name,
    /// The group.
    pub group: Name,
    /// For `SPOP` and the like. It differs at each start.
    pub seed: u64,
    /// Reads the agreed `app` table. One that cannot be read halts the group.
    pub read_settings: fn(&Configuration) -> Result<GroupSettings, String>,
    /// What it asks in the middle of a request.
    pub surroundings: Arc<dyn Surroundings>,
    /// The same for all of a server's replicas.
    pub long_requests: SharedLongRequests,
}

/// The server's part of [`viewsync_engine::Host`].
pub trait Surroundings: Send + Sync {
    /// As [`viewsync_engine::Host::stopwatch`]. It also ends a turn of work.
    fn stopwatch(&self) -> Duration;

    /// As [`viewsync_engine::Host::processor_time`].
    fn processor_time(&self) -> Option<Duration> {
        None
    }

    /// As [`viewsync_engine::Host::subscribers`].
    fn subscribers(&self, channel: &[u8], is_sharded: bool) -> usize;

    /// Whether the fleet has no other group.
    fn has_one_group(&self) -> bool;

    /// Whether the group may have been in a move by this server's copy of the record, whatever its view says. It may be slow.
    fn may_have_moved_keys(&self) -> bool {
        false
    }
}

/// What a replica tells its router, in order.
#[derive(Debug)]
pub enum Output {
    /// For the batch that was submitted with this token. Each gets exactly one.
    Answer(u64, Answer),
    /// For the runs that were [tried here](crate::Replica::try_locally) with this token. Each gets exactly one.
    /// With `None`, they are all for the owner.
    Local(u64, Option<LocalAnswer>),
    /// [`Replica::route`](crate::Replica::route) has changed to this.
    Route(Route),
    /// A movable group's own pieces, or one that it has given to another for good.
    Pieces(Claim),
    /// For the owner of this other group. Give its report to [`Replica::handle_report`](crate::Replica::handle_report).
    Instruct(Name, Instruction),
    /// The data has changed. Every member says so, in the same order.
    Changed(Changes),
    /// The data has been replaced, or some may have been lost, so subscribers and tracking clients may have missed something.
    Gap,
}

/// One decision's edits. They can be passed on to a server outside the group, which has missed nothing for as long
/// as each `from` is the last `to`, whichever members they came by.
#[derive(Debug, Clone)]
pub struct Changes {
    /// Where the group was before them.
    pub from: Position,
    /// Where it is after them.
    pub to: Position,
    /// For [`viewsync_engine::effects`].
    pub edits: Bytes,
}

/// A point in a group's history.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
pub struct Position {
    /// Positions of different epochs cannot be compared.
    #[n(0)]
    pub epoch: Epoch,
    /// How many edits the group has made.
    #[n(1)]
    pub edits: u64,
}

/// A replica's figures, for `INFO`, metrics and health checks.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Summary {
    /// Whether this process has ever been in a view of the group.
    pub has_caught_up: bool,
    /// Whether its present copy has been in a view. If not, it is still loading, and its sizes are not the group's.
    pub is_loaded: bool,
    /// Whether it serves only the operator.
    pub is_halted: bool,
    /// Whether it is the owner, in a view whose majority it can reach.
    pub is_owner: bool,
    /// Whether it is worth [trying](crate::Replica::try_locally) requests here.
    pub answers_locally: bool,
    /// How many keys it holds.
    pub keys: usize,
    /// How many of them have deadlines.
    pub expiring_keys: usize,
    /// What they count against the limit.
    pub memory_bytes: usize,
    /// That limit.
    pub max_memory_bytes: usize,
    /// Whether the group makes room by evicting keys.
    pub evicts: bool,
    /// How many this replica has seen evicted.
    pub evicted_keys: u64,
    /// The end of the last [`Changes`].
    pub position: Position,
    /// At the owner, no batch is answered any sooner for being submitted before this.
    pub next_round_at: Time,
}

/// Why a replica does not simply serve.
#[derive(Debug, Clone, PartialEq)]
pub enum Trouble {
    /// It gave up on its latest snapshot, for this reason.
    UnreadableSnapshot(String),
    /// It could not apply a decision, and takes no part until it is given another member's state.
    Stopped,
    /// It is in no view yet, and its state is halted.
    JoiningHalted,
    /// It is halted for something that it could not read, and that another member may have.
    Skipped,
    /// The group is halted, and waits for a refill that names this epoch.
    Halted(Epoch),
    /// A `HALT` has changed the epoch to name. Only the owner gives it.
    HaltedByOrder,
    /// It is new or may have lost data, and the directory has yet to say which pieces it holds.
    Unassigned,
    /// Writes get `OOM`.
    Full,
    /// Its settings give it other keys than those that it holds and serves.
    OtherShare,
}
