//! A list that a server keeps in its data directory, beside its notes.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;
use viewsync_store::{Dir, small_file};

use crate::data_dir::{DataDir, seal};
use crate::error::Error;

const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Kept<T> {
    dir: Option<Arc<dyn Dir>>,
    file_name: &'static str,
    list: Mutex<T>,
    /// Tells the list of the birth of the file that it is about to be written to.
    stamp: fn(&mut T, u64),
    /// Its file has a checksum, and counts as missing if that is wrong. Any other is for an operator to mend.
    may_forget: bool,
    /// The file could not be read, and is still there. It is not replaced, since it may know more.
    is_unread: AtomicBool,
    /// Held while the disk is written, so that an older list never lands on top of a newer one.
    /// It has the number of the last write that succeeded.
    writing: Mutex<u64>,
    writes_begun: AtomicU64,
    /// Why the list is not on the disk, if an attempt to put it there has failed.
    problem: Mutex<Option<String>>,
}

impl<T: Default + Serialize + DeserializeOwned + Send + 'static> Kept<T> {
    /// It fails if the disk does. The file may then be sound, so the server must not start without it.
    pub fn open(dir: Option<&DataDir>, file_name: &'static str) -> Result<Arc<Self>, Error> {
        Self::read(dir, file_name, |_, _| {}, false)
    }

    /// For a list whose default says that it may have forgotten anything. So a damaged file counts as missing.
    pub fn open_stamped(
        dir: Option<&DataDir>,
        file_name: &'static str,
        stamp: fn(&mut T, u64),
    ) -> Result<Arc<Self>, Error> {
        Self::read(dir, file_name, stamp, true)
    }

    fn read(
        dir: Option<&DataDir>,
        file_name: &'static str,
        stamp: fn(&mut T, u64),
        may_forget: bool,
    ) -> Result<Arc<Self>, Error> {
        let read = |dir: &DataDir| match small_file::read(&*dir.files, file_name, u64::MAX) {
            Ok(bytes) if seal::is_broken(&bytes) => {
                Ok(Err(io::Error::other("its checksum is wrong")))
            }
            Ok(bytes) => Ok(serde_json::from_slice(&bytes).map_err(io::Error::from)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Ok(T::default())),
            Err(error) if error.kind() == ErrorKind::IsADirectory => Ok(Err(error)),
            Err(error) => {
                let error = io::Error::new(error.kind(), format!("{file_name}: {error}"));
                Err(Error::UnlistedDataDir(dir.path().into(), error))
            }
        };
        let (list, error) = match dir.map(read).transpose()? {
            Some(Ok(list)) => (list, None),
            Some(Err(error)) if may_forget => {
                warn!(%error, "{file_name} is damaged, and counts as missing");
                (T::default(), None)
            }
            unread => (T::default(), unread.and_then(Result::err)),
        };
        let kept = Arc::new(Kept {
            dir: dir.map(|it| it.files.clone()),
            file_name,
            list: Mutex::new(list),
            stamp,
            may_forget,
            is_unread: AtomicBool::new(error.is_some()),
            writing: Mutex::default(),
            writes_begun: AtomicU64::default(),
            problem: Mutex::default(),
        });
        if let Some(error) = error {
            kept.note_problem(format_args!(
                "it could not be read ({error}), so an order may overlook a deleted server. Mend it \
                 and restart this server or, to forget what it held, delete it"
            ));
            kept.save_soon();
        }
        Ok(kept)
    }

    pub fn list(&self) -> MutexGuard<'_, T> {
        lock(&self.list)
    }

    pub fn has_disk(&self) -> bool {
        self.dir.is_some()
    }

    fn is_unread(&self) -> bool {
        self.is_unread.load(Ordering::Relaxed)
    }

    pub fn problem(&self) -> Option<String> {
        lock(&self.problem).clone()
    }

    /// It does not wait for the disk, since one that hangs must not hold up a reload.
    pub fn save_soon(self: &Arc<Self>) {
        if self.dir.is_some() {
            let kept = self.clone();
            if let Err(error) = std::thread::Builder::new().spawn(move || kept.keep_saving()) {
                self.note_problem(error);
            }
        }
    }

    /// It waits for the disk. After a failure it goes on trying, as [`Kept::save_soon`] does.
    pub fn save_now(self: &Arc<Self>) -> Result<(), String> {
        if self.try_saving() {
            return Ok(());
        }
        let problem = self.problem().unwrap_or_default();
        self.save_soon();
        Err(problem)
    }

    fn note_problem(&self, why: impl std::fmt::Display) {
        let problem = format!("cannot write {}: {why}", self.file_name);
        if lock(&self.problem).replace(problem.clone()).is_none() {
            warn!("{problem}");
        }
    }

    /// Tries until it succeeds, or the server has gone.
    fn keep_saving(self: Arc<Self>) {
        let (later, mut next) = (Arc::downgrade(&self), Some(self));
        while next.is_some_and(|kept| !kept.try_saving()) {
            std::thread::sleep(RETRY_AFTER);
            next = later.upgrade();
        }
    }

    fn try_saving(&self) -> bool {
        let Some(dir) = &self.dir else { return true };
        let earlier_writes = self.writes_begun.load(Ordering::SeqCst);
        let mut last_saved = lock(&self.writing);
        // A write that began during the wait has this caller's changes too.
        if *last_saved > earlier_writes {
            return true;
        }
        let is_deleted = || dir.list().is_ok_and(|all| !all.iter().any(|it| it == self.file_name));
        if self.is_unread() && !is_deleted() {
            return false;
        }
        self.is_unread.store(false, Ordering::Relaxed);
        let number = self.writes_begun.fetch_add(1, Ordering::SeqCst) + 1;
        let saved = self.save(&**dir);
        match &saved {
            Ok(()) => (*last_saved, *lock(&self.problem)) = (number, None),
            Err(error) => self.note_problem(error),
        }
        saved.is_ok()
    }

    fn save(&self, dir: &dyn Dir) -> io::Result<()> {
        small_file::replace_stamped(dir, self.file_name, |born| {
            let mut list = self.list();
            (self.stamp)(&mut list, born);
            let json = serde_json::to_vec(&*list)?;
            Ok(if self.may_forget { seal::sealed(json) } else { json })
        })
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
