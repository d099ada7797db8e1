//! Everything that one server process writes to. A process that cannot record must not go on, so
//! errors here are panics.

use std::fmt::Arguments;
use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;

use super::brief::Brief;
use crate::clock::{Clock, Micros};
use crate::plan::layout::group_name;
use crate::record::board::{Board, Gauge};
use crate::record::history::History;
use crate::record::life::{Ending, NOTES, News, Note, Violation};
use crate::record::lines;
use crate::record::tape::{Entry, Tape};

/// One fault in the library can break a promise a million times a second.
const MOST_VIOLATIONS: u32 = 10;

pub struct Recorder {
    pub clock: Clock,
    pub board: Board,
    name: String,
    notes: File,
    tape: Mutex<Tape>,
    history: Option<Mutex<History>>,
    violations: AtomicU32,
}

impl Recorder {
    pub fn create(folder: &Path, brief: &Brief) -> Result<Recorder> {
        Ok(Recorder {
            clock: brief.clock,
            board: Board::open(folder)?,
            name: brief.name.clone(),
            notes: lines::open_to_append(&folder.join(NOTES))?,
            tape: Mutex::new(Tape::create(folder)?),
            history: brief.history.as_deref().map(History::create).transpose()?.map(Mutex::new),
            violations: AtomicU32::new(0),
        })
    }

    /// Writes a note, and with it the history so far.
    pub fn note(&self, at: Micros, group: usize, news: News) {
        self.write(&Note::MemberSlot { at, group, news });
    }

    pub fn broken(&self, group: usize, promise: &str, what: Arguments<'_>) {
        if self.violations.load(Ordering::Relaxed) < MOST_VIOLATIONS {
            self.violations.fetch_add(1, Ordering::Relaxed);
            let evidence = format!("{}: {} {what}", group_name(group), self.name);
            let violation = Violation { promise: promise.into(), evidence };
            self.note(self.clock.now(), group, News::Broken(violation));
        }
    }

    pub fn tape(&self, entry: Entry) {
        lock(&self.tape).append(entry).expect("the tape can be written");
    }

    pub fn keeps_history(&self) -> bool {
        self.history.is_some()
    }

    /// Adds a line to the history, if there is one. `keys` follow `"ev":`.
    pub fn tell(&self, at: Micros, group: usize, me: &str, keys: Arguments<'_>) {
        self.with_history(|history| {
            history.write(at, format_args!(r#""group":"g{group}","me":"{me}","ev":{keys}"#))
        });
    }

    pub fn end(&self, ending: Ending) {
        let at = self.clock.now();
        self.with_history(|history| history.write(at, format_args!(r#""ev":"end""#)));
        self.write(&Note::End { at, ending });
    }

    fn write(&self, note: &Note) {
        self.with_history(History::flush);
        lines::append(&self.notes, note).expect("a note can be written");
        self.board.add(Gauge::Notes, 1);
    }

    fn with_history(&self, write: impl FnOnce(&mut History) -> std::io::Result<()>) {
        if let Some(history) = &self.history {
            write(&mut lock(history)).expect("the history can be written");
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
