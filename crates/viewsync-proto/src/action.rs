//! What a node asks of whoever drives it, and how it answers calls.

use crate::configuration::{MAX_APP_BYTES, MAX_MEMBERS};
use crate::name::Name;
use crate::note::Note;
use crate::settings::MAX_MESSAGE_BYTES;
use crate::storage::{Append, FileRequest};

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident,)*) => {$(
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub(crate) u64);
    )*};
}

ids! {
    /// Names one connection. Never reused by a node.
    ConnectionId,
    /// Names a group from `join` to `forget`. Never reused by a node.
    GroupId,
    /// Names consecutive sends that share an outcome. Tickets of a group rise.
    Ticket,
    /// Names barriers of a group that share a result.
    BarrierId,
    /// Names one request for a snapshot of a group.
    SnapshotId,
}

/// Something for the driver to do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// Connect to a server, then call `handle_connected` or `handle_closed`. The node times the
    /// attempt out itself.
    Dial {
        /// The name that the connection goes by.
        connection: ConnectionId,
        /// Whom to connect to.
        server: Name,
        /// If there is one, connect to the relay instead, and write its pass before anything else.
        via: Option<Relay>,
    },
    /// Drop a connection, or the attempt to make it.
    Close(ConnectionId),
    /// `poll_transmit` has bytes, or `look_for_loss` wants the kernel's counts. For bytes, it is not repeated until
    /// `poll_transmit` has returned false.
    Transmit(ConnectionId),
    /// `poll_event` has an event. Not repeated until it has returned `None`.
    Readable(GroupId),
    /// A send or snapshot part that found no room should be tried again.
    Room(GroupId),
    /// A majority of the view holds some sends. They will never be refused, and every member that
    /// survives into the next view delivers them in this one. Said once, and before they are stable.
    Committed {
        /// Where they were sent.
        group: GroupId,
        /// Which sends.
        ticket: Ticket,
    },
    /// What became of some sends.
    Outcome {
        /// Where they were sent.
        group: GroupId,
        /// Which sends.
        ticket: Ticket,
        /// What is known of them.
        outcome: Outcome,
        /// False only for [`Outcome::InDoubt`] that one more outcome will follow.
        last: bool,
    },
    /// A barrier is over.
    Barrier {
        /// Where it ran.
        group: GroupId,
        /// Which one.
        barrier: BarrierId,
        /// `Ok` if the view was still current when the barrier began.
        result: Result<(), Refusal>,
    },
    /// Put this note on disk in place of the group's last one, and keep trying if that fails.
    Remember {
        /// The group.
        group: GroupId,
        /// What to pass to [`Node::join`](crate::Node::join) after a restart.
        note: Note,
    },
    /// Do this to a group's saved file, and call [`Node::handle_file`](crate::Node::handle_file).
    File {
        /// The group, which need not be joined.
        group: Name,
        /// What to do.
        request: FileRequest,
    },
    /// The same for a durable group's log, in the same queue and with the same answer.
    ///
    /// What is written is a checkpoint, which stands for all that came before the latest mark. What is read
    /// is the checkpoint, and then every record after its mark. A log is never spent.
    Log {
        /// The group, which need not be joined.
        group: Name,
        /// What to do.
        request: FileRequest,
    },
    /// Add records to a group's log, sync them, and call [`Node::handle_append`](crate::Node::handle_append).
    ///
    /// Answers wait for this, so it must not queue behind a checkpoint. Make the log if there is none,
    /// and wait for room if the disk is full. After a failure, open the log afresh as a restart would.
    /// Answer a group's appends in order. It has none under way while its log is being deleted or set aside.
    Append {
        /// The group, which need not be joined.
        group: Name,
        /// What to add.
        append: Append,
    },
}

/// A server that has offered to carry a connection to another.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Relay {
    /// Which one.
    pub server: Name,
    /// What it asked to be shown.
    pub pass: Pass,
}

/// Entitles a caller to one relayed connection, to one server. It proves no identity.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pass(pub(crate) u64);

impl Pass {
    /// Its size on the wire.
    pub const BYTES: usize = 12;
    /// How it begins. A hello never does: it begins with its length, which is far smaller.
    pub const PREFIX: [u8; 4] = *b"VIA ";

