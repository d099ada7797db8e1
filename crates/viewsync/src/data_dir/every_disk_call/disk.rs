//! A disk on which any one call can fail, or be the last.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::sync::watch;
use viewsync_store::{Dir, File, MemoryDir};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fault {
    None,
    /// Each disk fails its call of this number, which may be a read.
    Failure(u64),
    /// Every server dies just before the change of this number, counted over all the disks.
    Crash(u64),
}

/// What all the disks share, until their servers die.
#[derive(Debug)]
pub struct Rack {
    fault: Fault,
    pub changes: AtomicU64,
    /// Those of the busiest disk.
    pub calls: AtomicU64,
    /// The writes to a ring that were not part of making it.
    pub ring_commits: AtomicU64,
    pub is_dead: watch::Sender<bool>,
}

impl Rack {
    pub fn new(fault: Fault) -> Arc<Rack> {
        let (changes, calls, ring_commits, is_dead) = Default::default();
        Arc::new(Rack { fault, changes, calls, ring_commits, is_dead })
    }

    pub fn mount(self: &Arc<Rack>, disk: &MemoryDir) -> Arc<dyn Dir> {
        Arc::new(Faulty { inner: disk.clone(), rack: self.clone(), calls: Arc::default() })
    }
}

#[derive(Debug)]
struct Faulty<T> {
    inner: T,
    rack: Arc<Rack>,
    calls: Arc<AtomicU64>,
}

impl<T> Faulty<T> {
    fn call(&self) -> io::Result<()> {
        let number = self.calls.fetch_add(1, SeqCst);
        self.rack.calls.fetch_max(number + 1, SeqCst);
        if *self.rack.is_dead.borrow() || self.rack.fault == Fault::Failure(number) {
            return Err(io::Error::other("the test has failed this call"));
        }
        Ok(())
    }

    fn change(&self) -> io::Result<()> {
        if self.rack.fault == Fault::Crash(self.rack.changes.fetch_add(1, SeqCst)) {
            self.rack.is_dead.send_replace(true);
        }
        self.call()
    }

    fn file(&self, inner: Box<dyn File>) -> Box<dyn File> {
        Box::new(Faulty { inner, rack: self.rack.clone(), calls: self.calls.clone() })
    }
}

impl Dir for Faulty<MemoryDir> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.call().and_then(|()| self.inner.list())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.change().and_then(|()| self.inner.create(name)).map(|it| self.file(it))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.call().and_then(|()| self.inner.open(name)).map(|it| self.file(it))
    }

    fn edit(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.call().and_then(|()| self.inner.edit(name)).map(|it| self.file(it))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change().and_then(|()| self.inner.rename(from, to))
    }

    fn exchange(&self, from: &str, to: &str) -> io::Result<bool> {
        self.change().and_then(|()| self.inner.exchange(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change().and_then(|()| self.inner.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.change().and_then(|()| self.inner.sync())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.call().and_then(|()| self.inner.free_bytes())
    }
}

impl File for Faulty<Box<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.call().and_then(|()| self.inner.size())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.call().and_then(|()| self.inner.read_at(buffer, offset))
    }

    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.change().and_then(|()| self.inner.write_at(bytes, offset))
    }

    fn write_pages(&mut self, pages: &[u8], offset: u64) -> io::Result<()> {
        self.rack.ring_commits.fetch_add(u64::from(offset < self.inner.size()?), SeqCst);
        self.change().and_then(|()| self.inner.write_pages(pages, offset))
    }

    fn allocate(&mut self, size: u64) -> io::Result<()> {
        self.change().and_then(|()| self.inner.allocate(size))
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.change().and_then(|()| self.inner.truncate(size))
    }

    fn sync(&mut self) -> io::Result<()> {
        self.change().and_then(|()| self.inner.sync())
    }
}
