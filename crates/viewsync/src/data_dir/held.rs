//! The data directory, for as long as this server has it. Every call on a file of it comes through here.
//!
//! A call holds the lock while it runs. It fails once the server has stopped, and while the path leads to another
//! directory than the one that was locked, since a restart would not find what is written then.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant, SystemTime};

use viewsync_store::{Dir, File, RealDir};

use super::lock;
use super::lock::{Inode, Lock};
use super::names::Names;

/// A process that has just been killed has the lock until its last disk call returns.
const LOCK_WAIT: Duration = Duration::from_secs(2);
const LOCK_RETRY: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(super) struct HeldDir {
    path: Arc<Path>,
    real: RealDir,
    names: Names,
    tenure: Mutex<Tenure>,
    /// Held while the directory is being taken, so that two threads do not shut each other out.
    taking: Mutex<()>,
}

#[derive(Debug)]
enum Tenure {
    /// `None` while the directory cannot be made.
    Running(Option<Arc<Lock>>),
    Over,
}

impl HeldDir {
    pub fn new(path: Arc<Path>) -> HeldDir {
        let (real, tenure) = (RealDir::new(&*path), Mutex::new(Tenure::Running(None)));
        HeldDir { names: Names::new(path.clone()), path, real, tenure, taking: Mutex::default() }
    }

    /// Call it before anything is read. Fails with [`ErrorKind::WouldBlock`] if another server has the directory.
    pub fn take(&self) -> io::Result<()> {
        if RealDir::make(&self.path).is_err() && !self.path.is_dir() {
            // That is reported with the first note, unless there may be files that are out of sight.
            return self.real.list().map(drop);
        }
        let began = Instant::now();
        loop {
            match Lock::take(&self.path) {
                Err(it) if it.kind() == ErrorKind::WouldBlock && began.elapsed() < LOCK_WAIT => {
                    std::thread::sleep(LOCK_RETRY)
                }
                taken => return self.keep(taken?).map(drop),
            }
        }
    }

    /// The lock is freed as soon as the calls that are under way have returned.
    pub fn release(&self) {
        *lock(&self.tenure) = Tenure::Over;
    }

    /// Whether the path now leads to a directory that this server has not taken.
    pub fn is_replaced(&self) -> io::Result<bool> {
        let is_in_place = self.taken()?.map_or(Ok(false), |it| it.is_at(&self.path))?;
        Ok(!is_in_place && self.path.is_dir() && self.hold().is_err())
    }

    fn keep(&self, taken: Lock) -> io::Result<Arc<Lock>> {
        let Tenure::Running(held) = &mut *lock(&self.tenure) else { return Err(stopped()) };
        Ok(held.insert(Arc::new(taken)).clone())
    }

    fn taken(&self) -> io::Result<Option<Arc<Lock>>> {
        let Tenure::Running(held) = &*lock(&self.tenure) else { return Err(stopped()) };
        Ok(held.clone())
    }

    fn hold(&self) -> io::Result<Arc<Lock>> {
        match self.taken()? {
            Some(held) if held.is_at(&self.path)? => Ok(held),
            _ => self.take_afresh(),
        }
    }

    /// Only an empty directory will do, and only if no other can come back with older files.
    fn take_afresh(&self) -> io::Result<Arc<Lock>> {
        let _taking = lock(&self.taking);
        match self.taken()? {
            Some(held) if held.is_at(&self.path)? => return Ok(held),
            Some(held) if !held.is_deleted()? => return Err(self.replaced()),
            _ => {}
        }
        let taken = Lock::take(&self.path)?;
        if self.real.list()?.is_empty() { self.keep(taken) } else { Err(self.replaced()) }
    }

    fn is_unmade(&self) -> io::Result<bool> {
        Ok(self.taken()?.is_none() && !self.path.is_dir())
    }

    /// The outcome is not believed if the directory was replaced during the call.
    fn call<T>(&self, call: impl FnOnce(&Arc<Lock>) -> io::Result<T>) -> io::Result<T> {
        let held = self.hold()?;
        self.believe(&held, call(&held))
    }

