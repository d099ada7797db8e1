//! A directory in memory, which does the worst that [`Dir`] allows, and fails on request.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::panic::Location;
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;

use crate::dir::{Dir, File, PAGE_BYTES, SECTOR_BYTES, lock};

/// A simulated disk. Clones share it, and it is deterministic.
///
/// A **step** is a call that would change a real disk: a create, write, resize, rename, remove or sync.
/// To cut the power at a step, call [`MemoryDir::kill_at`], and afterwards [`MemoryDir::cut_power`].
#[derive(Clone, Default)]
pub struct MemoryDir(Arc<Mutex<Disk>>);

/// The contents of each file, by name. Edit one to damage a disk, or keep one to roll it back.
pub type Image = BTreeMap<String, Vec<u8>>;

type Inode = Arc<Mutex<Contents>>;
type Names = BTreeMap<String, Inode>;

#[derive(Default)]
struct Disk {
    names: Names,
    synced_names: Names,
    unsynced: Vec<Change>,
    capacity: Option<u64>,
    steps: u64,
    failing: Range<u64>,
    /// The failing steps never reach the kernel.
    is_killed: bool,
    syncs: BTreeSet<&'static Location<'static>>,
    skipped_sync: Option<&'static Location<'static>>,
}

/// One atomic change of names.
struct Change {
    unlink: Option<String>,
    links: Vec<(String, Inode)>,
}

#[derive(Default)]
struct Contents {
    cached: Vec<u8>,
    synced: Vec<u8>,
    dirty_pages: BTreeSet<usize>,
    /// It is written with [`File::write_pages`].
    tears_by_sector: bool,
}

impl MemoryDir {
    /// How many steps have been tried.
    pub fn steps(&self) -> u64 {
        lock(&self.0).steps
    }

    /// The places in the source from which a sync has been called.
    pub fn syncs(&self) -> BTreeSet<&'static Location<'static>> {
        lock(&self.0).syncs.clone()
    }

    /// Makes these steps fail, where the next is 0. So `0..u64::MAX` breaks the disk, and `0..0` mends it.
    /// As on Linux, what a file's failed sync did not write stays readable, and no later sync writes it.
    pub fn fail_steps(&self, steps: Range<u64>) {
        let mut disk = lock(&self.0);
        disk.failing = disk.steps.saturating_add(steps.start)..disk.steps.saturating_add(steps.end);
        disk.is_killed = false;
    }

    /// From this step on, where the next is 0, all fail and change nothing, as if the process had died.
    pub fn kill_at(&self, step: u64) {
        self.fail_steps(step..u64::MAX);
        lock(&self.0).is_killed = true;
    }

    /// Makes the sync at one place in the source do nothing, as if it had been left out.
    pub fn skip_sync(&self, place: &'static Location<'static>) {
        lock(&self.0).skipped_sync = Some(place);
    }

