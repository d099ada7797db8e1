//! A file that is written once, and gets its name only when it is whole.
//!
//! It is one run of records. The first is a label, `viewsync VERSION GROUP`. Every version must begin so.

use std::io::{self, BufReader, BufWriter, ErrorKind, Write};

use crate::copies::{self, Stamp};
use crate::dir::{Cursor, File};
use crate::files::Files;
use crate::record::{Run, damage};

const VERSION: &str = "1";
const SALT: u32 = u32::from_le_bytes(*b"view");
/// Larger records go between the caller and the file without a copy.
const BUFFER_BYTES: usize = 64 << 10;
/// A draft is synced as it grows. To write it all out at its end would hold up every commit on that disk.
const SYNC_EVERY_BYTES: u64 = 2 << 20;

/// A file on its way to the disk, under a name that nothing reads. Dropping it removes that name.
#[derive(Debug)]
pub(crate) struct Draft {
    files: Files,
    kind: &'static str,
    writer: BufWriter<Cursor>,
    /// `None` once a write has failed, so that a file with a gap can never be finished.
    run: Option<Run>,
    /// What goes at the end of the next record.
    stamp: Option<Vec<u8>>,
    slice_bytes: u64,
    synced_bytes: u64,
    /// Another file has been given its name.
    is_exchanged: bool,
}

impl Draft {
    pub fn stamped(files: &Files, kind: &'static str) -> io::Result<Draft> {
        let mut draft = Draft::over(files.dir.create(&files.name(kind))?, files, kind)?;
        draft.stamp = Some(copies::head_stamp_of(&*draft.writer.get_ref().file)?);
        Ok(draft)
    }

    /// Writes over the file of that kind, so as to use the room that it has.
    pub fn over(file: Box<dyn File>, files: &Files, kind: &'static str) -> io::Result<Draft> {
        let writer = BufWriter::with_capacity(BUFFER_BYTES, Cursor::new(file));
        let mut draft = Draft {
            files: files.clone(),
            kind,
            writer,
            run: Some(Run::new(SALT)),
            stamp: None,
            slice_bytes: SYNC_EVERY_BYTES,
            synced_bytes: 0,
            is_exchanged: false,
        };
        draft.append(format!("viewsync {VERSION} {}", files.group).as_bytes())?;
        Ok(draft)
    }

    pub fn append(&mut self, record: &[u8]) -> io::Result<()> {
        let mut run = self.take_run()?;
        match self.stamp.take() {
            Some(stamp) => run.write(&mut self.writer, &[record, &stamp].concat())?,
            None => run.write(&mut self.writer, record)?,
        }
        let Cursor { file, offset } = self.writer.get_mut();
        if *offset - self.synced_bytes >= self.slice_bytes {
            file.sync()?;
            self.synced_bytes = *offset;
        }
        self.run = Some(run);
        Ok(())
    }

    pub fn sync_every(&mut self, bytes: u64) {
        self.slice_bytes = bytes.min(SYNC_EVERY_BYTES);
    }

    pub fn written_bytes(&self) -> u64 {
        self.writer.get_ref().offset + self.writer.buffer().len() as u64
    }

    /// Syncs it, and renames it. The caller syncs the directory.
    pub fn finish_as(mut self, kind: &str) -> io::Result<()> {
        self.end()?;
        self.files.dir.rename(&self.files.name(self.kind), &self.files.name(kind))
    }

    /// Likewise, but the file that it replaces becomes the room for the next draft, if it [can](crate::Dir::exchange).
    /// Returns whether it has. Nothing may be written there until the directory is synced.
    pub fn exchange_with(mut self, kind: &str) -> io::Result<bool> {
        self.end()?;
        let (own, other) = (self.files.name(self.kind), self.files.name(kind));
        self.files.dir.exchange(&own, &other).inspect(|&it| self.is_exchanged = it)
    }

    fn end(&mut self) -> io::Result<()> {
        self.take_run()?.end(&mut self.writer)?;
        self.writer.flush()?;
        let Cursor { file, offset } = self.writer.get_mut();
        file.truncate(*offset)?;
        file.sync()
    }

    fn take_run(&mut self) -> io::Result<Run> {
        self.run.take().ok_or_else(|| io::Error::other("an earlier write to the file failed"))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // Only to free its room. The next draft replaces one that stays.
        if !self.is_exchanged {
            let _ = self.files.dir.remove(&self.files.name(self.kind));
        }
    }
}

/// A file's records, in order. Each is checked as it is read, and an error is the last item.
#[derive(Debug)]
pub struct Records {
    reader: BufReader<Cursor>,
    /// A record that has been read ahead.
    head: Option<Vec<u8>>,
    run: Option<Run>,
}

impl Records {
    pub(crate) fn open(files: &Files, kind: &str) -> io::Result<Records> {
        let file = files.dir.open(&files.name(kind))?;
        let reader = BufReader::with_capacity(BUFFER_BYTES, Cursor::new(file));
        let mut records = Records { reader, head: None, run: Some(Run::new(SALT)) };
        let label = records.require()?;
        match String::from_utf8_lossy(&label).split(' ').collect::<Vec<_>>()[..] {
            ["viewsync", VERSION, group] if *group == *files.group => Ok(records),
            ["viewsync", version, ..] if version != VERSION => Err(io::Error::new(
                ErrorKind::Unsupported,
                format!("it has format {version}, and this build reads only format {VERSION}"),
            )),
            _ => Err(damage("it is not this group's file")),
        }
    }

    /// Opens a file that was [stamped](Draft::stamped).
    pub(crate) fn open_stamped(files: &Files, kind: &str) -> io::Result<(Records, Stamp)> {
        let mut records = Records::open(files, kind)?;
        let mut head = records.require()?;
        let stamp = copies::unstamp(&mut head, &*records.reader.get_ref().file)?;
        Ok((Records { head: Some(head), ..records }, stamp))
    }

    /// The size of the whole file.
    pub fn file_bytes(&self) -> io::Result<u64> {
        self.reader.get_ref().file.size()
    }

    /// The next record, which must be there.
    pub(crate) fn require(&mut self) -> io::Result<Vec<u8>> {
        self.next().unwrap_or_else(|| Err(damage("it has too few records")))
    }

    /// Checks the rest of the file.
    pub(crate) fn verify(mut self) -> io::Result<()> {
        self.try_for_each(|record| record.map(drop))
    }
}

impl Iterator for Records {
    type Item = io::Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Some(head) = self.head.take() {
            return Some(Ok(head));
        }
        let mut run = self.run.take()?;
        let record = run.read(&mut self.reader).transpose()?;
        self.run = record.is_ok().then_some(run);
        Some(record)
    }
}
