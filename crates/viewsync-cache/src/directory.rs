//! Which queue a client's key goes to. A mistake here is harmless, since an owner checks each key
//! against its own group's share.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use viewsync::{Fleet, Name};

use crate::atlas::Sighting;
use crate::layout::{GroupSettings, Share};
use crate::op::{Reply, error};
use crate::pipeline::Traffic;
use crate::queue::{self, Job};
use crate::shard::Shard;
use crate::unread::Account;
use crate::wire::Request;

/// One for each kind of [`Traffic`]. What clients may have in flight bounds them.
type Queues = [mpsc::UnboundedSender<Job>; 2];

#[derive(Default)]
pub struct Directory {
    /// Every group that this process has heard of.
    groups: BTreeMap<Name, (Arc<Shard>, Queues)>,
    /// Those of open groups first.
    shares: Vec<(Share, Queues)>,
    /// Whether the fleet file has been taken into account.
    is_complete: bool,
}

impl Directory {
    /// `start` makes the shard of a group that is new to this process.
    pub fn updated(
        &self,
        known: BTreeMap<Name, Sighting>,
        fleet: Option<&Fleet>,
        mut start: impl FnMut(Name) -> Arc<Shard>,
    ) -> anyhow::Result<Directory> {
        let (open, closed): (Vec<_>, _) = known.into_iter().partition(|it| it.1.holding.is_open);
        let (mut groups, mut shares) = (self.groups.clone(), Vec::new());
        let mut queues_of = |group: &Name| {
            let entry = groups.entry(group.clone());
            entry.or_insert_with(|| with_queues(start(group.clone()))).1.clone()
        };
        shares.extend(open.into_iter().map(|(group, it)| (it.holding.share, queues_of(&group))));
        for spec in fleet.iter().flat_map(|fleet| fleet.groups()) {
            shares.push((GroupSettings::wanted(spec)?.share, queues_of(&spec.name)));
        }
        for (group, sighting) in closed {
            let queues = queues_of(&group);
            shares.extend(fleet.map(|_| (sighting.holding.share, queues)));
        }
        Ok(Directory { groups, shares, is_complete: fleet.is_some() })
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Whether waiting would tell no more about these keys.
    pub fn can_place(&self, keys: &[Bytes]) -> bool {
        self.is_complete || keys.iter().all(|key| self.queues_for(key).is_some())
    }

    pub fn shard(&self, group: &str) -> Option<&Arc<Shard>> {
        self.groups.get(group).map(|(shard, _)| shard)
    }

    pub fn shards(&self) -> impl Iterator<Item = &Arc<Shard>> {
        self.groups.values().map(|(shard, _)| shard)
    }

    pub fn submit(
        &self,
        request: Request,
        traffic: Traffic,
        account: Arc<Account>,
    ) -> oneshot::Receiver<Reply> {
        let (client, reply) = oneshot::channel();
        match self.queues_for(&request.key) {
            Some(queues) => drop(queues[traffic as usize].send(Job::new(request, account, client))),
            None => drop(client.send(self.homeless(&request.key))),
        }
        reply
    }

    fn queues_for(&self, key: &[u8]) -> Option<&Queues> {
        self.shares.iter().find(|(share, _)| share.contains(key)).map(|(_, queues)| queues)
    }

    fn homeless(&self, key: &[u8]) -> Reply {
        if self.shares.iter().any(|(share, _)| key.starts_with(share.prefix.as_bytes())) {
            error("CLUSTERDOWN this key's group is not in the fleet file, and cannot be found")
        } else {
            error("ERR no group has a prefix that this key starts with")
        }
    }
}

fn with_queues(shard: Arc<Shard>) -> (Arc<Shard>, Queues) {
    let queues = [&shard; 2].map(|shard| {
        let (shard, (jobs, inbox)) = (shard.clone(), mpsc::unbounded_channel());
        tokio::spawn(async move { queue::run(&shard, inbox).await });
        jobs
    });
    (shard, queues)
}