    /// Refuses writes that would make the files longer than this in all.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        lock(&self.0).capacity = bytes;
    }

    /// The length of all the files.
    pub fn used_bytes(&self) -> u64 {
        lock(&self.0).used_bytes()
    }

    /// Keeps, drops or tears each thing that was not synced, as the seed decides. Steps no longer fail,
    /// and files that are still open are no longer part of the disk.
    pub fn cut_power(&self, seed: u64) {
        let mut rng = Rng::with_seed(seed);
        // Losing everything and losing nothing would be rare if each piece were an even chance.
        let percent_kept = [0, 50, 90, 100][rng.usize(..4)];
        let mut disk = lock(&self.0);
        let mut names = disk.synced_names.clone();
        let kept = disk.unsynced.iter().filter(|_| rng.u8(..100) < percent_kept);
        kept.for_each(|change| change.apply(&mut names));
        let mut remains = |inode: Inode| lock(&inode).remains(&mut rng, percent_kept);
        disk.restore(names.into_iter().map(|(name, inode)| (name, remains(inode))).collect());
        disk.failing = 0..0;
    }

    /// What a reader would find now.
    pub fn image(&self) -> Image {
        let disk = lock(&self.0);
        disk.names.iter().map(|(name, it)| (name.clone(), lock(it).cached.clone())).collect()
    }

    /// Replaces every file, and syncs. Files that are still open are no longer part of the disk.
    pub fn restore(&self, image: Image) {
        lock(&self.0).restore(image);
    }

    /// Flips one bit of one file, open or not, as the seed decides. Returns its name, unless all are empty.
    pub fn corrupt(&self, seed: u64) -> Option<String> {
        let (mut rng, disk) = (Rng::with_seed(seed), lock(&self.0));
        let files = disk.names.iter().filter(|(_, it)| !lock(it).cached.is_empty());
        let (name, inode) = rng.choice(files.collect::<Vec<_>>())?;
        let Contents { cached, synced, .. } = &mut *lock(inode);
        let (at, bit) = (rng.usize(..cached.len()), 1 << rng.u8(..8));
        [cached, synced].into_iter().filter_map(|it| it.get_mut(at)).for_each(|byte| *byte ^= bit);
        Some(name.clone())
    }

    fn step(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = lock(&self.0);
        let fails = disk.failing.contains(&disk.steps);
        disk.steps += 1;
        if fails { Err(io::Error::other("the simulated disk has failed")) } else { Ok(disk) }
    }
}

impl Disk {
    fn used_bytes(&self) -> u64 {
        self.names.values().map(|it| lock(it).cached.len() as u64).sum()
    }

    fn inode(&self, name: &str) -> io::Result<Inode> {
        Ok(self.names.get(name).ok_or(ErrorKind::NotFound)?.clone())
    }

    fn change<const N: usize>(&mut self, unlink: Option<&str>, links: [(&str, Inode); N]) {
        let links = links.map(|(name, inode)| (name.into(), inode)).into();
        let change = Change { unlink: unlink.map(Into::into), links };
        change.apply(&mut self.names);
        self.unsynced.push(change);
    }

    /// Notes a sync, and says whether to carry it out.
    #[track_caller]
    fn takes_sync(&mut self) -> bool {
        self.syncs.insert(Location::caller());
        self.skipped_sync != Some(Location::caller())
    }

    fn sync_names(&mut self) {
        self.synced_names = self.names.clone();
        self.unsynced.clear();
    }

    fn restore(&mut self, image: Image) {
        let inode = |synced: Vec<u8>| {
            let contents = Contents { cached: synced.clone(), synced, ..Contents::default() };
            Arc::new(Mutex::new(contents))
        };
        self.names = image.into_iter().map(|(name, bytes)| (name, inode(bytes))).collect();
        self.sync_names();
    }
}

impl Change {
    fn apply(&self, names: &mut Names) {
        if let Some(name) = &self.unlink {
            names.remove(name);
        }
        names.extend(self.links.clone());
    }
}

impl Contents {
    fn page(&self, number: usize) -> Range<usize> {
        number * PAGE_BYTES..self.cached.len().min((number + 1) * PAGE_BYTES)
    }

    /// What a power cut leaves.
    fn remains(&self, rng: &mut Rng, percent_kept: u8) -> Vec<u8> {
        let mut bytes = self.synced.clone();
        bytes.resize(self.cached.len(), 0);
        let mut may_garble = true;
        for page in self.dirty_pages.iter().map(|&number| self.page(number)) {
            if self.tears_by_sector {
                for at in
                    page.clone().step_by(SECTOR_BYTES).filter(|_| rng.u8(..100) < percent_kept)
                {
                    bytes[at..][..SECTOR_BYTES].copy_from_slice(&self.cached[at..][..SECTOR_BYTES]);
                }
                if rng.u8(..4) == 0 && std::mem::take(&mut may_garble) {
                    rng.fill(&mut bytes[page]);
                }
                continue;
            }
            let end = match (rng.u8(..100) < percent_kept, rng.u8(..4)) {
                (true, _) => page.end,
                (false, 0) => rng.usize(page.clone()),
                (false, 1) => {
                    rng.fill(&mut bytes[page]);
                    continue;
                }
                (false, _) => continue,
            };
            bytes[page.start..end].copy_from_slice(&self.cached[page.start..end]);
        }
        if rng.u8(..100) >= percent_kept {
            bytes.truncate(rng.usize(self.synced.len()..=self.cached.len()));
        }
        bytes
    }
}

