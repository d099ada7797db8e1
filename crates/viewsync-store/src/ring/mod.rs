//! One file in front of all of a server's logs, so that a commit is one write and one sync, which its groups share.
//!
//! | file | what it is |
//! | --- | --- |
//! | `ring@ID.log-ring` | the ring, which is written over in laps. `sectors.rs` has its format |
//! | `ring@ID.end-…` | its end mark |
//!
//! A log [joins](crate::log::Writer::use_ring) a ring by naming it in its own end mark. Records that it then
//! [takes in](crate::log::Intake) are confirmed once the ring has them. They also wait in memory, from where they are
//! **drained** to the log. So the ring is read only when a log that names it is opened.
//!
//! A ring lasts as long as its process, or until anything fails. It is then **closed**: nothing in it changes any
//! more, its logs drain and leave it, and it is deleted once none names it. Logs work without one, at two syncs a commit.

pub(crate) mod entries;
mod mark;
mod rings;
mod sectors;

use std::collections::VecDeque;
use std::fmt;
use std::io;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;

pub use entries::Done;
pub use rings::Rings;
pub(crate) use rings::Undrained;

use crate::dir::{File, PAGE_BYTES, lock};
use crate::files::Files;
use crate::ticket::Ticket;
use entries::{Queues, Taken};
use mark::{Extent, Mark};
use sectors::{Shape, pages_for};

const PAGES: &str = "log-ring";
const LEAST_PAGES: u64 = 16;
const MOST_PAGES: u64 = 1 << 16;
/// A cloud disk splits a request of more than 256 KiB.
const WRITE_BYTES: usize = 224 << 10;
/// What one lane may put in a write.
const TURN_BYTES: usize = 128 << 10;
/// A lane that has more than this waiting is better off in its own log, where it is written once.
const BACKLOG_BYTES: usize = 512 << 10;
/// A new ring is synced as it is filled, so that commits beside it wait little.
const FILL_PAGES: u64 = 128;

/// A ring that this process has made. Any thread may call it.
pub struct Ring {
    files: Files,
    shape: Shape,
    /// Held while it is renamed. Take it before `state`.
    mark: Mutex<Mark>,
    /// Never held while the disk works.
    state: Mutex<State>,
    has_landed: Condvar,
}

/// Positions are in pages, and `free <= tail <= synced <= head`.
struct State {
    queues: Queues,
    flights: VecDeque<Flight>,
    idle_writers: Vec<Handle>,
    busy_writers: usize,
    lanes: u32,
    /// No start will read anything before this, so it may be written over.
    free: u64,
    /// As the mark says, synced or not.
    tail: u64,
    synced: u64,
    head: u64,
    /// When the mark's end last moved.
    moved_at: Instant,
    /// The same, for the name that a power cut would leave it. Only a copy from before then would be noticed.
    synced_move_at: Instant,
    /// Whether nothing has been confirmed since it was last freed.
    is_at_rest: bool,
    is_closed: bool,
}

struct Flight {
    end: u64,
    is_synced: bool,
    appends: Vec<Done>,
}

/// Each writer has its own, so that each is told of a failed sync.
struct Handle {
    file: Box<dyn File>,
    taken: Taken,
    buffer: Vec<u8>,
}

/// A write that has its place in the ring. To drop it unfinished closes the ring.
pub struct Write<'a> {
    ring: &'a Ring,
    handle: Option<Handle>,
    at: u64,
    synced: u64,
    has_succeeded: bool,
}

/// So many pages of the buffer, aligned as a write past the kernel's cache needs.
fn aligned(buffer: &mut Vec<u8>, pages: u64) -> &mut [u8] {
    let bytes = pages as usize * PAGE_BYTES;
    buffer.resize(buffer.len().max(bytes + PAGE_BYTES), 0);
    let start = buffer.as_ptr().align_offset(PAGE_BYTES);
    &mut buffer[start..][..bytes]
}

impl Ring {
    fn create(files: Files, id: u32, bytes: u64, writers: usize) -> io::Result<Ring> {
        let pages = (bytes / PAGE_BYTES as u64).clamp(LEAST_PAGES, MOST_PAGES);
        let (shape, name, mut buffer) = (Shape { id, pages }, files.name(PAGES), Vec::new());
        let mut file = files.dir.create(&name)?;
        file.keep_in_place();
        file.bypass_cache();
        for at in (0..pages).step_by(FILL_PAGES as usize) {
            let blanks = aligned(&mut buffer, FILL_PAGES.min(pages - at));
            shape.blank(at, blanks);
            file.write_pages(blanks, at * PAGE_BYTES as u64)?;
            file.sync()?;
        }
        let mark = Mark::create(&files, Extent { pages, tail: pages, end: pages })?;
        files.dir.sync()?;
        let open = |_| {
            let mut file = files.dir.edit(&name)?;
            file.bypass_cache();
            Ok(Handle { file, taken: Taken::default(), buffer: Vec::new() })
        };
        let now = Instant::now();
        let state = State {
            queues: Queues::default(),
            flights: VecDeque::new(),
            idle_writers: (0..writers).map(open).collect::<io::Result<_>>()?,
            busy_writers: 0,
            lanes: 0,
            free: pages,
            tail: pages,
            synced: pages,
            head: pages,
            moved_at: now,
            synced_move_at: now,
            is_at_rest: true,
            is_closed: false,
        };
        Ok(Ring {
            files,
            shape,
            mark: mark.into(),
            state: state.into(),
            has_landed: Condvar::new(),
        })
    }

