//! What a router is told, and what it asks its driver to do.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use viewsync_proto::{Configuration, Name};
use viewsync_replica::{Batch, GroupSettings, Instruction, Report, Run, Term};

/// A connection to the client port, as `CLIENT ID` gives it.
pub type ClientId = u64;

/// What a router starts with.
pub struct Config {
    /// This server.
    pub server: Name,
    /// No other process may have the same, or each would be given the other's replies.
    pub seed: u64,
    /// For `INFO`.
    pub process_id: u32,
    /// Reads a group's agreed `app` table.
    pub read_settings: fn(&Configuration) -> Result<GroupSettings, String>,
}

/// What the fleet file says. It may be old or wrong.
#[derive(Debug, Default)]
pub struct Layout {
    /// Every server.
    pub servers: Box<dyn FiledServers>,
    /// Every group.
    pub groups: BTreeMap<Name, FiledGroup>,
}

/// The file's servers. There may be thousands, so a router looks them up, and keeps no copy.
pub trait FiledServers: Debug + Send {
    /// Their names, sorted.
    fn names(&self) -> Vec<&Name>;

    /// The one of this name.
    fn get(&self, server: &Name) -> Option<FiledServer<'_>>;

    /// Whether they are those of a managed fleet's record, which a server leaves only when it is retired.
    fn are_recorded(&self) -> bool {
        false
    }
}

/// Names alone, for a network that has no addresses.
impl FiledServers for BTreeSet<Name> {
    fn names(&self) -> Vec<&Name> {
        self.iter().collect()
    }

    fn get(&self, server: &Name) -> Option<FiledServer<'_>> {
        self.contains(server).then(FiledServer::default)
    }
}

impl Default for Box<dyn FiledServers> {
    fn default() -> Self {
        Box::new(BTreeSet::new())
    }
}

/// A server, as the file has it.
#[derive(Debug, Clone, Copy, Default)]
pub struct FiledServer<'a> {
    /// Where other servers call it.
    pub address: &'a str,
    /// Where clients do.
    pub client: Option<&'a str>,
    /// Where Redis Cluster clients do.
    pub cluster: Option<&'a str>,
    /// Its rack.
    pub rack: Option<&'a str>,
}

impl<'a> FiledServer<'a> {
    /// The host and the port of one of its addresses. One on every interface has the host that its peers call.
    pub(crate) fn dialled(&self, address: &'a str) -> Option<(&'a str, &'a str)> {
        let (mut host, port) = address.rsplit_once(':')?;
        if matches!(host, "0.0.0.0" | "[::]") {
            host = self.address.rsplit_once(':')?.0;
        }
        Some((host.trim_matches(['[', ']']), port))
    }
}

/// A group, as the file has it.
#[derive(Debug, Clone, Default)]
pub struct FiledGroup {
    /// Its servers, sorted.
    pub roster: Vec<Name>,
    /// Its `app` table.
    pub settings: GroupSettings,
}

/// Why a question to another server has no reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum AskFailure {
    /// The other router has not seen it, and never will.
    #[n(0)]
    NotDelivered,
    /// It may have, or may yet.
    #[n(1)]
    NoReply,
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Action {
    /// This connection has output, or its [flow](crate::Router::flow) may have changed.
    Wake(ClientId),
    /// Give this to that server's [`handle_question`](crate::Router::handle_question). Call
    /// [`handle_reply`](crate::Router::handle_reply) once with the ticket, at the latest when that server falls silent.
    Ask(u64, Name, Bytes),
    /// The reply to the question that came with this ticket.
    Reply(u64, Bytes),
    /// Call `submit` on this group's replica, with this token.
    Submit(Name, u64, Batch),
    /// Call `try_locally` on this group's replica, with this token.
    TryLocally(Name, u64, Vec<Run>),
    /// Call `suspect` on this group's replica.
    Suspect(Name, Term),
    /// A group's reply to an instruction.
    Report {
        /// The group.
        of: Name,
        /// Call `handle_report` on this group's replica. With `None`, it is for whoever [gave](crate::Router::instruct) it.
        sender: Option<Name>,
        /// What it was told, and what it said.
        exchange: Box<(Instruction, Report)>,
    },
    /// This server, which the file lacks, is said to have this address.
    Introduce(Name, String),
    /// This group has agreed on another share than this server's file would have it ask for.
    Correct(Name, Arc<Configuration>),
}
