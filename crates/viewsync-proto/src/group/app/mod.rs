//! What the application hands in and waits for. All of it outlives any one view.

mod barrier;
mod captures;
mod inbox;
mod minority;
pub(crate) mod order;
mod outbox;
mod service_time;

pub(crate) use self::barrier::Barriers;
pub(crate) use self::inbox::{Done, Inbox, Unread};
use self::minority::Minority;
use self::outbox::Outbox;
use super::context::Context;
use crate::action::{BarrierId, Refusal, SendError, Ticket};
use crate::settings::{MAX_MESSAGE_BYTES, Settings};
use crate::status::{Counters, Phase};
use crate::view::ViewId;

pub(crate) struct App {
    pub inbox: Inbox,
    pub outbox: Outbox,
    pub barriers: Barriers,
    /// Whether the application can rejoin from its own state, with no `Reset`.
    pub allows_quick_return: bool,
    has_opened_gate: bool,
    pub is_disk_full: bool,
    /// The batch interval that the traffic last called for.
    pub batch_interval: std::time::Duration,
    pub uses_reserve: bool,
}

impl App {
    pub fn new(settings: &Settings) -> App {
        let (inbox, barriers, allows_quick_return, has_opened_gate) = Default::default();
        App {
            is_disk_full: false,
            batch_interval: Default::default(),
            uses_reserve: false,
            inbox,
            outbox: Outbox::new(settings),
            barriers,
            allows_quick_return,
            has_opened_gate,
        }
    }

    /// `current` is the view that this server is a member of, if any.
    #[inline]
    fn admit(&self, tie: Option<ViewId>, current: Option<ViewId>) -> Result<(), Refusal> {
        if !self.inbox.is_in_stay() {
            Err(Refusal::NotMember)
        } else if self.inbox.minority() != Minority::No {
            Err(Refusal::Minority)
        } else if tie.is_some() && tie != current {
            Err(Refusal::ViewEnded)
        } else {
            Ok(())
        }
    }

    #[inline]
    pub fn send(
        &mut self,
        payload: &[u8],
        tie: Option<ViewId>,
        current: Option<ViewId>,
        is_leaving: bool,
    ) -> Result<Ticket, SendError> {
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(SendError::TooLarge { bytes: payload.len() });
        }
        let room =
            if self.is_disk_full && !self.uses_reserve { Err(Refusal::DiskFull) } else { Ok(()) };
        self.admit(tie, current).and(room).inspect_err(|_| self.outbox.counters.refused += 1)?;
        if !self.has_room(is_leaving) {
            return Err(SendError::Full);
        }
        self.outbox.push(payload, tie)
    }

    /// A leaver takes no more sends, yet must not refuse them while it may still be kept for another
    /// view. So they wait until its stay is over.
    #[inline]
    pub fn has_room(&self, is_leaving: bool) -> bool {
        self.outbox.has_room() && !(is_leaving && self.admit(None, None).is_ok())
    }

    pub fn barrier(&mut self, view: ViewId, current: Option<ViewId>) -> Result<BarrierId, Refusal> {
        self.admit(Some(view), current)?;
        Ok(self.barriers.begin_for_application())
    }

    /// A large view's barrier must be begun in time for the first wave, so that does not wait for the disk.
    pub fn work_gate(&mut self, is_large: bool) {
        self.has_opened_gate |= (is_large || !self.barriers.is_held)
            && self.inbox.work_gate(&mut self.barriers).is_some();
    }

    /// Whether a view has become ready for the application since the last call.
    pub fn take_opened_gate(&mut self) -> bool {
        std::mem::take(&mut self.has_opened_gate)
    }

    /// The phase of a server that has a place in a view.
    pub fn phase(&self, is_flushing: bool) -> Phase {
        if self.is_minority() {
            Phase::Minority
        } else if !self.inbox.is_in_stay() {
            // It refuses sends until its application has taken a view, so it is not ready yet.
            Phase::Learning
        } else if is_flushing {
            Phase::Flushing
        } else {
            Phase::Primary
        }
    }

    pub fn counters(&self) -> Counters {
        Counters { delivered: self.inbox.delivered_messages, ..self.outbox.counters }
    }

    pub fn is_minority(&self) -> bool {
        self.inbox.minority().lasts()
    }

    pub fn set_minority(&mut self, cx: &mut Context, minority: bool) {
        if self.is_minority() == minority {
            return;
        }
        self.inbox.set_minority(minority);
        if minority {
            tracing::warn!(group = %cx.group(), "cannot reach a majority, and refuses sends");
            self.outbox.lose_majority(cx);
            self.barriers.refuse(cx, Refusal::Minority);
            cx.offer_room();
        } else {
            tracing::info!(group = %cx.group(), "the majority is back in reach");
        }
    }

    pub fn end_view(&mut self, cx: &mut Context) {
        self.outbox.refuse_tied(cx);
        self.barriers.refuse(cx, Refusal::ViewEnded);
    }

    pub fn end_stay(&mut self, cx: &mut Context) {
        self.inbox.cut_short(cx.now);
        self.outbox.end_stay(cx);
        self.barriers.refuse(cx, Refusal::NotMember);
        cx.offer_room();
    }
}
