//! All that this crate asks of a disk.

use std::fmt::Debug;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

/// The most that a torn write damages around itself.
pub(crate) const PAGE_BYTES: usize = 4 << 10;
/// The least that a disk writes whole.
pub(crate) const SECTOR_BYTES: usize = 512;

/// A directory of files.
///
/// A power cut may undo any change of names since the last [`Dir::sync`], and may drop or garble any
/// 4 KiB page that was written since its file's last [`File::sync`]. A rename is never half done.
pub trait Dir: Debug + Send + Sync {
    /// The names of its files, in order.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Those of them that begin so. It should not take longer for the others, since each group asks for its own.
    /// It may lack a file that another program has made since the last [`Dir::list`].
    fn list_starting_with(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.list()?.into_iter().filter(|it| it.starts_with(prefix)).collect())
    }

    /// Makes an empty file, in place of any that has the name.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;

    /// Opens a file for reading.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;

    /// Says that a file will soon be read whole, so that the disk can begin.
    fn read_ahead(&self, _name: &str) {}

    /// Opens a file for reading and writing.
    fn edit(&self, name: &str) -> io::Result<Box<dyn File>>;

    /// Renames a file, in place of any that has the new name. It stays open for those who have it open.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Gives two files each other's names, in one step. If its file system cannot, this is a [rename](Dir::rename), and
    /// returns false.
    fn exchange(&self, from: &str, to: &str) -> io::Result<bool> {
        self.rename(from, to).map(|()| false)
    }

    /// Removes a file.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes the present names survive a power cut.
    #[track_caller]
    fn sync(&self) -> io::Result<()>;

    /// The room that is left on its disk.
    fn free_bytes(&self) -> io::Result<u64>;
}

/// An open file.
pub trait File: Debug + Send {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;

    /// Reads some bytes, and says how many. That is none at the end.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;

    /// Writes all the bytes. If it fails, it may have written some. If the process is killed meanwhile, the first
    /// page has been written only if all have, so that a kill is never taken for damage.
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Writes whole pages in one request, from memory that is aligned to a page. A power cut before the next sync
    /// leaves each of their sectors old or new, and may garble one page.
    fn write_pages(&mut self, pages: &[u8], offset: u64) -> io::Result<()>;

    /// Asks that its writes skip the kernel's cache, so that one handle's sync does not wait for another's pages.
    /// Write only with [`File::write_pages`] afterwards.
    fn bypass_cache(&mut self) {}

    /// Lengthens it to this many bytes with zeros, and takes the room for them on the disk.
    fn allocate(&mut self, size: u64) -> io::Result<()>;

    /// Asks that writing over it take no new room, if its file system has the choice. Call it while it is empty.
    fn keep_in_place(&mut self) {}

    /// Whether a new file could be kept in place, and this one is not.
    fn has_missed_keep_in_place(&self) -> bool {
        false
    }

    /// Shortens it to this many bytes.
    fn truncate(&mut self, size: u64) -> io::Result<()>;

    /// Makes its contents survive a power cut. After a failure, a later success proves nothing: the
    /// kernel may have dropped the pages that it could not write.
    #[track_caller]
    fn sync(&mut self) -> io::Result<()>;

    /// When it was made, if its file system says.
    fn birth(&self) -> io::Result<Option<SystemTime>> {
        Ok(None)
    }

    /// Fails if it is known that the name by which it was opened no longer leads to it.
    fn check_name(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Whether a call failed for lack of room.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Reads or writes a file from its start.
#[derive(Debug)]
pub(crate) struct Cursor {
    pub file: Box<dyn File>,
    pub offset: u64,
}

impl Cursor {
    pub fn new(file: Box<dyn File>) -> Cursor {
        Cursor { file, offset: 0 }
    }
}

impl io::Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&read| self.offset += read as u64)
    }
}

impl io::Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_at(bytes, self.offset)?;
        self.offset += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
