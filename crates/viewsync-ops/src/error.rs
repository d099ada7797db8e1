//! Why something could not be started or reloaded.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

/// Why a server, its operator port or a local cluster could not be started or reloaded.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The fleet file, or a token that it names, cannot be used.
    #[error(transparent)]
    Config(#[from] viewsync::ConfigError),
    /// The operator token cannot go in an HTTP header.
    #[error("no command could present the operator token: make it one line of ASCII")]
    UnusableToken,
    /// The certificates cannot be used.
    #[error(transparent)]
    Tls(#[from] viewsync::tls::TlsError),
    /// The server would not start with the fleet, or would not change to it.
    #[error(transparent)]
    Server(#[from] viewsync::Error),
    /// The [`Application`](crate::Application) refuses the fleet.
    #[error("{0}")]
    Vetoed(String),
    /// The operator port would be open to anybody who can reach it.
    #[error(
        "the operator port {0} is not on the loopback address, so the fleet file needs [tls] and \
         [auth] operator_token_file (`viewsync certs` makes the files), or `insecure = true`"
    )]
    Exposed(SocketAddr),
    /// The client port would be open to anybody who can reach it, or listen on its path.
    #[error(
        "the client port {0} is not on the loopback address, so the fleet file needs [tls] and [auth] \
         client_token_file, or `insecure = true`"
    )]
    ClientPortExposed(SocketAddr),
    /// A reload would move the operator port.
    #[error("this server's `http` address cannot change while it runs: restart it")]
    PortMoved,
    /// A reload was asked of a server whose fleet did not come from a file.
    #[error("this server has no fleet file to reload")]
    NoFleetFile,
    /// A file has neither been read nor failed.
    #[error("cannot read {what} in {limit:?}: look for a hung mount, or a pipe with no writer")]
    ReadHangs {
        /// Which files.
        what: &'static str,
        /// How long they were given.
        limit: Duration,
    },
    /// A managed fleet's record cannot be used, or its directory has not made a change.
    #[error("{0}")]
    Directory(String),
    /// Nothing is left of a local cluster.
    #[error("every server has ended")]
    AllServersEnded,
    /// The operating system refused.
    #[error("cannot {action}: {cause}")]
    Io {
        /// What was being tried.
        action: String,
        /// What the system said.
        cause: io::Error,
    },
}

impl Error {
    pub(crate) fn io(action: impl Into<String>) -> impl FnOnce(io::Error) -> Error {
        |cause| Error::Io { action: action.into(), cause }
    }
}
