//! What can be configured, and the limits that follow from it.

use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use crate::configuration::Configuration;
use crate::name::Name;
use crate::note::SavedNote;

/// The largest message, and the largest part of a snapshot.
pub const MAX_MESSAGE_BYTES: usize = 256 << 10;

/// The most memory, beside the budget, in which a learner that has a state holds a snapshot that its disk cannot.
pub const MAX_HELD_SNAPSHOT_BYTES: usize = 256 << 20;

/// Who a [`Node`](crate::Node) is.
#[derive(Debug, Clone)]
pub struct Config {
    /// Servers of different clusters refuse each other.
    pub cluster: Name,
    /// This server's name.
    pub server: Name,
    /// The source of all randomness but [passes](crate::Node::draw_passes_from). It must be fresh for each process: a restarted server is told
    /// from its old self by a number drawn from it.
    pub seed: u64,
    /// The time since the Unix epoch when the node is made. New epochs are numbered from it, so that
    /// they outrank what is left of older ones. If it is wrong, a recovery may have to wait for an operator.
    pub wall_clock: Duration,
    /// Its limits.
    pub settings: Settings,
}

#[cfg(test)]
impl Config {
    /// A server with the default settings, in a cluster of its own name.
    pub(crate) fn of(server: Name) -> Config {
        let (wall_clock, settings) = Default::default();
        Config { cluster: server.clone(), server, seed: 1, wall_clock, settings }
    }
}

/// What each server may choose for itself. The rest is agreed, in a group's [`Configuration`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Settings {
    /// The most memory that one group's messages and snapshots take in this server, apart from one
    /// message of the largest size for each member. Below 4 MiB, three more may wait in queues.
    /// A server that is rejoining may take more, as promise 6 says.
    pub group_budget_bytes: usize,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { group_budget_bytes: 64 << 20 }
    }
}

impl Settings {
    /// The budget and what it may be overshot by, as in promise 6.
    pub(crate) fn most_group_bytes(&self, members: usize) -> usize {
        let in_queues = if self.group_budget_bytes < 4 << 20 { 3 } else { 0 };
        self.group_budget_bytes.saturating_add((members + in_queues) * MAX_MESSAGE_BYTES)
    }

    /// Unreleased chunks of one view. A flush can leave two views' worth: half of the budget.
    pub(crate) fn window_bytes(&self) -> u64 {
        self.group_budget_bytes as u64 / 4
    }

    /// What a donor keeps for its learners, or a learner of what it cannot apply yet.
    pub(crate) fn feed_bytes(&self) -> usize {
        self.group_budget_bytes / 4
    }

    /// What a member retains for one that was dropped. It has a feed's room, and borrows half a window.
    pub(crate) fn retained_log_bytes(&self) -> usize {
        self.group_budget_bytes / 8 * 3
    }

    /// What a learner keeps in memory of a snapshot that it holds back from its application. In a
    /// budget below 16 MiB, up to two parts on their way to the disk may overshoot it.
    pub(crate) fn stash_bytes(&self) -> usize {
        self.group_budget_bytes / 8
    }

    /// Views that wait for a stuck application. Past this, its member gives up its place.
    pub(crate) fn queued_view_bytes(&self) -> usize {
        self.group_budget_bytes / 8
    }

    /// Sends that are waiting to be sealed.
    pub(crate) fn outbox_bytes(&self) -> usize {
        self.group_budget_bytes / 128
    }

    /// What a learner queues for its application out of its backlog.
    pub(crate) fn replay_bytes(&self) -> usize {
        self.group_budget_bytes / 64
    }

    /// One read or write of a saved file.
    pub(crate) fn file_batch_bytes(&self) -> usize {
        self.group_budget_bytes / 64
    }

    /// One append to a log.
    pub(crate) fn append_bytes(&self) -> usize {
        self.group_budget_bytes / 16
    }

    /// A chunk takes no more messages once it is this large.
    pub(crate) fn chunk_bytes(&self) -> usize {
        (self.group_budget_bytes / 1024).min(64 << 10)
    }
}

/// A group for a [`Node`](crate::Node) to take part in.
pub struct GroupConfig {
    /// The group's name.
    pub name: Name,
    /// The configuration that this server's file asks for, if it names the group.
    pub wanted: Option<Configuration>,
    /// What [`Action::Remember`](crate::Action::Remember) last asked to be kept.
    pub note: SavedNote,
    /// What happens if no server remembers the group.
    pub first_start: FirstStart,
    /// Where a learner puts messages that pile up behind a snapshot. Without one, the group's
    /// senders wait for the snapshot once those have filled a quarter of the budget.
    pub spill: Option<Box<dyn Spill>>,
}

/// For each server, a number that only those who have the operator's authority can work out.
///
/// A group takes no other word for a second primary from a server that it has never named, since that may have a stolen key.
pub type Warrants = std::sync::Arc<dyn Fn(&Name) -> u64 + Send + Sync>;

/// How a group that no server remembers comes to start.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FirstStart {
    /// When an operator gives an [`Order`](crate::Order).
    WhenTold,
    /// As soon as its whole roster is running, if every server of that says so. This is for development
    /// and tests, since a group that has lost every disk starts in the same way, and says that it is new.
    ByItself {
        /// Servers outside the roster, on which the group may be running. If there are any, the driver
        /// must ask them all first: see [`Node::start_question`](crate::Node::start_question).
        neighbours: Vec<Name>,
    },
}

/// A queue of records outside memory. It may fail at any time, which restarts a join.
///
/// No call may wait for a disk, since every group of the node would wait with it.
pub trait Spill: Send {
    /// Appends a record. False if the queue is full or broken.
    fn push(&mut self, record: &[u8]) -> bool;
    /// Removes the oldest record. `None` if the queue is empty or broken.
    /// If it is still being read, the node asks again shortly. A spill should read ahead, since a
    /// learner that waits for each record may never catch up with a busy group.
    fn pop(&mut self) -> Poll<Option<Bytes>>;
    /// Forgets every record.
    fn clear(&mut self);
    /// What it holds in memory, on the way to the disk or back. This counts against the budget.
    fn memory_bytes(&self) -> usize;
    /// An empty queue of its own, in which a learner that has a state holds a snapshot until it has all
    /// of it. It may keep a quarter as much in memory as this one. Without one, it holds up to
    /// [`MAX_HELD_SNAPSHOT_BYTES`] in memory, and stays out of a group whose snapshots are larger.
    ///
    /// It must not fail for being slow to read, since it may hold the group's only state.
    fn for_snapshots(&self) -> Option<Box<dyn Spill>> {
        None
    }
}
