//! A directory of the operating system's.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::fs::{
    CWD, FallocateFlags, IFlags, OFlags, RenameFlags, fallocate, fcntl_setfl, ioctl_getflags,
    ioctl_setflags, renameat_with,
};
use rustix::io::Errno;

use crate::dir::{Dir, File, PAGE_BYTES};
use crate::local;

/// The year 2001.
const EARLIEST_BIRTH_S: u64 = 1_000_000_000;
/// Five years.
const CLOCK_PUT_BACK_S: u64 = 5 * 365 * 86_400;

/// A directory on a real disk. It is made along with its first file, and is empty until then.
/// The files hold users' data, so only their owner can read them.
#[derive(Debug, Clone)]
pub struct RealDir(PathBuf);

impl RealDir {
    /// It does not touch the disk.
    pub fn new(path: impl Into<PathBuf>) -> RealDir {
        RealDir(path.into())
    }

    /// Makes a directory and any missing parents, with mode 0700, so that they survive a power cut.
    /// One that exists keeps its mode, since it may be shared.
    pub fn make(path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|it| !it.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        path.ancestors().skip(1).take(missing).try_for_each(|it| fs::File::open(it)?.sync_all())
    }

    /// Whether a state here is known to be open for writing. That gives away a server of 0.2.0, which takes no lock.
    pub fn has_writer(&self) -> io::Result<bool> {
        let takes_records = |name: &&String| {
            let kind = name.rsplit_once('.').map_or("", |(_, kind)| kind);
            kind == crate::saved::DRAFT || crate::log::is_ours(kind)
        };
        let names = self.list()?;
        // Whatever keeps a file from being opened is reported when it is read.
        let mut files =
            names.iter().filter(takes_records).flat_map(|it| fs::File::open(self.0.join(it)));
        Ok(files.any(local::has_writer))
    }
}

fn is_missing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

impl Dir for RealDir {
    fn list(&self) -> io::Result<Vec<String>> {
        let entries: Vec<_> = match fs::read_dir(&self.0) {
            Err(error) if is_missing(&error) => Vec::new(),
            listing => listing?.collect::<Result<_, _>>()?,
        };
        let mut names: Vec<_> =
            entries.iter().filter_map(|it| it.file_name().into_string().ok()).collect();
        names.sort();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        RealDir::make(&self.0)?;
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(true).mode(0o600);
        Ok(Box::new(options.open(self.0.join(name))?))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(fs::File::open(self.0.join(name))?))
    }

    fn read_ahead(&self, name: &str) {
        // Whatever is wrong with the file, the read itself reports.
        if let Ok(file) = fs::File::open(self.0.join(name)) {
            _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::WillNeed);
        }
    }

    fn edit(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(OpenOptions::new().read(true).write(true).open(self.0.join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn exchange(&self, from: &str, to: &str) -> io::Result<bool> {
        match renameat_with(CWD, self.0.join(from), CWD, self.0.join(to), RenameFlags::EXCHANGE) {
            // As on NFS.
            Err(Errno::INVAL | Errno::OPNOTSUPP | Errno::NOSYS) => {
                self.rename(from, to).map(|()| false)
            }
            exchanged => Ok(exchanged.map(|()| true)?),
        }
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        match fs::File::open(&self.0) {
            Err(error) if is_missing(&error) => Ok(()),
            dir => dir?.sync_all(),
        }
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(rustix::fs::statvfs(&self.0).map(|it| it.f_bavail.saturating_mul(it.f_frsize))?)
    }
}

fn lengthen_with_zeros(file: &fs::File, size: u64) -> io::Result<()> {
    let zeros = vec![0; 256 * PAGE_BYTES];
    (file.size()?..size).step_by(zeros.len()).try_for_each(|offset| {
        file.write_all_at(&zeros[..(size - offset).min(zeros.len() as u64) as usize], offset)
    })
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        FileExt::read_at(self, buffer, offset)
    }

    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (first, rest) = bytes.split_at(bytes.len().min(PAGE_BYTES));
        self.write_all_at(rest, offset + first.len() as u64)?;
        self.write_all_at(first, offset)
    }

    fn write_pages(&mut self, pages: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(pages, offset)
    }

    fn bypass_cache(&mut self) {
        // A file system that has no such choice refuses it.
        _ = fcntl_setfl(&*self, OFlags::DIRECT);
    }

    fn allocate(&mut self, size: u64) -> io::Result<()> {
        // To ask again for what it has would cost as much as the whole file on some file systems.
        let had = self.size()?.min(size.saturating_sub(1));
        match fallocate(&*self, FallocateFlags::empty(), had, size - had) {
            // As on ext3, and on NFS before 4.2.
            Err(Errno::OPNOTSUPP | Errno::NOSYS) => lengthen_with_zeros(self, size),
            allocated => Ok(allocated?),
        }
    }

    fn keep_in_place(&mut self) {
        // Only btrfs has this flag. Other file systems refuse it.
        _ = ioctl_getflags(&*self).and_then(|it| ioctl_setflags(&*self, it | IFlags::NOCOW));
    }

    fn has_missed_keep_in_place(&self) -> bool {
        local::is_btrfs(self) && ioctl_getflags(self).is_ok_and(|it| !it.contains(IFlags::NOCOW))
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }

    fn birth(&self) -> io::Result<Option<SystemTime>> {
        let metadata = self.metadata()?;
        let is_real = |&it: &SystemTime| {
            it != UNIX_EPOCH && (can_be_a_birth(it, metadata.ctime()) || !local::is_btrfs(self))
        };
        Ok(metadata.created().ok().filter(is_real))
    }
}

/// Until a fix of August 2025, a power cut gave btrfs's synced files whatever bytes lay in its log for a birth. A copy has a true
/// one, so it still shows unless a clock was decades behind, or has since been put back by years.
fn can_be_a_birth(birth: SystemTime, changed_at_s: i64) -> bool {
    let seconds = birth.duration_since(UNIX_EPOCH).map(|it| it.as_secs());
    let latest = changed_at_s.unsigned_abs().saturating_add(CLOCK_PUT_BACK_S);
    seconds.is_ok_and(|it| (EARLIEST_BIRTH_S..=latest).contains(&it))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_a_time_that_no_clock_can_have_shown_is_no_birth() {
        let (now, year) = (1_800_000_000, 365 * 86_400);
        let can_be = |it| can_be_a_birth(UNIX_EPOCH + Duration::from_secs(it), now as i64);
        assert_eq!([now - 10 * year, now, now + year].map(can_be), [true; 3]);
        assert_eq!([7, 1 << 24, 1 << 32, 1 << 56].map(can_be), [false; 4]);
    }
}