    /// The size of its file.
    pub fn bytes(&self) -> u64 {
        self.shape.pages * PAGE_BYTES as u64
    }

    fn at_most(&self, bytes: usize) -> usize {
        bytes.min(self.bytes() as usize / 16)
    }

    /// A record that is begun goes in whole.
    fn most_write_pages(&self) -> u64 {
        pages_for(self.at_most(WRITE_BYTES) + self.at_most(BACKLOG_BYTES))
    }

    fn can_write_at(&self, at: u64, free: u64) -> bool {
        at + self.most_write_pages() <= free + self.shape.pages
    }

    /// A new lane's ticket, with the count 0.
    pub(crate) fn issue_ticket(&self) -> Option<Ticket> {
        let mut state = lock(&self.state);
        state.lanes = state.lanes.checked_add(1).filter(|_| !state.is_closed)?;
        Some(Ticket { ring: self.shape.id, lane: state.lanes, count: 0 })
    }

    /// Queues records that are numbered from the ticket's count on, unless that would be a backlog, or they might have
    /// to wait for the ring to be freed.
    pub(crate) fn offer(&self, ticket: Ticket, records: &[Bytes], done: Done) -> bool {
        let bytes: usize = records.iter().map(|it| entries::bytes_for(it)).sum();
        let mut state = lock(&self.state);
        let fits = state.queues.bytes_of(ticket.lane) + bytes <= self.at_most(BACKLOG_BYTES);
        // Twice, since it may take several writes, and each is rounded up.
        let pages = 2 * pages_for(state.queues.bytes() + bytes);
        let is_taken =
            fits && self.can_write_at(state.head + pages, state.free) && !state.is_closed;
        if is_taken {
            state.queues.push(ticket.lane, ticket.count, records, done);
        }
        is_taken
    }

    /// All that the lane has queued is in its log.
    pub(crate) fn forget(&self, lane: u32) {
        lock(&self.state).queues.forget(lane);
    }

    /// Whether anything waits for a write.
    pub fn has_waiting(&self) -> bool {
        !lock(&self.state).queues.is_empty()
    }

