//! Why a server could not start, join, reload or force.

use std::io;
use std::net::SocketAddr;

use viewsync_proto::{ForceError, JoinError, Name, Wait};

use crate::tls::TlsError;

/// Why a call on a [`Server`](crate::Server) failed. Each prints as what to change.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The fleet has no server of this name.
    #[error("the fleet has no server {0:?}: add it under [servers], or correct the name")]
    UnknownServer(String),
    /// The fleet has no group of this name.
    #[error("the fleet has no group {0:?}: add it under [groups], or correct the name")]
    UnknownGroup(String),
    /// The port for peers could not be opened.
    #[error("cannot listen on {address} ({error}): free it, or set this server's `listen`")]
    Listen {
        /// What was to be bound.
        address: String,
        /// What the operating system said.
        error: io::Error,
    },
    /// The port for peers would be open to the network without TLS.
    #[error(
        "{0} is not a loopback address, and peers would not be authenticated: add a [tls] table \
         and run `viewsync certs`, or say `insecure = true`"
    )]
    Unprotected(SocketAddr),
    /// This server's certificate cannot be used.
    #[error(transparent)]
    Tls(#[from] TlsError),
    /// The group cannot be joined.
    #[error(transparent)]
    Join(#[from] JoinError),
    /// A reload would change this key, which is fixed while a server runs.
    #[error("{0} cannot change while a server runs: restart the server, or put it back")]
    NeedsRestart(String),
    /// A reload would turn TLS on, and a plain restart would part this server from its peers.
    #[error("a reload cannot add [tls]: {}", crate::tls::HOW_TO_TURN_ON)]
    TlsNeedsRestarts,
    /// The group cannot be forced to form anew.
    #[error(transparent)]
    Force(#[from] ForceError),
    /// The group was forced, but did not form.
    #[error("the group has not formed anew{}", waiting_for(.0))]
    NotFormed(Vec<Wait>),
    /// The server has been shut down.
    #[error("the server has been shut down")]
    Stopped,
}

fn waiting_for(waits: &[Wait]) -> String {
    let servers: Vec<&str> = waits.iter().map(|wait| Name::as_ref(&wait.server)).collect();
    if servers.is_empty() {
        return String::new();
    }
    format!(": it waits for {}, which must answer or be named as gone", servers.join(", "))
}
