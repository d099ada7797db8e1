//! A queue of records in a file, for the messages that pile up behind a joiner's snapshot.
//!
//! The file has no name, so a crash leaves nothing behind. It is never synced, so reads and writes
//! normally go no further than the page cache.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::Path;

use bytes::Bytes;

use super::write_behind::Store;

const MAX_BYTES: u64 = 1 << 30;
/// A file looks at the disk's free space each time that it has grown by this much.
const STEP_BYTES: u64 = 1 << 20;
/// What all the files together leave for notes. Several may take a step at once.
const RESERVE_BYTES: u64 = 16 * STEP_BYTES;
/// A record's length and its checksum.
const HEADER_BYTES: u64 = size_of::<[u32; 2]>() as u64;

/// Records, each behind its header, that wrap round at `capacity`.
pub(super) struct SpillFile {
    file: File,
    capacity: u64,
    read: u64,
    written: u64,
    /// How long the file may become before it looks again.
    allowed: u64,
    is_for_a_snapshot: bool,
}

impl Store for SpillFile {
    /// A backlog that is full slows the donor. A snapshot must fit whole, so it fails instead.
    fn has_room_for(&mut self, record: &[u8]) -> bool {
        self.is_for_a_snapshot || self.reserve(record).is_ok()
    }

    fn push(&mut self, record: &[u8]) -> io::Result<()> {
        let length = record.len() as u64;
        self.reserve(record)?;
        self.write_at(self.written, &header(self.written, record).to_le_bytes())?;
        self.write_at(self.written + HEADER_BYTES, record)?;
        self.written += HEADER_BYTES + length;
        Ok(())
    }

    fn pop(&mut self) -> io::Result<Bytes> {
        let mut found = [0; HEADER_BYTES as usize];
        self.read_at(self.read, &mut found)?;
        let found = u64::from_le_bytes(found);
        let length = u64::from(found as u32);
        if length > self.used() - HEADER_BYTES {
            return Err(ErrorKind::InvalidData.into());
        }
        let mut record = vec![0; length as usize];
        self.read_at(self.read + HEADER_BYTES, &mut record)?;
        if found != header(self.read, &record) {
            return Err(io::Error::new(ErrorKind::InvalidData, "the disk has changed a record"));
        }
        self.read += HEADER_BYTES + length;
        Ok(record.into())
    }
}

impl SpillFile {
    pub fn create(dir: &Path, capacity: u64) -> io::Result<SpillFile> {
        let file = viewsync_store::RealDir::make(dir).and_then(|()| tempfile::tempfile_in(dir));
        let name_dir = |error| io::Error::other(format!("{}: {error}", dir.display()));
        let file = file.map_err(name_dir)?;
        Ok(SpillFile { file, capacity, read: 0, written: 0, allowed: 0, is_for_a_snapshot: false })
    }

    /// It wraps round before it has taken the third of the disk that it may.
    pub fn for_a_backlog(dir: &Path) -> io::Result<SpillFile> {
        let spill = SpillFile::create(dir, MAX_BYTES)?;
        let capacity = free_bytes(&spill.file).map_or(MAX_BYTES, |free| STEP_BYTES.max(free / 4));
        Ok(SpillFile { capacity, ..spill })
    }

    /// A snapshot that does not fit costs its learner the state that it has, so this may be larger.
    pub fn for_a_snapshot(dir: &Path) -> io::Result<SpillFile> {
        let spill = SpillFile::create(dir, MAX_BYTES)?;
        let capacity = snapshot_capacity(free_bytes(&spill.file).unwrap_or(0));
        Ok(SpillFile { capacity, is_for_a_snapshot: true, ..spill })
    }

    fn reserve(&mut self, record: &[u8]) -> io::Result<()> {
        let length = HEADER_BYTES + record.len() as u64;
        if self.used() + length > self.capacity {
            return Err(ErrorKind::FileTooLarge.into());
        }
        self.make_room(self.written + length, free_bytes)
    }

    /// Other groups' files grow at the same time, so what was free when this one was made says little.
    fn make_room(&mut self, end: u64, free: impl Fn(&File) -> Option<u64>) -> io::Result<()> {
        let length = end.min(self.capacity);
        if length > self.allowed {
            let to_leave = match self.is_for_a_snapshot {
                true if length > MAX_BYTES => length,
                true => RESERVE_BYTES,
                // A backlog that does not fit costs only time, so it must be the first to stop.
                false => RESERVE_BYTES + 2 * length,
            };
            if free(&self.file).is_some_and(|free| free < to_leave) {
                return Err(ErrorKind::StorageFull.into());
            }
            self.allowed = length + STEP_BYTES;
        }
        Ok(())
    }

    fn used(&self) -> u64 {
        self.written - self.read
    }

    fn write_at(&mut self, position: u64, bytes: &[u8]) -> io::Result<()> {
        let (head, wrapped) = bytes.split_at(self.seek(position, bytes.len())?);
        self.file.write_all(head)?;
        if !wrapped.is_empty() {
            self.write_at(0, wrapped)?;
        }
        Ok(())
    }

    fn read_at(&mut self, position: u64, bytes: &mut [u8]) -> io::Result<()> {
        let (head, wrapped) = bytes.split_at_mut(self.seek(position, bytes.len())?);
        self.file.read_exact(head)?;
        if !wrapped.is_empty() {
            self.read_at(0, wrapped)?;
        }
        Ok(())
    }

    /// Returns how many of `wanted` bytes lie before the wrap.
    fn seek(&mut self, position: u64, wanted: usize) -> io::Result<usize> {
        let offset = self.file.seek(SeekFrom::Start(position % self.capacity))?;
        Ok((self.capacity - offset).min(wanted as u64) as usize)
    }
}

