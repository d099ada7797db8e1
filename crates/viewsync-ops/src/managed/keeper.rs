//! One server's copy of the record, how far it has followed that, and its answers to `POST /directory`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use viewsync::directory::{
    Answer, Description, Generation, Key, Life, LocalCopy, Offer, Record, Rejection, Unsynced,
    Version, decode, encode,
};
use viewsync::{Format, Name, Order, Plan, Server};

use super::member::{self, Member};
use crate::census::Census;
use crate::client::Client;
use crate::client::directory::{Envelope, Request};
use crate::record_files::describe;
use crate::reload::Reloader;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const DIRECTORY_STARTS_IN: Duration = Duration::from_secs(15);
/// Parking takes three entries, and each is published by a round of reports.
const LONGEST_PARKING: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(super) enum Stopping {
    #[default]
    No,
    Waiting,
    Allowed,
}

/// Tells one order for a group from every other.
pub(super) type OrderId = (Generation, u64, u64);

pub(super) fn id_of(record: &Record, life: &Life) -> OrderId {
    (record.version().generation, life.mark, life.ordered_at)
}

/// What this server has to report, besides its copy and its groups.
#[derive(Debug, Clone, Default)]
pub(super) struct Progress {
    pub followed: Option<Version>,
    /// The items of that version which it has not put into effect.
    pub waiting: BTreeMap<Key, String>,
    /// For each order that it has taken up, why that is not carried out yet.
    pub orders: BTreeMap<Name, (OrderId, Result<(), Option<String>>)>,
    pub stopping: Stopping,
}

/// How this server's last call to the directory went.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(super) enum Hearing {
    #[default]
    Unheard,
    /// Its token has been refused since then, and no controller has heard it.
    Refused(Instant),
    Heard,
}

pub(crate) enum Reply {
    Bytes(Vec<u8>),
    /// The connection is to carry this server's reports.
    Reports(member::Reports),
}

#[derive(Debug)]
pub(crate) struct Keeper {
    pub(super) server: Server,
    /// The runtime that the server runs on.
    pub(super) home: Handle,
    /// The operator thread's.
    pub(super) runtime: OnceLock<Handle>,
    pub(super) reloader: Arc<Reloader>,
    pub(super) process: u64,
    /// `None` without a data directory.
    pub(super) copy: watch::Sender<Option<LocalCopy>>,
    /// Held from a look at the copy until its successor has been synced.
    syncing: Arc<tokio::sync::Mutex<()>>,
    /// The latest version of its copy's history that the controller has called published.
    pub(super) published: watch::Sender<Option<Version>>,
    pub(super) progress: watch::Sender<Progress>,
    pub(super) member: watch::Sender<Option<Arc<Member>>>,
    /// No controller has taken this server's reports.
    pub(super) unheard: Notify,
    pub(super) hearing: watch::Sender<Hearing>,
    /// Its groups, by the first record that this process had. An erased server's file may have had it guess others.
    pub first_groups: OnceLock<BTreeSet<Name>>,
    pub is_retired: watch::Sender<bool>,
}

impl Keeper {
    pub fn new(
        server: Server,
        home: Handle,
        reloader: Arc<Reloader>,
        copy: Option<LocalCopy>,
    ) -> Arc<Keeper> {
        let (syncing, published, progress, member, unheard, is_retired) = Default::default();
        // A server that has stopped reports nothing.
        let (process, copy) = (server.process().unwrap_or_default(), watch::Sender::new(copy));
        Arc::new(Keeper {
            server,
            home,
            runtime: OnceLock::new(),
            reloader,
            process,
            copy,
            syncing,
            published,
            progress,
            member,
            unheard,
            hearing: Default::default(),
            first_groups: OnceLock::new(),
            is_retired,
        })
    }

    pub(super) fn copy(&self) -> Result<LocalCopy, String> {
        self.copy.borrow().clone().ok_or_else(|| "it has no data directory".into())
    }

    pub(super) fn record(&self) -> Option<Arc<Record>> {
        self.copy.borrow().as_ref()?.record().cloned()
    }

