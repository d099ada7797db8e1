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
    /// A change to a managed fleet has not been seen to finish. It may have taken effect, or may yet.
    #[error("{0}")]
    InDoubt(String),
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
    /// The same failure, of a command that may have had an effect by then.
    pub(crate) fn in_doubt_if(self, may_have_acted: bool) -> Error {
        if may_have_acted { Error::InDoubt(self.to_string()) } else { self }
    }

    pub(crate) fn io(action: impl Into<String>) -> impl FnOnce(io::Error) -> Error {
        |cause| Error::Io { action: action.into(), cause }
    }
}