    /// What the caller writes.
    pub fn to_bytes(self) -> [u8; Pass::BYTES] {
        let mut bytes = [0; Pass::BYTES];
        let (prefix, number) = bytes.split_at_mut(Pass::PREFIX.len());
        prefix.copy_from_slice(&Pass::PREFIX);
        number.copy_from_slice(&self.0.to_le_bytes());
        bytes
    }

    /// What the relay has read, if that is a pass.
    pub fn from_bytes(bytes: [u8; Pass::BYTES]) -> Option<Pass> {
        Some(Pass(u64::from_le_bytes(bytes.strip_prefix(&Pass::PREFIX)?.try_into().ok()?)))
    }
}

/// How a connection ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Closed {
    /// The host answered a dial by saying that nothing listens there. On a direct path, this is
    /// taken as a crash.
    Refused,
    /// Anything else.
    Broken,
}

/// What became of a send.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// Every member that survives into the next view has delivered it.
    Stable,
    /// Nobody has delivered it or ever will, so it is safe to try again.
    Refused(Refusal),
    /// The sender lost its majority, or was excluded, before it could know that the send is
    /// stable. If the send has been reported committed, that still stands.
    InDoubt,
}

/// Why a send or a barrier was refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// This member cannot reach a majority of its view.
    #[error("this server cannot reach a majority of the group")]
    Minority,
    /// This server is joining, has been excluded, or is leaving.
    #[error("this server is not a member of the group at the moment")]
    NotMember,
    /// The view that it was tied to is over.
    #[error("the view has ended")]
    ViewEnded,
    /// The group is durable, and a member that it cannot do without has a full disk.
    #[error("a member's disk is full")]
    DiskFull,
}

/// Why a send is not known to be committed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Uncommitted {
    /// Nobody has delivered it or ever will, so it is safe to try again.
    #[error(transparent)]
    Refused(Refusal),
    /// The sender lost its majority, or was excluded, before it could know.
    #[error("the send may or may not have reached a majority of the group")]
    InDoubt,
}

/// Why a send was not taken in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// It could never have been delivered.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// It is larger than [`MAX_MESSAGE_BYTES`].
    #[error(
        "a message of {bytes} bytes is too large: split it into parts of at most {MAX_MESSAGE_BYTES}"
    )]
    TooLarge {
        /// Its size.
        bytes: usize,
    },
    /// Too many earlier sends are still waiting.
    #[error("the group's send queue is full: wait for room")]
    Full,
}

/// Why a part of a snapshot was not taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// The learner has not yet applied enough of the earlier parts.
    #[error("the learner is behind: wait for room")]
    Full,
    /// Nobody wants this snapshot any more.
    #[error("the snapshot is no longer wanted")]
    Cancelled,
    /// The part is larger than [`MAX_MESSAGE_BYTES`].
    #[error("a snapshot part is too large: write at most {MAX_MESSAGE_BYTES} bytes at a time")]
    TooLarge,
}

/// Why a group could not be joined, or another configuration wanted for it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum JoinError {
    /// This server takes part in it already.
    #[error("group {0} has been joined already: leave it first")]
    AlreadyJoined(Name),
    /// Neither the wanted roster nor the one in its note lists this server.
    #[error("server {server} is not on the roster of group {group}: add it there")]
    NotOnRoster {
        /// This server.
        server: Name,
        /// The group.
        group: Name,
    },
    /// No group could run under the wanted configuration.
    #[error(
        "group {0} needs 1 to {MAX_MEMBERS} servers, and at most {MAX_APP_BYTES} bytes of settings for its application"
    )]
    BadConfiguration(Name),
    /// Two names have the same 64-bit digest, which stands for the group on the wire.
    #[error("the names of groups {0} and {1} cannot be told apart on the wire: rename one")]
    NamesCollide(Name, Name),
}

/// Why a server does not take a [`Plan`](crate::Plan).
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    /// This server takes no part in the group.
    #[error("this server takes no part in the group")]
    NotJoined,
    /// The group is running.
    #[error("the group has a primary already")]
    HasPrimary,
    /// The plan's founder is another server, or an earlier process of this one.
    #[error("the plan was made for another server, or before this one restarted")]
    NotFounder,
}
