//! Each group's saved state: found at the start, and then written, read and deleted as the node asks.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, spawn_blocking};
use tracing::{error, warn};
use viewsync_proto::{FileRequest, Name};
use viewsync_store::{Dir, Found, RealDir, Records, SavedFile, Saving};

use crate::error::Error;

/// What was read, if anything.
type Outcome = io::Result<Vec<Bytes>>;
type Job = (FileRequest, Box<dyn FnOnce(Outcome) + Send>);

#[derive(Debug)]
pub(crate) struct Saves {
    path: Arc<Path>,
    dir: Arc<dyn Dir>,
    /// One for each group, so that a large state holds up no other.
    queues: Mutex<BTreeMap<Name, Queue>>,
}

#[derive(Debug)]
struct Queue {
    jobs: mpsc::UnboundedSender<Job>,
    task: JoinHandle<()>,
}

impl Saves {
    pub(super) fn new(path: Arc<Path>) -> Saves {
        Saves { dir: Arc::new(RealDir::new(&*path)), path, queues: Mutex::default() }
    }

    /// Checks every file whole, and offers its head and whether it is spent to `take`, which may say why
    /// the file is to be set aside.
    pub async fn find_all(
        self: Arc<Self>,
        take: impl Fn(&Name, &[u8], bool) -> Result<(), String> + Send + 'static,
    ) -> Result<(), Error> {
        let find_all = move || {
            // The last process may have been killed between a deletion and its sync.
            let groups = self.dir.sync().and_then(|()| SavedFile::groups(&*self.dir));
            let groups =
                groups.map_err(|it| Error::UnlistedDataDir(self.path.to_path_buf(), it))?;
            groups.iter().filter_map(|group| group.parse().ok()).try_for_each(|group| {
                let found = self.find(&group, &take);
                found.map_err(|error| Error::UnreadState {
                    group,
                    dir: self.path.to_path_buf(),
                    error,
                })
            })
        };
        spawn_blocking(find_all).await.unwrap_or(Err(Error::Stopped))
    }

    fn find(
        &self,
        group: &Name,
        take: impl Fn(&Name, &[u8], bool) -> Result<(), String>,
    ) -> io::Result<()> {
        let file = SavedFile::new(self.dir.clone(), group);
        match file.find()? {
            Found::Nothing => {}
            Found::Damaged { why, kept_as } => {
                error!(%group, kept_as, "the saved state is damaged, and has been set aside: {why}");
            }
            Found::Whole { head, is_spent } => {
                if let Err(why) = take(group, &head, is_spent) {
                    let kept_as = file.set_aside()?;
                    warn!(%group, kept_as, "the saved state has been set aside: {why}");
                }
            }
        }
        Ok(())
    }

    /// A group's requests are carried out in order, away from the runtime's threads.
    pub fn request(
        &self,
        group: &Name,
        request: FileRequest,
        answer: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let mut queues = self.queues.lock().unwrap_or_else(PoisonError::into_inner);
        let queue = queues.entry(group.clone()).or_insert_with(|| {
            let (jobs, waiting) = mpsc::unbounded_channel();
            let file = SavedFile::new(self.dir.clone(), group);
            let worker = Worker { group: group.clone(), file, saving: None, reading: None };
            Queue { jobs, task: tokio::spawn(worker.run(waiting)) }
        });
        // It fails only if the runtime is shutting down.
        let _ = queue.jobs.send((request, Box::new(answer)));
    }

    pub async fn delete(&self, group: &Name) -> io::Result<()> {
        let (answer, deleted) = oneshot::channel();
        self.request(group, FileRequest::Delete, |outcome| drop(answer.send(outcome)));
        deleted.await.map_err(io::Error::other)?.map(drop)
    }

    /// Waits for every request so far.
    pub async fn finish(&self) {
        let queues =
            std::mem::take(&mut *self.queues.lock().unwrap_or_else(PoisonError::into_inner));
        for Queue { jobs, task } in queues.into_values() {
            drop(jobs);
            let _ = task.await;
        }
    }
}

struct Worker {
    group: Name,
    file: SavedFile,
    saving: Option<Saving>,
    reading: Option<Records>,
}

impl Worker {
    async fn run(mut self, mut jobs: mpsc::UnboundedReceiver<Job>) {
        while let Some((request, answer)) = jobs.recv().await {
            let done = spawn_blocking(move || (self.carry_out(request), self)).await;
            let Ok((outcome, worker)) = done else { return };
            answer(outcome);
            self = worker;
        }
    }

    /// After a failure, the rest of that file's writes or reads fail too.
    fn carry_out(&mut self, request: FileRequest) -> Outcome {
        let has_failed = || io::Error::other("an earlier part failed");
        let mut read = Vec::new();
        match request {
            FileRequest::Write { is_first, records, is_last } => {
                if is_first {
                    self.close();
                    self.saving = Some(self.file.begin()?);
                }
                let mut saving = self.saving.take().ok_or_else(has_failed)?;
                records.iter().try_for_each(|record| saving.append(record))?;
                match is_last {
                    // The node will not know of a file that is in place although this has failed.
                    true => saving.finish().inspect_err(|_| drop(self.file.spend()))?,
                    false => self.saving = Some(saving),
                }
            }
            FileRequest::Read { is_first, mut bytes } => {
                let earlier = self.reading.take().ok_or_else(has_failed);
                let mut records = if is_first { self.file.read() } else { earlier }?;
                while (bytes > 0 || read.is_empty())
                    && let Some(record) = records.next().transpose()?
                {
                    bytes = bytes.saturating_sub(record.len());
                    read.push(record.into());
                }
                self.reading = Some(records);
            }
            FileRequest::Cancel => self.saving = None,
            FileRequest::Spend => self.file.spend()?,
            FileRequest::Delete => {
                self.close();
                self.file.delete()?;
            }
            FileRequest::SetAside => {
                self.close();
                if let Some(kept_as) = self.file.set_aside()? {
                    warn!(group = %self.group, kept_as, "the saved state has been set aside");
                }
            }
        }
        Ok(read)
    }

    /// An open file would keep its room after it had lost its name.
    fn close(&mut self) {
        (self.saving, self.reading) = (None, None);
    }
}
