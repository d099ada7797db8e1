//! What the application hands in and waits for. All of it outlives any one view.

mod barrier;
mod inbox;
mod outbox;

use self::barrier::Barriers;
pub(crate) use self::inbox::{Done, Inbox};
use self::outbox::Outbox;
use super::context::Context;
use crate::action::{Action, Refusal};
use crate::settings::Settings;
use crate::view::Epoch;

pub(crate) struct App {
    pub inbox: Inbox,
    pub outbox: Outbox,
    pub barriers: Barriers,
    /// The last epoch that the application may have heard of, in this process or an earlier one.
    pub remembered: Option<Epoch>,
    minority: bool,
}

impl App {
    pub fn new(settings: &Settings, remembered: Option<Epoch>) -> App {
        let outbox = Outbox::new(settings);
        App {
            inbox: Inbox::default(),
            outbox,
            barriers: Barriers::default(),
            remembered,
            minority: false,
        }
    }

    pub fn remember(&mut self, cx: &mut Context, epoch: Epoch) {
        if self.remembered.replace(epoch) != Some(epoch) {
            cx.act(Action::Remember { group: cx.charter.id, epoch });
        }
    }

    pub fn work_gate(&mut self, cx: &mut Context) {
        if let Some(view) = self.inbox.work_gate(&mut self.barriers) {
            self.remember(cx, view.epoch);
        }
    }

    pub fn is_minority(&self) -> bool {
        self.minority
    }

    pub fn set_minority(&mut self, cx: &mut Context, minority: bool) {
        if std::mem::replace(&mut self.minority, minority) == minority {
            return;
        }
        self.inbox.set_minority(minority);
        if minority {
            tracing::warn!(group = %cx.charter.name, "cannot reach a majority, and refuses sends");
            self.outbox.lose_majority(cx);
            self.barriers.refuse(cx, Refusal::Minority);
            cx.act(Action::Room(cx.charter.id));
        } else {
            tracing::info!(group = %cx.charter.name, "the majority is back in reach");
        }
    }

    pub fn end_view(&mut self, cx: &mut Context) {
        self.outbox.refuse_tied(cx);
        self.barriers.refuse(cx, Refusal::ViewEnded);
    }

    pub fn end_stay(&mut self, cx: &mut Context) {
        self.minority = false;
        self.inbox.cut_short(cx.now);
        self.outbox.end_stay(cx);
        self.barriers.refuse(cx, Refusal::NotMember);
        cx.act(Action::Room(cx.charter.id));
    }
}
