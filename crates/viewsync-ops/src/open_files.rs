//! The process's limit on open files, and how many clients it leaves room for.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use viewsync::Server;

/// Callers that have yet to authenticate at the peer and client ports (256 each), the operator port
/// (128 in and 128 out), both ends of the 256 connections that a server may relay, and files.
const FIXED_NEEDS: u64 = 256 + 256 + 256 + 512 + 32;
/// A link, its UDP socket, and the dial that may replace it.
const NEEDS_PER_SERVER: u64 = 3;
/// A segment, a checkpoint and its draft, a load, a note, two spills, and a sync of the directory.
const NEEDS_PER_GROUP: u64 = 8;

/// The usual soft limit of 1,024 is there for programs that use `select`, and any process may raise it.
pub(crate) fn raise_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}

/// Linux allows no more than a billion.
fn limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(1 << 30)
}

fn reserved(server: &Server) -> u64 {
    // The controller has a connection from each server, for its reports.
    let reports = u64::from(server.all_groups().len() > server.groups().len());
    FIXED_NEEDS
        + (NEEDS_PER_SERVER + reports) * server.fleet().servers().len() as u64
        + NEEDS_PER_GROUP * server.groups().len() as u64
}

/// As many clients as the limit has room for, less a sixteenth for the servers and groups that reloads may add.
pub fn most_clients(server: &Server) -> usize {
    (limit().saturating_sub(reserved(server)) / 16 * 15) as usize
}

/// How many of the `wanted` clients can connect without taking descriptors that peers, operators and files
/// need. Logs a warning if that is not all of them.
pub fn room_for_clients(server: &Server, wanted: usize) -> usize {
    let (limit, reserved) = (limit(), reserved(server));
    let needed = reserved.saturating_add(wanted as u64);
    if limit >= needed {
        return wanted;
    }
    // Most of the reserve is for floods, so under a tiny limit a few clients are better than none.
    let clients = limit.saturating_sub(reserved).max(limit / 8).min(wanted as u64);
    tracing::warn!(
        "the limit on open files is too low: {limit} leaves room for {clients} clients, not \
         {wanted}. Raise the hard limit to {needed} (`ulimit -Hn`, or LimitNOFILE under systemd)"
    );
    clients as usize
}
