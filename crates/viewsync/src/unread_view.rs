//! Keeps the end of a stay from overtaking a view on its way to the application.
//!
//! The node never waits for the application, so a stay can end while its last view is still waiting
//! for its note, or is in another task or process. A sender would then be told that it is no member,
//! and afterwards read a view that says it is. Nor may the answer wait, since the application may be
//! hung. So until that view has been read, such sends are answered as in doubt, like those that were
//! under way. [`Event::Excluded`](crate::Event::Excluded) does wait, so that every send after it is refused.
//!
//! This is kept beside the node and not in it, because it must outlast the group and the server.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};

/// There is at most one, since a view comes only once everything before it has been acknowledged.
#[derive(Debug, Default)]
pub(crate) struct UnreadView(Mutex<Option<Unread>>);

#[derive(Debug, Default)]
struct Unread {
    /// The view's number among the group's events.
    position: u64,
    /// Who waits to hand out the end of the stay.
    reader: Option<Waker>,
}

impl UnreadView {
    /// Not for the first view of a stay: until it has read that, the application is no member anyway.
    pub fn begin(&self, position: u64) {
        self.lock().get_or_insert_default().position = position;
    }

    /// The application has read so many events, or never will.
    pub fn pass(&self, events: u64) {
        let unread = self.lock().take_if(|it| it.position <= events);
        unread.and_then(|it| it.reader).into_iter().for_each(Waker::wake);
    }

    pub fn exists(&self) -> bool {
        self.lock().is_some()
    }

    pub fn poll_read(&self, reader: Option<&Waker>) -> Poll<()> {
        let Some(unread) = &mut *self.lock() else { return Poll::Ready(()) };
        unread.reader = reader.cloned().or(unread.reader.take());
        Poll::Pending
    }

    fn lock(&self) -> MutexGuard<'_, Option<Unread>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
