//! Each group's saved state and log: found at the start, and then written, read and deleted as the node asks.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Mutex};

use futures_util::future::join_all;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tracing::{error, warn};
use viewsync_proto::{BadRecord, Name};
use viewsync_store::log::Log;
use viewsync_store::ring::Rings;
use viewsync_store::{Dir, Found, SavedFile};

use super::lock;
use super::log::GroupLog;
use super::meter::DiskStatus;
use super::notes::Notes;
use super::queues::{Lines, Queues};
use super::ring::{Logs, RingDriver, RingTask};
use super::threads::{Threads, share_out};
use super::worker::Worker;
use crate::error::Error;
use crate::state::{DiskJob, Shared};

/// To open a log takes several syncs in series. Those of the directory that overlap share one commit of its journal.
const OPENING_THREADS: usize = 16;
const NO_NOTE: &str = "the group's note has been deleted";
const NO_ROOM: &str = "has no room for a log, so the group does not become durable yet";
const NOT_STARTED: &str = "nothing stops a server before it has started";

#[derive(Debug)]
pub(crate) struct Stores {
    path: Arc<Path>,
    dir: Arc<dyn Dir>,
    notes: Arc<Notes>,
    logs: Logs,
    rings: Rings,
    ring: Arc<RingDriver>,
    /// It starts with the first queues.
    ring_task: Mutex<Option<RingTask>>,
    pub threads: Threads,
    /// For each group, so that a large state holds up no other.
    queues: Mutex<BTreeMap<Name, Queues>>,
    /// The groups that would become durable if there were room.
    without_room: Mutex<Vec<Name>>,
}

impl Stores {
    pub(super) fn new(path: Arc<Path>, dir: Arc<dyn Dir>, notes: Arc<Notes>) -> Stores {
        let (logs, rings) = (Logs::default(), Rings::new(dir.clone()));
        let ring = Arc::new(RingDriver::new(dir.clone(), rings.clone(), logs.clone()));
        let (ring_task, threads, queues, without_room) = Default::default();
        Stores { path, dir, notes, logs, rings, ring, ring_task, threads, queues, without_room }
    }

    /// Checks every file whole, and tells the node of it. Those of groups that are not `noted` are set aside.
    pub async fn find_all(
        self: Arc<Self>,
        shared: Arc<Shared>,
        server: Name,
        noted: BTreeSet<Name>,
    ) -> Result<(), Error> {
        shared.lock().ok_or(Error::Stopped)?.node.keep_files();
        let find_all = move || {
            let dir = self.path.to_path_buf();
            let groups = self.groups().map_err(|it| Error::UnlistedDataDir(dir.clone(), it))?;
            let groups: Vec<Name> = groups.iter().filter_map(|it| it.parse().ok()).collect();
            share_out(&groups, OPENING_THREADS, |group| {
                let (is_noted, group) = (noted.contains(group), group.clone());
                self.find_saved(&shared, &group, is_noted)
                    .and_then(|()| self.find_log(&shared, &server, &group, is_noted))
                    .map_err(|error| match error.kind() {
                        ErrorKind::Unsupported if error.raw_os_error().is_none() => {
                            Error::FilesOfLaterBuild {
                                group,
                                dir: dir.clone(),
                                why: error.to_string(),
                            }
                        }
                        _ => Error::UnreadState { group, dir: dir.clone(), error },
                    })
            })?;
            // One that stays is deleted before the next is made.
            _ = self.rings.sweep(None);
            Ok(())
        };
        spawn_blocking(find_all).await.unwrap_or(Err(Error::Stopped))
    }

    fn groups(&self) -> io::Result<BTreeSet<String>> {
        // The last process may have been killed between a deletion and its sync.
        self.dir.sync()?;
        let mut saved = SavedFile::groups(&*self.dir)?;
        saved.remove(super::tripwire::GROUP);
        Ok(&saved | &Log::groups(&*self.dir)?)
    }

    fn find_saved(&self, shared: &Shared, group: &Name, is_noted: bool) -> io::Result<()> {
        let file = SavedFile::new(self.dir.clone(), group);
        let why = match file.find()? {
            Found::Nothing => None,
            Found::Damaged { why, kept_as } => {
                error!(%group, kept_as, "the saved state is damaged, and has been set aside: {why}");
                None
            }
            Found::Whole { .. } if !is_noted => Some(NO_NOTE.to_owned()),
            Found::Whole { head, is_spent } => {
                let node = &mut shared.lock().expect(NOT_STARTED).node;
                node.know_saved(group.clone(), &head, is_spent)
                    .err()
                    .map(why_set_aside)
                    .transpose()?
            }
        };
        if let Some(why) = why {
            let kept_as = file.set_aside()?;
            warn!(%group, kept_as, "the saved state has been set aside: {why}");
        }
        Ok(())
    }

