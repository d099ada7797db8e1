//! Keeps the end of a stay from overtaking a view on its way to the application.
//!
//! The node never waits for the application, so a stay can end while its last view is still waiting
//! for its note, or is in another task or process. A sender would then be told that it is no member,
//! and afterwards read a view that says it is. So until that view has been acknowledged, sends are not
//! refused for that reason and [`Event::Excluded`](crate::Event::Excluded) is not handed out. The
//! event waits too so that an application may, on reading it, wait for all its sends' answers.
//!
//! This is kept beside the node and not in it, because it must outlast the group and the server.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};

use viewsync_proto::{Outcome, Refusal};

use crate::answer::Answer;

/// There is at most one, since a view comes only once everything before it has been acknowledged.
#[derive(Debug, Default)]
pub(crate) struct UnreadView(Mutex<Option<Behind>>);

/// What waits behind the view.
#[derive(Debug, Default)]
struct Behind {
    /// The view's number among the group's events.
    position: u64,
    refused: Vec<Answer<Outcome>>,
    has_delayed_a_send: bool,
    reader: Option<Waker>,
}

impl UnreadView {
    /// Not for the first view of a stay: until it has read that, the application is no member anyway.
    pub fn begin(&self, position: u64) {
        self.lock().get_or_insert_default().position = position;
    }

    /// So many events will not be read any more. Returns whether sends should now be tried again.
    pub fn pass(&self, events: u64) -> bool {
        let Some(behind) = self.lock().take_if(|it| it.position <= events) else { return false };
        behind.refused.iter().for_each(refuse);
        behind.reader.into_iter().for_each(Waker::wake);
        behind.has_delayed_a_send
    }

    /// Refuses sends that were still queued when the stay ended, now or once the view has been read.
    pub fn refuse(&self, answer: Answer<Outcome>) {
        match &mut *self.lock() {
            Some(behind) => behind.refused.push(answer),
            None => refuse(&answer),
        }
    }

    /// For a new send that the node has refused: returns whether it must wait instead.
    pub fn delay_send(&self) -> bool {
        self.lock().as_mut().map(|it| it.has_delayed_a_send = true).is_some()
    }

    pub fn is_delaying_sends(&self) -> bool {
        self.lock().as_ref().is_some_and(|it| it.has_delayed_a_send)
    }

    pub fn poll_read(&self, reader: Option<&Waker>) -> Poll<()> {
        let Some(behind) = &mut *self.lock() else { return Poll::Ready(()) };
        behind.reader = reader.cloned().or(behind.reader.take());
        Poll::Pending
    }

    fn lock(&self) -> MutexGuard<'_, Option<Behind>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn refuse(answer: &Answer<Outcome>) {
    answer.settle(Outcome::Refused(Refusal::NotMember));
}
