//! Finding a group that is not where this server's fleet file says, or that the file does not have.
//!
//! A server asks only when it has a reason to, such as a request that it cannot place. It asks those
//! that should have the group, whoever they refer it to, and a fixed few others. So what a lookup costs
//! does not grow with the fleet. A wrong answer can delay a request but cannot misplace a key, since
//! an owner checks each key against its own group's share.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use viewsync::Name;
use viewsync::owners::Assignment;

use crate::peers::Peers;
use crate::shard::POLL_EVERY;
use crate::wire::{Answer, Question};

/// The least time between two lookups for one reason.
pub const REST: Duration = Duration::from_secs(1);
/// How many other servers are asked, in case their files are newer: the next in the order of names.
const NEIGHBOURS: usize = 8;

/// When a key was last looked up. Locked during the lookup.
pub type LastMiss = tokio::sync::Mutex<Option<Instant>>;

/// What one server knows of where a group is.
#[derive(Serialize, Deserialize)]
pub struct Lead {
    pub group: Name,
    /// Only a member gives this, so that an old view is not passed from server to server.
    pub assignment: Option<Arc<Assignment>>,
    /// Those that it would ask itself, with their addresses.
    pub servers: Vec<(Name, String)>,
}

/// Finds the view of this group or, if none is given, of the one that holds this key. Servers are
/// asked one after another, without waiting for a slow one.
pub async fn locate(
    peers: &Peers,
    group: Option<&Name>,
    key: &Bytes,
    likely: Vec<Name>,
) -> Option<(Name, Arc<Assignment>)> {
    let (fleet, me) = (peers.server.fleet(), peers.server.name());
    let (before, after) =
        fleet.servers().split_at(fleet.servers().partition_point(|it| it.name <= *me));
    let neighbours = after.iter().chain(before).take(NEIGHBOURS).map(|spec| spec.name.clone());
    let mut to_ask: VecDeque<Name> = likely.into_iter().chain(neighbours).collect();
    let (mut asked, mut asking) = (BTreeSet::from([me.clone()]), FuturesUnordered::new());
    loop {
        to_ask.retain(|server| !asked.contains(server));
        if let Some(server) = to_ask.pop_front() {
            asked.insert(server.clone());
            asking.push(
                async move { peers.ask(&server, group, &Question::Locate(key.clone())).await },
            );
        }
        let Ok(answer) = timeout(peers.paced(POLL_EVERY), asking.next()).await else { continue };
        let Answer::Lead(Lead { group, assignment, servers }) = answer? else { continue };
        for (server, address) in servers {
            to_ask.push_front(server.clone());
            peers.server.introduce(server, address);
        }
        if let Some(assignment) = assignment {
            return Some((group, assignment));
        }
    }
}