/// The checksum covers the position, since a write that the disk has lost leaves an older record there.
fn header(position: u64, record: &[u8]) -> u64 {
    let mut checksum = crc32fast::Hasher::new();
    checksum.update(&position.to_le_bytes());
    checksum.update(record);
    u64::from(checksum.finalize()) << 32 | record.len() as u64
}

/// Half of the disk is left for notes, for other groups' snapshots, and for whatever else is on it.
fn snapshot_capacity(free_bytes: u64) -> u64 {
    MAX_BYTES.max(free_bytes / 2)
}

#[cfg(target_os = "linux")]
fn free_bytes(beside: &File) -> Option<u64> {
    // Some file systems have no size to report.
    let disk = rustix::fs::fstatvfs(beside).ok().filter(|disk| disk.f_blocks > 0)?;
    Some(disk.f_bavail.saturating_mul(disk.f_frsize))
}

#[cfg(not(target_os = "linux"))]
fn free_bytes(_beside: &File) -> Option<u64> {
    None
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn it_behaves_like_a_bounded_queue_and_leaves_no_file() {
        let dir = tempfile::tempdir().unwrap();
        let mut spill = SpillFile::create(dir.path(), 1000).unwrap();
        let mut model = VecDeque::<Bytes>::new();
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..5000 {
            if rng.u8(..100) < 45 && !model.is_empty() {
                assert_eq!(spill.pop().ok(), model.pop_front());
                continue;
            }
            let record: Bytes = (0..rng.usize(..200)).map(|_| rng.u8(..)).collect();
            let needed: usize = model.iter().chain([&record]).map(|r| 8 + r.len()).sum();
            assert_eq!(spill.push(&record).is_ok(), needed <= 1000);
            model.extend((needed <= 1000).then_some(record));
        }
        assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[test]
    fn a_record_with_any_bit_changed_is_an_error() {
        let dir = tempfile::tempdir().unwrap();
        for bit in 0..8 * (HEADER_BYTES + 4) {
            let mut spill = SpillFile::create(dir.path(), 1000).unwrap();
            (0..2).for_each(|_| spill.push(b"sold").unwrap());
            let mut byte = [0];
            spill.read_at(bit / 8, &mut byte).unwrap();
            spill.write_at(bit / 8, &[byte[0] ^ 1 << (bit % 8)]).unwrap();
            assert!(spill.pop().is_err(), "bit {bit}");
        }
    }

    #[test]
    fn an_older_record_that_a_lost_write_has_left_is_an_error() {
        let (dir, mut older) = (tempfile::tempdir().unwrap(), [0; HEADER_BYTES as usize + 4]);
        let mut spill = SpillFile::create(dir.path(), older.len() as u64).unwrap();
        spill.push(b"free").unwrap();
        spill.read_at(0, &mut older).unwrap();
        spill.pop().unwrap();
        spill.push(b"sold").unwrap();
        spill.write_at(0, &older).unwrap();
        assert!(spill.pop().is_err());
    }

    #[test]
    fn a_snapshot_may_take_half_of_a_large_disk() {
        assert_eq!([0, 3 * MAX_BYTES].map(snapshot_capacity), [MAX_BYTES, 3 * MAX_BYTES / 2]);
        let dir = tempfile::tempdir().unwrap();
        let spill = SpillFile::for_a_snapshot(dir.path()).unwrap();
        // Others may be using the disk meanwhile.
        assert!(spill.capacity >= MAX_BYTES.max(free_bytes(&spill.file).unwrap_or(0) / 4));
    }

    /// What is left of a disk once so many snapshots have grown on it, side by side, as far as they may.
    fn left_by(snapshots: usize, mut free: u64) -> u64 {
        let dir = tempfile::tempdir().unwrap();
        let capacity = snapshot_capacity(free);
        let open = |_| SpillFile { capacity, ..SpillFile::for_a_snapshot(dir.path()).unwrap() };
        let mut spills: VecDeque<_> = (0..snapshots).map(open).collect();
        while let Some(mut spill) = spills.pop_front() {
            spill.written += STEP_BYTES / 4;
            let fits = spill.written <= spill.capacity && free > 0;
            if fits && spill.make_room(spill.written, |_| Some(free)).is_ok() {
                free -= STEP_BYTES / 4;
                spills.push_back(spill);
            }
        }
        free
    }

    #[test]
    fn snapshots_that_grow_side_by_side_do_not_fill_the_disk() {
        assert!(left_by(2, 30 * MAX_BYTES) > 9 * MAX_BYTES);
        assert!((STEP_BYTES..=RESERVE_BYTES).contains(&left_by(1, MAX_BYTES / 2)));
        assert!((STEP_BYTES..=RESERVE_BYTES).contains(&left_by(10, MAX_BYTES)));
    }

    #[test]
    fn a_backlog_leaves_two_thirds_of_a_small_disk_to_the_snapshot() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), 120 * STEP_BYTES);
        let mut backlog = SpillFile::create(dir.path(), MAX_BYTES).unwrap();
        let mut ends = (0..disk).step_by(STEP_BYTES as usize / 4);
        let taken = ends.find(|&end| backlog.make_room(end, |_| Some(disk - end)).is_err());
        assert!(taken.is_some_and(|it| (disk / 4..=disk / 3).contains(&it)), "{taken:?}");
    }

    #[test]
    fn a_directory_that_cannot_be_made_is_an_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(SpillFile::create(&file.path().join("below"), 1000).is_err());
    }
}
