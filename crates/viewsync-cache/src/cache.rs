//! All of one server's shards.

use std::fmt::Write;
use std::sync::Arc;

use anyhow::Context;
use futures_util::future::try_join_all;
use tokio::sync::{mpsc, oneshot};
use viewsync::Server;

use crate::dialback::Dialback;
use crate::layout::Layout;
use crate::metrics::Metrics;
use crate::op::{Reply, error};
use crate::peers::Peers;
use crate::pipeline::Traffic;
use crate::queue::{self, Job};
use crate::shard::Shard;
use crate::unread::{Account, Unread};
use crate::wire::{Request, Route};

pub struct Cache {
    pub server: Server,
    pub layout: Layout,
    /// In the order of the layout's groups.
    shards: Vec<Arc<Shard>>,
    /// For each shard, and each kind of [`Traffic`]. What clients may have in flight bounds them.
    queues: Vec<[mpsc::UnboundedSender<Job>; 2]>,
    pub metrics: Arc<Metrics>,
    pub dialback: Arc<Dialback>,
    pub unread: Arc<Unread>,
    /// Apart, so that clients who do not read cannot have a server's connection closed.
    pub unread_by_servers: Arc<Unread>,
}

impl Cache {
    pub fn new(server: Server, metrics: Arc<Metrics>) -> anyhow::Result<Cache> {
        let layout = Layout::of(&server.fleet())?;
        let dialback = Arc::new(Dialback::new(server.clone()));
        let peers = Arc::new(Peers::new(server.clone(), dialback.clone(), layout.fingerprint));
        let shards: Vec<_> = (layout.groups.iter())
            .map(|(name, _)| {
                Arc::new(Shard::new(name.clone(), server.clone(), peers.clone(), metrics.clone()))
            })
            .collect();
        let start_queue = |shard: &Arc<Shard>| {
            let (shard, (jobs, inbox)) = (shard.clone(), mpsc::unbounded_channel());
            tokio::spawn(async move { queue::run(&shard, inbox).await });
            jobs
        };
        let queues = shards.iter().map(|shard| [shard; 2].map(start_queue)).collect();
        let (unread, unread_by_servers) = Default::default();
        Ok(Cache { server, layout, shards, queues, metrics, dialback, unread, unread_by_servers })
    }

    /// Returns only if this server cannot go on.
    pub async fn run(&self) -> anyhow::Result<()> {
        let shards =
            self.shards.iter().zip(&self.layout.groups).map(|(shard, (name, settings))| {
                let (shard, settings, layout) =
                    (shard.clone(), settings.clone(), self.layout.fingerprint);
                let task = tokio::spawn(async move { shard.run(settings, layout).await });
                async move { task.await?.with_context(|| format!("in group {name}")) }
            });
        try_join_all(shards).await.map(drop)
    }

    pub fn shard(&self, group: &[u8]) -> Option<&Arc<Shard>> {
        self.shards.iter().find(|shard| shard.name.as_bytes() == group)
    }

    pub fn submit(
        &self,
        request: Request,
        traffic: Traffic,
        account: Arc<Account>,
    ) -> oneshot::Receiver<Reply> {
        let (client, reply) = oneshot::channel();
        match self.layout.group_of(&request.key) {
            Some(group) => {
                drop(self.queues[group][traffic as usize].send(Job::new(request, account, client)))
            }
            None => drop(client.send(error("ERR no group has a prefix that this key starts with"))),
        }
        reply
    }

    /// The text of `INFO`.
    pub fn info(&self) -> String {
        let (mut groups, mut loading, mut used) = (String::new(), false, 0);
        for shard in &self.shards {
            let held = shard.replica();
            let Some(replica) = held.as_ref() else { continue };
            let (state, view, members) = match replica.route() {
                Route::Loading => ("loading", 0, 0),
                Route::Minority => ("minority", 0, 0),
                Route::Primary(view) => {
                    let state = if replica.state.halted { "halted" } else { "serving" };
                    (state, view.id.number, view.members.len())
                }
            };
            let (keys, bytes) = (replica.state.store.keys(), replica.state.store.bytes());
            loading |= state == "loading";
            used += bytes;
            let _ = write!(
                groups,
                "group_{}:state={state},view={view},members={members},keys={keys},bytes={bytes}\r\n",
                shard.name
            );
        }
        format!(
            "# Server\r\nredis_version:7.0.0\r\nredis_mode:standalone\r\nviewsync_version:{}\r\n\
             server_name:{}\r\nprocess_id:{}\r\n\r\n# Persistence\r\nloading:{}\r\n\r\n\
             # Memory\r\nused_memory:{used}\r\n\r\n# Replication\r\nrole:master\r\n\r\n\
             # Cluster\r\ncluster_enabled:0\r\n\r\n# Groups\r\n{groups}",
            env!("CARGO_PKG_VERSION"),
            self.server.name(),
            std::process::id(),
            u8::from(loading),
        )
    }
}
