//! One cache server's clients and forwarding, as a state machine with no I/O and no clock. [`Router`] gives the
//! order of calls.
//!
//! Each part uses only those below it:
//!
//! ```text
//! router.rs   the interface, and what follows from each input
//! lane.rs     gathers clients' requests for one group into batches, and sees each through to its owner
//! courier.rs  takes the instructions of moves to groups' owners
//! announcer.rs tells Sentinel's subscribers of owners
//! client/     connections: their commands, their replies in order, and the memory that they share
//! feed/       subscriptions and tracking, and the changes that owners send for them
//! topology.rs the fleet as a cluster client is shown it
//! net/        which group holds a key, who owns it, and the way to that server
//! ```

mod announcer;
mod client;
mod courier;
mod feed;
mod hot_tags;
mod interface;
mod lane;
mod limits;
mod net;
mod router;
mod slow_log;
mod stats;
mod timing;
mod topology;
#[doc(hidden)]
pub mod wire;
#[cfg(test)]
mod wire_tests;
mod work;

pub use feed::Audience;
pub use interface::{
    Action, AskFailure, ClientId, Config, FiledGroup, FiledServer, FiledServers, Layout,
};
pub use limits::MAX_PEER_MESSAGE_BYTES;
pub use router::Router;
pub use stats::{CommandStats, Stats};
pub use viewsync_proto::Time;
