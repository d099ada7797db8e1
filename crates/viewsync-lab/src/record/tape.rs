//! What became of every send, and when: a file that a server appends to through memory.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Release;

use super::words::Words;
use crate::clock::Micros;

const ENTRY_WORDS: usize = 3;
/// Only this many entries are mapped at once, so the tape adds little to the server's memory.
const MAPPED_ENTRIES: usize = 4096;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Sent by a closed loop, which has no schedule to be timed from.
    Issued = 1,
    Stable,
    Refused,
    InDoubt,
    Committed,
}

/// Consecutive sends that took the same step at the same moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Entry {
    pub group: usize,
    /// The place of the first in the schedule of this server's sends to the group.
    pub first: u64,
    pub count: u64,
    pub step: Step,
    pub at: Micros,
}

impl Entry {
    pub fn end(&self) -> u64 {
        self.first + self.count
    }
}

pub struct Tape {
    file: File,
    mapped: Words,
    written: usize,
}

impl Tape {
    pub fn create(folder: &Path) -> io::Result<Tape> {
        let file = File::create_new(folder.join("tape"))?;
        Ok(Tape { mapped: Words::map(&file, 0, MAPPED_ENTRIES * ENTRY_WORDS)?, file, written: 0 })
    }

    pub fn append(&mut self, entry: Entry) -> io::Result<()> {
        let words = &self.mapped[self.written % MAPPED_ENTRIES * ENTRY_WORDS..];
        words[0].store((entry.first << 8) as i64 | entry.step as i64, Release);
        words[1].store((entry.group as i64) << 32 | entry.count as i64, Release);
        // Never 0, and last: an entry that a kill cut short has no time.
        words[2].store(entry.at, Release);
        self.written += 1;
        if self.written.is_multiple_of(MAPPED_ENTRIES) {
            let first = self.written * ENTRY_WORDS;
            self.mapped = Words::map(&self.file, first, MAPPED_ENTRIES * ENTRY_WORDS)?;
        }
        Ok(())
    }
}

/// Reads the tape of a process that has ended.
pub fn read(folder: &Path) -> io::Result<Vec<Entry>> {
    let bytes = match std::fs::read(folder.join("tape")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        other => other?,
    };
    let entries = bytes.as_chunks::<8>().0.as_chunks::<ENTRY_WORDS>().0.iter().map_while(|words| {
        let [what, which, at] = words.map(u64::from_ne_bytes);
        let steps = [Step::Issued, Step::Stable, Step::Refused, Step::InDoubt, Step::Committed];
        let step = steps.into_iter().find(|&step| step as u8 == what as u8 && at != 0)?;
        let (group, count) = ((which >> 32) as usize, u64::from(which as u32));
        Some(Entry { group, first: what >> 8, count, step, at: at as Micros })
    });
    Ok(entries.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_can_be_read_without_the_writer_having_closed_or_flushed() {
        let folder = tempfile::tempdir().unwrap();
        let entry = |first| Entry { group: 7, first, count: 3, step: Step::Refused, at: 99 };
        let entries: Vec<Entry> = (0..2 * MAPPED_ENTRIES as u64 + 5).map(entry).collect();
        let mut tape = Tape::create(folder.path()).unwrap();
        entries.iter().for_each(|&entry| tape.append(entry).unwrap());
        assert_eq!(read(folder.path()).unwrap(), entries);
    }
}