    pub(super) fn client(&self) -> Client {
        Client::of_server(&self.server, &self.reloader, REQUEST_TIMEOUT)
    }

    pub(super) fn note_call(&self, is_refused: bool, is_heard: bool) {
        self.hearing.send_modify(|it| match *it {
            _ if is_heard => *it = Hearing::Heard,
            Hearing::Refused(_) => {}
            _ if is_refused => *it = Hearing::Refused(Instant::now()),
            _ => *it = Hearing::Unheard,
        });
    }

    /// Why other servers take no requests from this one, if it is parked, or must have been without hearing of it.
    pub fn why_shut_out(&self) -> Option<&'static str> {
        let (record, me) = (self.record()?, self.server.name());
        let why = match *self.hearing.borrow() {
            _ if record.is_parked(me) => {
                "parked: it can serve once the directory has heard from it"
            }
            Hearing::Refused(since) if since.elapsed() >= record.replace_after() / 2 => {
                "the directory refuses its operator token, and so parks it"
            }
            _ => return None,
        };
        (!record.is_on_a_roster(me)).then_some(why)
    }

    /// A server with a group is not parked, and so never waits for the directory.
    pub async fn wait_until_parked(&self) {
        let Some(record) = self.record() else { return };
        let mut progress = self.progress.subscribe();
        self.progress.send_modify(|it| it.stopping = Stopping::Waiting);
        if record.can_park(self.server.name()) {
            let allowed = progress.wait_for(|it| it.stopping == Stopping::Allowed);
            let _ = tokio::time::timeout(LONGEST_PARKING, allowed).await;
        }
    }

    /// In a managed fleet only the record starts a group (D4), whatever file an operator's command has read.
    fn check_order(&self, group: &Name, is_force: bool) -> Result<(), String> {
        let Some(record) = self.record() else { return Ok(()) };
        if !is_force {
            Err("this fleet is managed, so new groups take `viewsync create`".into())
        } else if !record.description().groups.contains_key(group) {
            Err("it has been removed or merged, by the fleet's record".into())
        } else {
            Ok(())
        }
    }

    /// Every server is asked, since a founder with an old disk or file can bring back keys that another group now holds.
    pub fn vetoes(&self, census: &Census) -> BTreeMap<Name, String> {
        let has_missed_it = !census.is_by_record && self.record().is_some();
        let missed =
            || "this fleet is managed, and the command has missed its record: run it again".into();
        let veto = |group: &Name| {
            let why = self.check_order(group, census.is_for_force()).err();
            Some((group.clone(), why.or_else(|| has_missed_it.then(missed))?))
        };
        census.starting.iter().filter_map(veto).collect()
    }

    /// Every server's check of an order that rests on this version of the record, or on none (D9).
    pub fn check_basis(&self, group: &Name, based_on: Option<Version>) -> Result<(), String> {
        let check = |it: &LocalCopy| it.check_order(group, based_on).map_err(|why| why.to_string());
        self.copy.borrow().as_ref().map_or(Ok(()), check)
    }

    /// The founder's own check.
    pub fn check_plan(
        &self,
        group: &Name,
        plan: &Plan,
        based_on: Option<Version>,
    ) -> Result<(), String> {
        self.check_order(group, matches!(plan.order, Some(Order::Force { .. })))?;
        self.check_basis(group, based_on)?;
        self.record().map_or(Ok(()), |it| self.reloader.check_loss(&it, group, plan))
    }

    /// Likewise, only a tombstone destroys one of its groups (D5).
    pub fn check_removal(&self, group: &Name) -> Result<(), String> {
        match self.record().and_then(|it| it.mark_of(group)) {
            Some(_) => {
                Err("this fleet is managed, and its record has that group: run the command again"
                    .into())
            }
            None => Ok(()),
        }
    }

    /// The write has a task of its own, so that a caller that hangs up cannot let the next overtake it.
    async fn change(
        self: &Arc<Self>,
        next: impl FnOnce(&LocalCopy) -> Result<Option<Unsynced>, Rejection>,
    ) -> Result<(), String> {
        let turn = self.syncing.clone().lock_owned().await;
        let Some(next) = next(&self.copy()?).map_err(|why| why.to_string())? else { return Ok(()) };
        let keeper = self.clone();
        let write = tokio::spawn(async move {
            let _turn = turn;
            keeper.server.sync_copy(next).await.map(|it| drop(keeper.copy.send_replace(Some(it))))
        });
        let outcome = write.await.map_err(|it| it.to_string())?;
        outcome.map_err(|it| format!("cannot sync its copy: {it}"))
    }

    pub(super) async fn take(self: &Arc<Self>, offer: &Offer) -> Result<(), String> {
        self.change(|copy| copy.take(offer, self.process)).await
    }

    pub async fn answer(self: &Arc<Self>, body: &[u8]) -> Result<Reply, String> {
        let Envelope { cluster, to, request } = decode(body).map_err(|why| why.to_string())?;
        let (me, ours) = (self.server.name(), self.server.fleet().cluster().clone());
        if cluster != ours || to.is_some_and(|it| it != *me) {
            return Err(format!("{me} of cluster {ours} is at its address"));
        }
        let member = || self.member.borrow().clone().ok_or(member::NOT_CONTROLLER);
        Ok(Reply::Bytes(match request {
            Request::Look(promise) => encode(&self.look(promise).await?),
            Request::Fetch => encode(&self.record().as_deref()),
            Request::Compare(files) => encode(&self.compare(&files)?),
            Request::Take(offer) => encode(&self.take(&offer).await?),
            Request::Start => encode(&self.start().await?),
            Request::Report(from) => {
                return member()?
                    .reports_of(from, self.reloader.watch_secrets())
                    .map(Reply::Reports);
            }
            Request::Show(known) => encode(&member()?.show(known).await?),
            Request::Change(command) => encode(&member()?.change(&command, &self.reloader).await?),
        }))
    }

    pub(super) async fn look(
        self: &Arc<Self>,
        promise: Option<Generation>,
    ) -> Result<Answer, String> {
        if let Some(generation) = promise {
            // The answer shows the adoption that it has been outbid.
            self.change(|copy| Ok(copy.promise(generation).ok())).await?;
        }
        Ok(self.copy()?.answer())
    }

    fn compare(&self, files: &Description) -> Result<(), String> {
        let (running, notes) = (self.server.fleet(), self.server.notes());
        let formats = self
            .server
            .groups()
            .into_iter()
            .filter_map(|it| Some(notes.get(&it)?.legible()?.configuration.format));
        if running.auto_init() {
            return Err("its file has `auto_init`: take that out, and reload".into());
        } else if formats.chain(running.named_format()).any(|it| it < Format::V8) {
            return Err(
                "its groups are in an older format: put `format = 8` in the file, and reload"
                    .into(),
            );
        }
        let (theirs, ours) = (describe(&self.reloader.prepared(files)?), describe(&running));
        let differing = theirs.beyond(&ours).chain(ours.beyond(&theirs)).next();
        differing.map_or(Ok(()), |it| {
            Err(format!("its file differs in {}: copy this one there, and reload", it.key()))
        })
    }

    /// Its name is new, and this is asked once.
    async fn start(&self) -> Result<(), String> {
        let (server, group) =
            (self.server.clone(), self.record().ok_or("it has no copy")?.directory_group());
        let start = self.home.spawn(async move {
            let deadline = Instant::now() + DIRECTORY_STARTS_IN;
            loop {
                match server.start_ordered(&group, fastrand::u64(..), &BTreeMap::new()).await {
                    Ok(true) => return Ok(()),
                    _ if Instant::now() < deadline => {
                        tokio::time::sleep(Duration::from_millis(20)).await
                    }
                    Ok(false) => {
                        return Err("the directory's founder has not started it".to_owned());
                    }
                    Err(error) => return Err(error.to_string()),
                }
            }
        });
        start.await.map_err(|it| it.to_string())?
    }
}
