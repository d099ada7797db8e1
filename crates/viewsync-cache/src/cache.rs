//! All of one server's shards.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;
use viewsync::Server;

use crate::atlas::{Atlas, Holding};
use crate::dialback::Dialback;
use crate::directory::Directory;
use crate::layout::GroupSettings;
use crate::metrics::Metrics;
use crate::opening::OpenedFiles;
use crate::peers::Peers;
use crate::plan::Planner;
use crate::replica::{Pending, at_once};
use crate::shard::Shard;
use crate::stay;
use crate::survey::Surveyor;
use crate::unread::Unread;
use crate::wire::{Answer, Question, Route};

const SURVEY_EVERY: Duration = Duration::from_secs(1);

pub struct Cache {
    pub server: Server,
    surveyor: Arc<Surveyor>,
    opened: OpenedFiles,
    directory: watch::Sender<Arc<Directory>>,
    pub metrics: Arc<Metrics>,
    pub dialback: Arc<Dialback>,
    pub unread: Arc<Unread>,
    /// Apart, so that clients who do not read cannot have a server's connection closed.
    pub unread_by_servers: Arc<Unread>,
}

impl Cache {
    pub fn new(
        server: Server,
        atlas: Arc<Atlas>,
        opened: OpenedFiles,
        metrics: Arc<Metrics>,
    ) -> anyhow::Result<Cache> {
        for (group, note) in server.status().notes {
            if let Some(note) = note.filter(|note| note.configuration.lists(server.name())) {
                let share = GroupSettings::agreed(&note.configuration)?.share;
                let (identity, is_open) = (note.identity, opened.has(&group, note.identity));
                let holding = Holding { identity, share, has_keys: false, is_open, obstacle: None };
                atlas.record_holding(server.name(), &group, Some(holding));
            }
        }
        let dialback = Arc::new(Dialback::new(server.clone(), atlas.clone()));
        let peers = Arc::new(Peers::new(server.clone(), dialback.clone()));
        let surveyor = Arc::new(Surveyor { server: server.clone(), peers, atlas });
        let (directory, unread, unread_by_servers) = Default::default();
        Ok(Cache {
            server,
            surveyor,
            opened,
            directory,
            metrics,
            dialback,
            unread,
            unread_by_servers,
        })
    }

    /// Follows the fleet file and the other servers. Returns only if this server cannot go on.
    pub async fn run(&self) -> anyhow::Result<()> {
        let (mut fleets, mut atlas) = (self.server.watch_fleet(), self.surveyor.atlas.watch());
        let (surveyed, mut has_surveyed) = watch::channel(false);
        let mut tasks = JoinSet::new();
        tasks.spawn(keep_surveying(self.surveyor.clone(), surveyed));
        loop {
            self.update(*has_surveyed.borrow_and_update(), &mut tasks)?;
            tokio::select! {
                _ = fleets.changed() => {}
                _ = atlas.changed() => {}
                _ = has_surveyed.changed() => {}
                Some(ended) = tasks.join_next() => ended??,
            }
        }
    }

    /// A server's own file is believed only once the others have been asked. Until then it joins no
    /// group, and forwards to none, that it does not know to exist.
    fn update(
        &self,
        has_surveyed: bool,
        tasks: &mut JoinSet<anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        let atlas = &self.surveyor.atlas;
        if let Err(error) = Planner(atlas.clone()).revise(&self.server, has_surveyed)
            && !matches!(error.downcast_ref(), Some(viewsync::Error::Stopped))
        {
            tracing::error!("cannot ask the groups for the keys that they hold: {error:#}");
        }
        let (known, fleet) = (atlas.groups(self.server.name()), self.server.fleet());
        let start = |group| {
            let shard = Arc::new(Shard::new(group, self.surveyor.clone()));
            let (own, metrics, opened) = (shard.clone(), self.metrics.clone(), self.opened.clone());
            tasks.spawn(async move {
                tokio::select! {
                    () = own.watch_from_outside() => Ok(()),
                    ended = stay::run(&own, &metrics, &opened) => {
                        ended.with_context(|| format!("in group {}", own.name))
                    }
                }
            });
            shard
        };
        let next = self.directory.borrow().updated(known, has_surveyed.then_some(&fleet), start)?;
        self.directory.send_replace(Arc::new(next));
        Ok(())
    }

    /// Waits only while this server is starting, and has not yet heard where these keys are.
    pub async fn directory_for(&self, keys: &[Bytes]) -> Arc<Directory> {
        loop {
            let directory = self.directory.borrow().clone();
            if directory.can_place(keys) {
                return directory;
            }
            let _ = self.directory.subscribe().wait_for(|it| it.can_place(keys)).await;
        }
    }

    pub fn shard(&self, group: &[u8]) -> Option<Arc<Shard>> {
        self.directory.borrow().shard(str::from_utf8(group).ok()?).cloned()
    }

    /// Answers another server.
    pub fn answer(&self, group: Option<&str>, question: Question) -> Pending {
        match (group.and_then(|group| self.shard(group.as_bytes())), question) {
            (_, Question::Report { addresses }) => {
                at_once(Answer::Report(self.surveyor.report(addresses)))
            }
            (Some(shard), question) => shard.answer(question),
            (None, _) => at_once(Answer::Retry),
        }
    }

    /// The text of `INFO`.
    pub fn info(&self) -> String {
        let (mut groups, mut loading, mut used) =
            (String::new(), !self.directory.borrow().is_complete(), 0);
        let directory = self.directory.borrow().clone();
        for shard in directory.shards() {
            let held = shard.replica();
            let Some(replica) = held.as_ref() else { continue };
            let (state, view, members) = match replica.route() {
                Route::Loading => ("loading", 0, 0),
                Route::Minority => ("minority", 0, 0),
                Route::Primary(view) => {
                    let state = match replica.state.share {
                        _ if replica.state.halted || replica.rivalry.is_some() => "halted",
                        Some(_) => "serving",
                        None => "opening",
                    };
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

async fn keep_surveying(surveyor: Arc<Surveyor>, done: watch::Sender<bool>) -> anyhow::Result<()> {
    let mut fleets = surveyor.server.watch_fleet();
    loop {
        surveyor.survey().await;
        done.send_if_modified(|done| !std::mem::replace(done, true));
        let _ = timeout(SURVEY_EVERY, fleets.changed()).await;
    }
}