    fn believe<T>(&self, held: &Lock, outcome: io::Result<T>) -> io::Result<T> {
        if held.is_at(&self.path)? { outcome } else { Err(self.replaced()) }
    }

    fn file(
        &self,
        name: &str,
        open: fn(&RealDir, &str) -> io::Result<Box<dyn File>>,
    ) -> io::Result<Box<dyn File>> {
        self.call(|held| {
            let (file, path) = (open(&self.real, name)?, self.path.join(name));
            let (inode, lock) = (Inode::at(&path)?, Arc::downgrade(held));
            Ok(Box::new(HeldFile { file, path, inode, lock }) as Box<dyn File>)
        })
    }

    pub fn replaced(&self) -> io::Error {
        io::Error::other(format!(
            "{} is no longer the directory that this server started on: put its volume in place, and \
             restart the server",
            self.path.display()
        ))
    }
}

fn stopped() -> io::Error {
    io::Error::other("the server no longer has the data directory")
}

impl Dir for HeldDir {
    fn list(&self) -> io::Result<Vec<String>> {
        if self.is_unmade()? {
            return Ok(Vec::new());
        }
        self.call(|_| self.real.list()).inspect(|it| self.names.add_listing(it))
    }

    fn list_starting_with(&self, prefix: &str) -> io::Result<Vec<String>> {
        if self.is_unmade()? {
            return Ok(Vec::new());
        } else if !self.names.has_had_listing() {
            self.list()?;
        }
        self.call(|_| self.names.starting_with(prefix))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = self.file(name, RealDir::create);
        self.names.add(name);
        file
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        if self.is_unmade()? {
            Err(ErrorKind::NotFound.into())
        } else {
            self.file(name, RealDir::open)
        }
    }

    fn read_ahead(&self, name: &str) {
        self.real.read_ahead(name);
    }

    fn edit(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.file(name, RealDir::edit)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        // Each commit has one. It cannot touch another directory, so it needs no look at the path beforehand.
        let held = self.taken()?.map_or_else(|| self.hold(), Ok)?;
        let rename = || {
            let renamed = held.rename(from, to);
            self.names.add(to);
            self.believe(&held, renamed).map(|()| true)
        };
        self.names.forget_if(from, rename).map(drop)
    }

    fn exchange(&self, from: &str, to: &str) -> io::Result<bool> {
        self.call(|_| self.real.exchange(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.call(|_| self.real.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        if self.is_unmade()? { Ok(()) } else { self.call(|_| self.real.sync()) }
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.real.free_bytes()
    }
}

#[derive(Debug)]
struct HeldFile {
    file: Box<dyn File>,
    path: PathBuf,
    inode: Option<Inode>,
    lock: Weak<Lock>,
}

impl HeldFile {
    fn change(&mut self, change: impl FnOnce(&mut dyn File) -> io::Result<()>) -> io::Result<()> {
        let _held = self.lock.upgrade().ok_or_else(stopped)?;
        change(&mut *self.file)
    }
}

impl File for HeldFile {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file.read_at(buffer, offset)
    }

    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.change(|it| it.write_at(bytes, offset))
    }

    fn write_pages(&mut self, pages: &[u8], offset: u64) -> io::Result<()> {
        self.change(|it| it.write_pages(pages, offset))
    }

    fn bypass_cache(&mut self) {
        self.file.bypass_cache();
    }

    fn allocate(&mut self, size: u64) -> io::Result<()> {
        self.change(|it| it.allocate(size))
    }

    fn keep_in_place(&mut self) {
        self.file.keep_in_place();
    }

    fn has_missed_keep_in_place(&self) -> bool {
        self.file.has_missed_keep_in_place()
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.change(|it| it.truncate(size))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.change(|it| it.sync())
    }

    fn birth(&self) -> io::Result<Option<SystemTime>> {
        self.file.birth()
    }

    fn check_name(&self) -> io::Result<()> {
        if self.inode.is_some() && Inode::at(&self.path)? == self.inode {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{} has been deleted, replaced or hidden",
            self.path.display()
        )))
    }
}
