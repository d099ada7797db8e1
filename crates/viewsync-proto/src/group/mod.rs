//! One server's part in one group.
//!
//! ```text
//!            finds a primary             admitted              holds the cut
//!  Seeking ------------------> Learning ----------> Installing -------------> Member
//!   |  ^                                                ^        kept          |  |
//!   |  |                                                +----------------------+  |
//!   |  +------------------------------- dropped ----------------------------------+
//!   +------------------------------ founds an epoch ----------------------> Member
//! ```
//!
//! This file holds the roles and the application's calls. `dispatch` routes what arrives,
//! `succession` moves from view to view, and `seeking` is what a server does with no primary.

mod anew;
mod app;
mod context;
mod dispatch;
mod failure;
mod flush;
mod join;
mod journal;
mod membership;
mod report;
mod seeking;
mod spread;
mod stream;
mod succession;

use std::sync::Arc;

use self::anew::{Founding, Survey};
use self::app::App;
pub(crate) use self::context::{Charter, Context, Host};
use self::flush::{ClosedView, Repair};
use self::join::{Backlog, Donor, Learner};
use self::journal::Journal;
use self::membership::Membership;
use crate::action::{Action, BarrierId, Refusal, SendError, Ticket};
use crate::event::Event;
use crate::name::Name;
use crate::ranks::Rank;
use crate::settings::{MAX_MESSAGE_BYTES, Settings, Spill};
use crate::time::Time;
use crate::view::{Epoch, View, ViewId};

enum Role {
    Seeking,
    Learning(Box<Learner>),
    /// Listed in the successor to `Group::closed`, and fetching the rest of its cut.
    Installing(Installing),
    Member(Box<Membership>),
    Left,
}

struct Installing {
    /// In the new view.
    me: Rank,
    as_joiner: bool,
    repair: Repair,
    flush_began: Time,
    /// When a fetch last had a fresh chance of succeeding.
    hopeful_at: Time,
}

pub(crate) struct Group {
    role: Role,
    app: App,
    /// The newest view that this server knows to exist.
    known: Option<Arc<View>>,
    /// The newest view that it has installed or learnt the decision for as a member.
    first_hand: Option<ViewId>,
    closed: Option<ClosedView>,
    pub donor: Donor,
    backlog: Backlog,
    survey: Survey,
    founding: Founding,
    /// No new attempt to learn or to found begins before this.
    rest_until: Time,
    leaving_since: Option<Time>,
    /// The application has gone, so this member's sends can never become stable while it stays.
    pub abandoned: bool,
    journal: Journal,
}

impl Group {
    pub fn new(
        settings: &Settings,
        remembered: Option<Epoch>,
        spill: Option<Box<dyn Spill>>,
    ) -> Group {
        Group {
            role: Role::Seeking,
            app: App::new(settings, remembered),
            known: None,
            first_hand: None,
            closed: None,
            donor: Donor::default(),
            backlog: Backlog::new(settings.feed_bytes(), spill),
            survey: Survey::default(),
            founding: Founding::default(),
            rest_until: Time::default(),
            leaving_since: None,
            abandoned: false,
            journal: Journal::default(),
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        // A step that changes the role is followed by the new role's first step.
        loop {
            self.settle_acknowledgements(cx);
            let changed = self.step_role(cx) || self.step_leaving(cx) || self.step_seeking(cx);
            if !changed {
                break;
            }
        }
        self.donor.poll(cx);
        if self.app.inbox.announce() {
            cx.act(Action::Readable(cx.charter.id));
        }
    }

    fn settle_acknowledgements(&mut self, cx: &Context) {
        while let Some(done) = self.app.inbox.next_done() {
            match &mut self.role {
                Role::Member(member) => member.handle_done(done),
                Role::Learning(learner) => learner.handle_done(cx.now, done),
                Role::Seeking | Role::Installing(_) | Role::Left => {}
            }
        }
    }

    /// The servers that it needs connections to, besides its roster.
    pub fn peers(&self) -> impl Iterator<Item = &Name> {
        let serving = self.closed.iter().filter(|closed| closed.streams.is_some());
        let views = self.known.iter().chain(serving.map(|closed| &closed.view));
        views.flat_map(|view| &view.members).map(|member| &member.server)
    }

    pub fn restart_clocks(&mut self, now: Time) {
        match &mut self.role {
            Role::Member(member) => member.detector.restart_clocks(now),
            Role::Installing(installing) => installing.hopeful_at = now,
            Role::Learning(learner) => learner.donor_answered_at = now,
            Role::Seeking | Role::Left => {}
        }
    }

    #[inline]
    fn admit(&self, tie: Option<ViewId>) -> Result<(), Refusal> {
        let is_current = |tie| matches!(&self.role, Role::Member(member) if member.view.id == tie);
        if !self.app.inbox.is_in_stay() {
            Err(Refusal::NotMember)
        } else if self.app.inbox.is_in_minority() {
            Err(Refusal::Minority)
        } else if !tie.is_none_or(is_current) {
            Err(Refusal::ViewEnded)
        } else {
            Ok(())
        }
    }

    #[inline]
    pub fn send(&mut self, payload: &[u8], tie: Option<ViewId>) -> Result<Ticket, SendError> {
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(SendError::TooLarge { bytes: payload.len() });
        }
        self.admit(tie).inspect_err(|_| self.app.outbox.counters.refused += 1)?;
        if !self.has_room() {
            return Err(SendError::Full);
        }
        self.app.outbox.push(payload, tie)
    }

    /// A leaver takes no more sends, yet must not refuse them while it may still be kept for another
    /// view. So they wait until its stay is over.
    #[inline]
    pub fn has_room(&self) -> bool {
        let waits = self.leaving_since.is_some() && self.admit(None).is_ok();
        self.app.outbox.has_room() && !waits
    }

    pub fn barrier(&mut self, view: ViewId) -> Result<BarrierId, Refusal> {
        self.admit(Some(view))?;
        Ok(self.app.barriers.begin_for_application())
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.app.inbox.take()
    }

    pub fn acknowledge(&mut self, events: u64) {
        self.app.inbox.acknowledge(events);
    }

    pub fn leave(&mut self, now: Time) {
        self.leaving_since.get_or_insert(now);
    }
}
