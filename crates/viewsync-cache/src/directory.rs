//! Which queue a client's key goes to. A mistake here is harmless, since an owner checks each key
//! against its own group's share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use viewsync::{Fleet, Name};
use viewsync_resp::Account;

use crate::era::Opened;
use crate::layout::{GroupSettings, Share};
use crate::op::{Reply, error};
use crate::pipeline::Traffic;
use crate::queue::{self, Job};
use crate::refill::Refill;
use crate::shard::Shard;
use crate::wire::Request;

/// One for each kind of [`Traffic`]. What clients may have in flight bounds them.
type Queues = [mpsc::UnboundedSender<Job>; 2];

#[derive(Clone, Default)]
pub struct Directory {
    /// Every group that this process has heard of.
    groups: BTreeMap<Name, (Arc<Shard>, Queues)>,
    /// A key goes to the first whose share has it.
    places: Vec<Place>,
    /// The shares that the file gives. Any group may have been removed since it was seen, so these
    /// say whom else to ask.
    filed: Vec<(Share, Arc<Shard>)>,
}

#[derive(Clone)]
pub struct Place {
    share: Share,
    pub shard: Arc<Shard>,
    queues: Queues,
    /// The group has been seen with this share, and the fleet file agrees.
    pub is_certain: bool,
}

impl Directory {
    /// `start` makes the shard, if the group is new to this process.
    pub fn add(&mut self, group: &Name, start: impl FnOnce() -> Arc<Shard>) -> &Shard {
        &self.groups.entry(group.clone()).or_insert_with(|| with_queues(start())).0
    }

    /// What a group was seen to hold counts for more than the file, which may be wrong. A group that
    /// the file leaves out may have been removed, so it yields to one that is in the file and running.
    pub fn sort_keys(&mut self, fleet: &Fleet) -> anyhow::Result<()> {
        let (mut seen, mut guessed) = (Vec::new(), Vec::new());
        self.filed.clear();
        for (group, (shard, _)) in &self.groups {
            let wanted = fleet.group(group).map(GroupSettings::wanted).transpose()?;
            self.filed.extend(wanted.map(|wanted| (wanted.share, shard.clone())));
        }
        for (group, (shard, queues)) in &self.groups {
            let (shard, queues) = (shard.clone(), queues.clone());
            if let Some(share) = shard.share() {
                let is_certain = self.is_as_filed(group, &share);
                seen.push(Place { share, shard, queues, is_certain });
            } else if let Some(share) = self.filed_share(group).cloned() {
                guessed.push(Place { share, shard, queues, is_certain: false });
            }
        }
        seen.sort_by_key(|place| !place.is_certain);
        self.places = [seen, guessed].concat();
        Ok(())
    }

    fn filed_share(&self, group: &Name) -> Option<&Share> {
        self.filed.iter().find(|(_, shard)| shard.name == *group).map(|(share, _)| share)
    }

    /// Whether the file has this group with this prefix, and gives none of these keys to another.
    fn is_as_filed(&self, group: &Name, share: &Share) -> bool {
        let mut others = self.filed.iter().filter(|(_, shard)| shard.name != *group);
        self.filed_share(group).is_some_and(|filed| {
            filed == share
                || filed.prefix == share.prefix && !others.any(|(it, _)| it.overlaps(share))
        })
    }

    pub fn place(&self, key: &[u8]) -> Option<&Place> {
        self.places.iter().find(|place| place.share.contains(key))
    }

    /// The group that the file gives this key to.
    pub fn filed_under(&self, key: &[u8]) -> Option<Arc<Shard>> {
        self.filed.iter().find(|(share, _)| share.contains(key)).map(|(_, shard)| shard.clone())
    }

    /// This group has just been found running. Shares do not overlap, so another that was once seen with
    /// some of its keys has been removed since. One answer does not overrule the file, though.
    pub fn supersede(&self, found: &Name) {
        let Some(share) = self.shard(found).and_then(|shard| shard.share()) else { return };
        for other in self.shards().filter(|it| it.name != *found && it.is_outside()) {
            let is_stale =
                |old: Share| old.overlaps(&share) && !self.is_as_filed(&other.name, &old);
            if other.share().is_some_and(is_stale) {
                other.forget();
            }
        }
    }

    pub fn shard(&self, group: &str) -> Option<&Arc<Shard>> {
        self.groups.get(group).map(|(shard, _)| shard)
    }

    pub fn shards(&self) -> impl Iterator<Item = &Arc<Shard>> {
        self.groups.values().map(|(shard, _)| shard)
    }

    pub fn submit(
        &self,
        mut request: Request,
        traffic: Traffic,
        account: Arc<Account>,
        waited: Duration,
        opened: &Opened,
        refill: &Refill,
    ) -> oneshot::Receiver<Reply> {
        let (client, reply) = oneshot::channel();
        match self.place(&request.key) {
            Some(place) => {
                request.meant_for = refill.meant_for(&place.shard.name);
                let job = Job::new(request, account, client, opened.for_group(&place.shard.name))
                    .having_waited(waited)
                    .taking_turns(traffic == Traffic::Reads);
                drop(place.queues[traffic as usize].send(job));
            }
            None => drop(client.send(self.homeless(&request.key))),
        }
        reply
    }

    fn homeless(&self, key: &[u8]) -> Reply {
        if self.places.iter().any(|place| key.starts_with(place.share.prefix.as_bytes())) {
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