    /// Begins the next write, unless nothing waits, every writer is busy, or the ring needs [freeing](Ring::free).
    pub fn begin_write(&self) -> Option<Write<'_>> {
        let mut state = lock(&self.state);
        let State { head: at, synced, free, .. } = *state;
        if state.queues.is_empty() || !self.can_write_at(at, free) {
            return None;
        }
        let mut handle = state.idle_writers.pop()?;
        let (turn_bytes, write_bytes) = (self.at_most(TURN_BYTES), self.at_most(WRITE_BYTES));
        let appends = state.queues.take(&mut handle.taken, turn_bytes, write_bytes);
        let end = at + pages_for(handle.taken.bytes);
        state.flights.push_back(Flight { end, is_synced: false, appends });
        (state.head, state.busy_writers) = (end, state.busy_writers + 1);
        Some(Write { ring: self, handle: Some(handle), at, synced, has_succeeded: false })
    }

    /// Answers the appends of each synced write that no unsynced one precedes.
    fn land(&self, end: u64, oldest_mark: Duration) -> io::Result<Duration> {
        let mut mark = lock(&self.mark);
        let mut state = lock(&self.state);
        state.flights.iter_mut().filter(|it| it.end == end).for_each(|it| it.is_synced = true);
        let count = state.flights.iter().take_while(|it| it.is_synced).count();
        let landed = Vec::from_iter(state.flights.drain(..count));
        let Some(&Flight { end, .. }) = landed.last() else { return Ok(Duration::ZERO) };
        (state.synced, state.is_at_rest) = (end, false);
        drop(state);
        let extent = Extent { end, ..mark.extent };
        mark.set(&self.files, extent)?;
        lock(&self.state).moved_at = Instant::now();
        // Under the mark's lock, so that no later write is answered first.
        let began = Instant::now();
        if self.unsynced_mark_age() >= Some(oldest_mark) {
            self.sync_mark()?;
        }
        let mark_took = began.elapsed();
        drop(mark);
        landed.into_iter().flat_map(|it| it.appends).for_each(|done| done());
        Ok(mark_took)
    }

    /// Whether writes will soon have to wait unless it is [freed](Ring::free).
    pub fn is_filling(&self) -> bool {
        let State { free, tail, synced, head, .. } = *lock(&self.state);
        let quarter = self.shape.pages / 4;
        synced - tail >= quarter || free < tail && head - free >= 5 * quarter / 2
    }

    /// Whether nothing has been confirmed since it was last [freed](Ring::free).
    pub fn is_at_rest(&self) -> bool {
        lock(&self.state).is_at_rest
    }

    /// The age of the oldest copy that could be put back unnoticed after a power cut now, and lack a confirmed write.
    pub fn unsynced_mark_age(&self) -> Option<Duration> {
        let State { moved_at, synced_move_at, .. } = *lock(&self.state);
        (synced_move_at < moved_at).then(|| synced_move_at.elapsed())
    }

    /// Syncs the mark's record of all that has been confirmed. Writes go on meanwhile. A failure closes the ring.
    pub fn sync_mark(&self) -> io::Result<()> {
        let moved_at = lock(&self.state).moved_at;
        self.files.dir.sync().inspect_err(|_| self.close())?;
        let mut state = lock(&self.state);
        state.synced_move_at = state.synced_move_at.max(moved_at);
        Ok(())
    }

    /// Moves the tail up to all that has been confirmed, and syncs the mark's record of that having been confirmed.
    /// The room comes back at the next call, which syncs the new tail. A failure closes the ring.
    ///
    /// `settle_all` must [settle](crate::log::Writer::settle) each open log that uses the ring. Call it from one thread.
    pub fn free(&self, settle_all: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        // Under the mark's lock, so that the mark says as much.
        let Extent { tail: old_tail, end: tail, .. } = {
            let mark = lock(&self.mark);
            lock(&self.state).is_at_rest = true;
            mark.extent
        };
        let free = || {
            settle_all()?;
            self.sync_mark()?;
            let mut mark = lock(&self.mark);
            // A log that has failed will look for its records here.
            if self.is_closed() {
                return Ok(());
            }
            let extent = Extent { tail, ..mark.extent };
            mark.set(&self.files, extent)?;
            let mut state = lock(&self.state);
            (state.free, state.tail) = (old_tail, tail);
            Ok(())
        };
        free().inspect_err(|_| self.close())
    }

    /// Begins no more writes, and drops the [`Done`] of each append that it has yet to answer.
    pub fn close(&self) {
        let mut state = lock(&self.state);
        (state.is_closed, state.queues, state.flights) = (true, Queues::default(), VecDeque::new());
        // An open file would keep its room after it had lost its name.
        state.idle_writers.clear();
    }

    /// Closes it, and waits until its files have stopped changing.
    pub fn close_and_wait(&self) {
        self.close();
        let idle = self.has_landed.wait_while(lock(&self.state), |it| it.busy_writers > 0);
        drop(idle.unwrap_or_else(PoisonError::into_inner));
        drop(lock(&self.mark));
    }

    /// Whether it has been [closed](Ring::close), by a caller or by a failure.
    pub fn is_closed(&self) -> bool {
        lock(&self.state).is_closed
    }
}

impl Write<'_> {
    /// Writes and syncs it, and answers what can be answered. A failure closes the ring.
    ///
    /// If a power cut would take the mark back by `oldest_mark` or more, as after a rest, it syncs that first. Otherwise
    /// a copy of that age could be put back unnoticed. Returns how long that sync took.
    pub fn finish(mut self, oldest_mark: Duration) -> io::Result<Duration> {
        let Handle { file, taken, buffer } =
            self.handle.as_mut().expect("it is taken only by the drop");
        let (shape, count) = (self.ring.shape, pages_for(taken.bytes));
        let pages = aligned(buffer, count);
        shape.encode(self.at, self.synced, taken.bytes, pages, |it| taken.move_to(it));
        let first = self.at % shape.pages;
        let (before_end, wrapped) =
            pages.split_at(count.min(shape.pages - first) as usize * PAGE_BYTES);
        for (part, page) in [(before_end, first), (wrapped, 0)] {
            if !part.is_empty() {
                file.write_pages(part, page * PAGE_BYTES as u64)?;
                file.sync()?;
            }
        }
        file.check_name()?;
        let mark_took = self.ring.land(self.at + count, oldest_mark)?;
        self.has_succeeded = true;
        Ok(mark_took)
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        if !self.has_succeeded {
            self.ring.close();
        }
        let mut state = lock(&self.ring.state);
        state.busy_writers -= 1;
        if state.is_closed {
            self.ring.has_landed.notify_all();
        } else {
            state.idle_writers.extend(self.handle.take());
        }
    }
}

impl fmt::Debug for Ring {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.shape.fmt(f)
    }
}

/// A log's hold on a ring.
#[derive(Debug, Clone)]
pub(crate) struct Lane {
    pub ring: Arc<Ring>,
    pub ticket: Ticket,
}