    fn find_log(&self, shared: &Shared, me: &Name, group: &Name, is_noted: bool) -> io::Result<()> {
        let log = self.log(group);
        let why = match log.summary(me)? {
            None => return log.discard(false).map(drop),
            Some(_) if !is_noted => NO_NOTE.to_owned(),
            Some(Err(bad)) => why_set_aside(bad)?,
            Some(Ok(summary)) => {
                shared.lock().expect(NOT_STARTED).node.know_log(group.clone(), summary);
                return Ok(());
            }
        };
        let kept_as = log.discard(true)?;
        warn!(%group, kept_as, "the log has been set aside: {why}");
        Ok(())
    }

    fn log(&self, group: &Name) -> Arc<GroupLog> {
        let new = || Arc::new(GroupLog::new(self.dir.clone(), self.rings.clone(), group));
        lock(&self.logs).entry(group.clone()).or_insert_with(new).clone()
    }

    fn with_queues<T>(&self, to: &Arc<Shared>, group: &Name, act: impl FnOnce(&Queues) -> T) -> T {
        act(lock(&self.queues).entry(group.clone()).or_insert_with(|| {
            let file = SavedFile::new(self.dir.clone(), group);
            let worker = Worker::new(group.clone(), file, self.log(group), self.notes.clone());
            lock(&self.ring_task).get_or_insert_with(|| self.ring.start());
            let lines = Lines {
                shared: to.clone(),
                group: group.clone(),
                log: self.log(group),
                ring: self.ring.clone(),
                threads: self.threads.clone(),
                needs_tending: Notify::new(),
            };
            Queues::start(lines, worker)
        }))
    }

    /// It is carried out away from the runtime's threads, and the node is then told how it went.
    pub fn start(&self, shared: &Arc<Shared>, group: &Name, job: DiskJob) {
        self.with_queues(shared, group, |it| it.push(job));
    }

    pub async fn delete(&self, shared: &Arc<Shared>, group: &Name) -> io::Result<()> {
        for deleted in self.with_queues(shared, group, Queues::delete_all) {
            deleted.await.map_err(io::Error::other)??;
        }
        Ok(())
    }

    /// Waits for every request so far, and leaves all in the logs.
    pub async fn finish(&self) {
        let queues = std::mem::take(&mut *lock(&self.queues));
        join_all(queues.into_values().map(Queues::finish)).await;
        let ring_task = lock(&self.ring_task).take();
        join_all(ring_task.map(RingTask::finish)).await;
    }

    /// Of the groups that have a log, or are loading.
    pub fn statuses(&self) -> BTreeMap<Name, DiskStatus> {
        let logs = lock(&self.logs);
        let all = logs.iter().map(|(group, log)| (group.clone(), lock(&log.meter).status()));
        all.filter(|(_, it)| *it != DiskStatus::default()).collect()
    }

    /// Since this process began the group's log, or found it.
    pub fn has_written_checkpoint(&self, group: &Name) -> bool {
        lock(&self.logs).get(group).is_some_and(|it| lock(&it.meter).totals.checkpoints > 0)
    }

    /// What the group's log took of the disk when it was last tended.
    pub fn used_bytes(&self, group: &Name) -> u64 {
        lock(&self.logs).get(group).map_or(0, |it| lock(&it.meter).totals.used_bytes)
    }

    /// About what a checkpoint of the group would take.
    pub fn state_bytes(&self, group: &Name) -> Option<u64> {
        lock(&self.logs).get(group).map(|it| it.state_bytes())
    }

    /// What a ring leaves of so much free room.
    pub fn room_for_logs(&self, free_bytes: u64) -> u64 {
        free_bytes - self.ring.will_take(free_bytes)
    }

    pub fn short_of_room(&self) -> Vec<Name> {
        let logs = lock(&self.logs);
        logs.iter().filter(|(_, it)| !it.has_room()).map(|(group, _)| group.clone()).collect()
    }

    /// Says how large a state this server would get if it rejoined.
    pub fn expect_state(&self, group: &Name, bytes: Option<u64>) {
        self.log(group).expect_state(bytes);
    }

    pub fn set_without_room(&self, groups: Vec<Name>) {
        let before = std::mem::replace(&mut *lock(&self.without_room), groups.clone());
        for group in groups.iter().filter(|it| !before.contains(it)) {
            warn!(%group, "this server {NO_ROOM}");
        }
    }

    pub fn problems(&self) -> BTreeMap<Name, String> {
        let without_room = lock(&self.without_room).clone();
        let logs = lock(&self.logs);
        logs.iter()
            .filter_map(|(it, log)| Some((it.clone(), lock(&log.meter).problem()?)))
            .chain(without_room.into_iter().map(|it| (it, NO_ROOM.to_owned())))
            .collect()
    }
}

fn why_set_aside(bad: BadRecord) -> io::Result<String> {
    match bad {
        BadRecord::Useless(_) => Ok(bad.to_string()),
        BadRecord::OfLaterBuild(why) => Err(io::Error::new(ErrorKind::Unsupported, why)),
    }
}
