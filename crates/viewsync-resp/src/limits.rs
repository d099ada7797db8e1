//! What clients may cost the server.

use std::time::Duration;

/// What a connection may hold in commands without borrowing from the shared budget. Because it is
/// never shared, a client with small commands is served whatever the others do.
pub(crate) const OWN_BYTES: usize = 16 << 10;

/// The size of a connection's read and write buffers, and so the longest inline command.
pub(crate) const BUFFER_BYTES: usize = 16 << 10;

/// The largest command before authentication: enough for `HELLO 3 AUTH user token SETNAME name`.
pub(crate) const STRANGER_COMMAND_BYTES: usize = 4 << 10;

/// All that a connection may send before it is admitted, TLS included. It is more than a largest
/// command, so that a client which has left out its token gets an error, and not a reset.
pub(crate) const STRANGER_BYTES: usize = 512 << 10;

/// How much of that is read before every other task has had a turn. In its dearest form, which is
/// TLS records that each change the keys, it takes a fraction of a millisecond.
pub(crate) const STRANGER_BYTES_PER_TURN: usize = 1 << 10;

/// Bounds on the memory, time and number of clients.
///
/// Memory is at most `shared_bytes`, plus about 100 KiB for each connection (and TLS's buffers), plus
/// the [`Reserve`](crate::Reserve)s and the [`Unread`](crate::Unread) that its sessions give it.
/// A [`Conversation`](crate::Conversation) has its own bounds in place of the last four.
#[derive(Debug, Clone)]
pub struct Limits {
    /// Authenticated clients. One more is told so at its first command, and closed.
    pub clients: usize,
    /// Connections that have yet to be admitted, or as many as there are free places for clients if that is more,
    /// up to 8,192. One more closes the oldest from the address that has most,
    /// so that holding connections open cannot lock out those who know the token.
    pub strangers: usize,
    /// The time from connecting to having authenticated, TLS included.
    pub authenticate_within: Duration,
    /// How long the kernel waits for a reply to be acknowledged, if not its usual quarter of an hour. It counts a
    /// closed window too, so this also ends a client that writes for so long before it reads.
    pub unacknowledged: Option<Duration>,
    /// The largest command, counting 64 bytes extra for each argument. A larger one is answered
    /// with an error and skipped.
    pub command_bytes: usize,
    /// Unanswered commands of one connection. Beyond this it is not read from.
    pub pipeline_bytes: usize,
    /// Unanswered commands of all connections together. Small ones may take half of it.
    pub shared_bytes: usize,
    /// How long a client may take to finish a large command, or to take a buffer of replies.
    /// Also how long the full socket of a client on another machine may be neither read nor written.
    pub stall: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            clients: 2048,
            strangers: 256,
            authenticate_within: Duration::from_secs(10),
            unacknowledged: Some(Duration::from_secs(30)),
            command_bytes: 320 << 10,
            pipeline_bytes: 4 << 20,
            shared_bytes: 64 << 20,
            stall: Duration::from_secs(30),
        }
    }
}
