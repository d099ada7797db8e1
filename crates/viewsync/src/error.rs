//! Why a server could not start, join or reload, carry out an order, or get a reply.

use std::io;
use std::net::SocketAddr;

use viewsync_proto::{JoinError, MAX_MEMBERS, Name, OrderError, Wait, Why};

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
    /// A reload would change this server's address and that one's. Restarted one at a time, neither could find the other.
    #[error(
        "the addresses of this server and of {0} change at once, so neither could find the other \
         during a rolling restart: change one in each edit, reload the others, and restart that server"
    )]
    AddressesChangeTogether(Name),
    /// A reload would turn TLS on, and a plain restart would part this server from its peers.
    #[error("a reload cannot add [tls]: {}", crate::tls::HOW_TO_TURN_ON)]
    TlsNeedsRestarts,
    /// A group's old and new rosters would not fit in one view.
    #[error(
        "group {0} would have more than {MAX_MEMBERS} servers on the way to its new roster: \
         take some off in one edit, and add the rest in another"
    )]
    MoveTooLarge(Name),
    /// The group cannot be removed, since it would only come back.
    #[error("this server's fleet file still puts it in group {0}: take the group out, and reload")]
    StillWanted(Name),
    /// The record of an order did not reach the disk.
    #[error("the order could not be recorded: {0}")]
    NotRecorded(String),
    /// The group has been dropped, but a restart would bring it back.
    #[error("cannot delete the files of group {0} from the data directory: {1}")]
    NoteRemains(Name, io::Error),
    /// The group is durable, and this server has nowhere to keep its log.
    #[error(
        "group {0} is durable, and this server has no data directory: give it one (`--data-dir`), \
         or set `durable = false` for the group"
    )]
    NoDataDir(Name),
    /// The group would answer nothing until its state was on the disk.
    #[error(
        "group {0} cannot be made durable, since this server's disk has no room for its log: make \
         room, and reload again"
    )]
    NoRoomForLog(Name),
    /// The directory may hold notes, so a server must not start as if it had none.
    #[error("cannot list the data directory {0}, or read a file in it: {1}")]
    UnlistedDataDir(std::path::PathBuf, io::Error),
    /// Another server is running on the directory. Nothing in it has been read or changed.
    #[error(
        "the data directory {0} is in use by another process: stop that one first, or give each \
         server its own directory"
    )]
    DataDirInUse(std::path::PathBuf),
    /// The directory belongs to this other server, whose saved states would be lost.
    #[error(
        "the data directory {0} is that of server {1}: give each server its own or, if {1} is gone \
         for good, empty it"
    )]
    ForeignDataDir(std::path::PathBuf, Name),
    /// The directory belongs to this other cluster, whose groups would pass for second histories of this one's.
    #[error(
        "the data directory {0} is from the cluster {1}: check that the fleet file and the \
         directory are the right ones. If you have only renamed that cluster, delete the file `cluster` \
         in it. Empty it only if that cluster no longer needs it"
    )]
    DataDirOfAnotherCluster(std::path::PathBuf, Name),
    /// The group is in format 6, as 0.2.0 or 0.3.0 left it. Nothing has been changed. See [`migrate`](crate::migrate).
    #[error(
        "group {group} in {dir} is in format 6, and nothing has been changed. If the fleet runs 0.3.0, start \
         that build here again, put `format = 7` at the top of the fleet file, run `viewsync reload`, and then \
         upgrade. If it runs 0.2.0, stop every server and run `viewsync migrate` at each. If it has moved on \
         without this server, migrate only this one. See docs/upgrades.md"
    )]
    NeedsMigration {
        /// One such group.
        group: Name,
        /// The data directory.
        dir: std::path::PathBuf,
    },
    /// A [migration](crate::migrate) has not finished. It has lost nothing, and can be repeated.
    #[error("cannot migrate the data directory {0}: {1}")]
    NotMigrated(std::path::PathBuf, io::Error),
    /// This build cannot read the group's files, and has left them as they are.
    #[error(
        "the files of group {group} in {dir} are from a later build ({why}), and are unchanged: start \
         that build again. A group that has taken up a format cannot go back"
    )]
    FilesOfLaterBuild {
        /// Whose files they are.
        group: Name,
        /// The data directory.
        dir: std::path::PathBuf,
        /// What shows it.
        why: String,
    },
    /// The fleet asks for an older format than this group has.
    #[error("group {0} has taken up format {1}, and cannot go back: set `format = {1}`")]
    FormatCannotFall(Name, viewsync_proto::Format),
    /// The file may be the group's only copy, and may be readable later, so a server must not start without it.
    #[error(
        "the disk failed a read or a write as the saved state of group {group} in {dir} was opened \
         ({error}). The state may well be whole, so mend the disk. To start without the state \
         instead, move {group}.saved, {group}.spent or {group}.checkpoint out of the directory"
    )]
    UnreadState {
        /// Whose state it is.
        group: Name,
        /// The data directory.
        dir: std::path::PathBuf,
        /// What went wrong. It is not damage, after which a server does start.
        error: io::Error,
    },
    /// This server does not take the plan.
    #[error(transparent)]
    Order(#[from] OrderError),
    /// The founder's own answers from the participants did not lead to the plan that it was given.
    #[error(
        "the founder reached another plan, so a server has changed since this one was made, or the \
         founder hears from one that was not asked: look again"
    )]
    PlanChanged,
    /// The group was started or forced, but did not form.
    #[error("the group has not formed{}", waiting_for(.0))]
    NotFormed(Vec<Wait>),
    /// The group is ready to start, and this server is the one to start it.
    #[error("server {0} has not started the group: call `init` at every server of its roster")]
    InitNotCalled(Name),
    /// This server was named as absent, and has answered.
    #[error("server {0} is running: do not name it as absent")]
    NotAbsent(Name),
    /// The server has been shut down.
    #[error("the server has been shut down")]
    Stopped,
}

fn waiting_for(waits: &[Wait]) -> String {
    let reason = |Wait { server, why }: &Wait| match why {
        Why::FileDiffers => format!("{server} has another fleet file"),
        Why::Diverged => format!("{server} belongs to another history of the group"),
        Why::Lagging => format!("the application at {server} is behind"),
        Why::Donating => format!("{server} has not handed over its state"),
        Why::OldNote => format!("{server} remembers an earlier roster"),
        Why::TurnedAway => format!("{server} has called a server whose fleet file lacks it"),
        Why::Remembers => format!("{server} remembers the group"),
        Why::HoldsState => format!("{server} has a more advanced state, but is off the roster"),
        Why::KnowsRival => format!("{server} knows of a rival group"),
        Why::NotJoined => format!("no application has joined the group at {server}"),
        Why::BrokenDisk => format!("{server} cannot write to its data directory"),
        Why::Stopping => format!("{server} is stopping"),
        Why::Loading => format!("{server} is loading its state"),
        Why::Crashed | Why::Silent => format!("{server} does not answer"),
    };
    let reasons: Vec<_> = waits.iter().map(reason).collect();
    if reasons.is_empty() { String::new() } else { format!(": {}", reasons.join(", ")) }
}

/// Why a request has no reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AskError {
    /// The other application has not seen the request and never will, so it is safe to ask again.
    #[error("the request could not be delivered")]
    NotDelivered,
    /// It may have acted on the request, or may yet. The connection broke or fell silent, or it gave no reply.
    #[error("the request may or may not have been carried out")]
    NoReply,
    /// The request is larger than [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES).
    #[error("the request is too large")]
    TooLarge,
}
