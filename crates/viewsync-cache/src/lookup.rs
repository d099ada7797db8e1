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
use tokio::time::{Instant, sleep_until, timeout};
use viewsync::owners::Assignment;
use viewsync::{MAX_MEMBERS, Name};

use crate::peers::Peers;
use crate::shard::POLL_EVERY;
use crate::wire::{Answer, Question};

/// The least time between two lookups for one reason.
pub const REST: Duration = Duration::from_secs(1);
/// How many other servers are asked, in case their files are newer: the next in the order of names.
const NEIGHBOURS: usize = 8;
/// A correct server refers to a roster from its file and an agreed one. To work through thousands of
/// made-up names would keep the groups' thread busy for seconds.
const MOST_REFERRALS: usize = 2 * MAX_MEMBERS;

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
    let mut next_stranger_at = Instant::now();
    loop {
        to_ask.retain(|server| !asked.contains(server));
        if let Some(server) = to_ask.pop_front() {
            // Made-up servers fail at once, and each that has lately been called slows every turn of the links.
            if fleet.server(&server).is_none() {
                sleep_until(next_stranger_at).await;
                next_stranger_at = Instant::now() + POLL_EVERY;
            }
            asked.insert(server.clone());
            asking.push(
                async move { peers.ask(&server, group, &Question::Locate(key.clone())).await },
            );
        }
        let Ok(answer) = timeout(peers.paced(POLL_EVERY), asking.next()).await else { continue };
        let Answer::Lead(Lead { group, assignment, servers }) = answer? else { continue };
        for (server, address) in servers.into_iter().take(MOST_REFERRALS) {
            to_ask.push_front(server.clone());
            peers.server.introduce(server, address);
        }
        if let Some(assignment) = assignment {
            return Some((group, assignment));
        }
    }
}

#[cfg(test)]
mod tests {
    use viewsync::{Fleet, Server};

    use super::*;
    use crate::peers::serve;
    use crate::replica::at_once;

    #[tokio::test]
    async fn a_lookup_follows_no_more_referrals_than_a_correct_server_could_give() {
        let port = viewsync_ops::free_ports(2).unwrap();
        let at = |offset: u16| format!("127.0.0.1:{}", port + offset);
        let fleet = Fleet::builder("c").server("a", at(0)).server("x", at(1)).group("g", ["x"]);
        let fleet = Arc::new(fleet.build().unwrap());
        let (a, _inbox) = Peers::open(Server::start(fleet.clone(), "a").await.unwrap());
        let (_x, inbox) = Peers::open(Server::start(fleet, "x").await.unwrap());
        let made_up = |number: usize| format!("n{number}").parse::<Name>().unwrap();
        tokio::spawn(serve(inbox, move |_, _| {
            let servers = (0..1000).map(|it| (made_up(it), "127.0.0.1:1".into())).collect();
            at_once(Answer::Lead(Lead { group: made_up(0), assignment: None, servers }))
        }));

        let (key, knows) = (Bytes::new(), |number| a.server.address_of(&made_up(number)).is_some());
        let mut has_asked_all = false;
        while !knows(0) {
            has_asked_all = timeout(2 * REST, locate(&a, None, &key, Vec::new())).await.is_ok();
        }
        assert!(knows(MOST_REFERRALS - 1) && !knows(MOST_REFERRALS));
        assert!(!has_asked_all, "it called them all at once");
    }
}