impl Dir for MemoryDir {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.0).names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.step()?.change(None, [(name, Inode::default())]);
        self.edit(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.edit(name)
    }

    fn edit(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(MemoryFile { inode: lock(&self.0).inode(name)?, dir: self.clone() }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut disk = self.step()?;
        let inode = disk.inode(from)?;
        disk.change(Some(from), [(to, inode)]);
        Ok(())
    }

    fn exchange(&self, from: &str, to: &str) -> io::Result<bool> {
        let mut disk = self.step()?;
        let links = [(to, disk.inode(from)?), (from, disk.inode(to)?)];
        disk.change(None, links);
        Ok(true)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut disk = self.step()?;
        disk.inode(name)?;
        disk.change(Some(name), []);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = self.step()?;
        if disk.takes_sync() {
            disk.sync_names();
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let disk = lock(&self.0);
        Ok(disk.capacity.unwrap_or(u64::MAX).saturating_sub(disk.used_bytes()))
    }
}

struct MemoryFile {
    dir: MemoryDir,
    inode: Inode,
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.inode).cached.len() as u64)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let contents = lock(&self.inode);
        io::Read::read(&mut contents.cached.get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let disk = self.dir.step()?;
        let room = disk.capacity.map(|capacity| capacity.saturating_sub(disk.used_bytes()));
        let contents = &mut *lock(&self.inode);
        let (start, old_end) = (offset as usize, contents.cached.len());
        let end = start + bytes.len();
        if room.is_some_and(|room| end.saturating_sub(old_end) as u64 > room) {
            return Err(ErrorKind::StorageFull.into());
        }
        contents.cached.resize(end.max(old_end), 0);
        contents.cached[start..end].copy_from_slice(bytes);
        contents.dirty_pages.extend(start / PAGE_BYTES..end.div_ceil(PAGE_BYTES));
        Ok(())
    }

    fn write_pages(&mut self, pages: &[u8], offset: u64) -> io::Result<()> {
        let numbers = [pages.as_ptr().addr(), pages.len(), offset as usize];
        assert!(numbers.iter().all(|it| it % PAGE_BYTES == 0), "the pages are not aligned");
        lock(&self.inode).tears_by_sector = true;
        self.write_at(pages, offset)
    }

    fn allocate(&mut self, size: u64) -> io::Result<()> {
        self.write_at(&[], size)
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        let _disk = self.dir.step()?;
        let contents = &mut *lock(&self.inode);
        contents.cached.truncate(size as usize);
        contents.synced.truncate(size as usize);
        contents.dirty_pages.retain(|number| number * PAGE_BYTES < size as usize);
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let is_killed = lock(&self.dir.0).is_killed;
        let step = self.dir.step();
        let contents = &mut *lock(&self.inode);
        if step.is_err() && !is_killed {
            contents.dirty_pages.clear();
        }
        if step?.takes_sync() {
            contents.synced.resize(contents.cached.len(), 0);
            for number in std::mem::take(&mut contents.dirty_pages) {
                let page = contents.page(number);
                contents.synced[page.clone()].copy_from_slice(&contents.cached[page]);
            }
        }
        Ok(())
    }
}

impl fmt::Debug for MemoryDir {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(lock(&self.0).names.keys()).finish()
    }
}

impl fmt::Debug for MemoryFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("MemoryFile").finish_non_exhaustive()
    }
}
