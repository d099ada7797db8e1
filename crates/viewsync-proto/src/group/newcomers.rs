//! A member asks for a roster with new servers only once its disk has their names.
//!
//! Notes are written behind the views, so a loss of power can take every note of a move. But a move needs
//! the approval of a member of the old roster, and that one then still names the servers that it went to.
//!
//! Likewise it asks to be durable only while its disk has room for a log. Without one it would have no vote in
//! the next view, not even to undo the change. And it first writes that log, if it can.

use std::collections::BTreeSet;

use super::saved::Measure;
use super::{Context, Group, Role};
use crate::configuration::Configuration;
use crate::name::Name;
use crate::time::Time;
use crate::view::View;

/// What the disk is ready for.
#[derive(Default)]
pub(crate) struct Recorded {
    /// The servers that it has, or `None` if the driver keeps no such record.
    servers: Option<BTreeSet<Name>>,
    pub refuses_first_log: bool,
    first_log: FirstLog,
    pub measure: Measure,
}

/// The log of a group that is to become durable.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum FirstLog {
    #[default]
    Awaited,
    /// It has taken its room, too.
    Written,
    /// It will be written in the durable view.
    Later,
}

impl Recorded {
    /// Whether a member of this view may ask for that. One that `has_resumed` has no sends to hold up.
    pub fn allows(&self, wanted: &Configuration, view: &View, has_resumed: bool) -> bool {
        let is_known = |server: &Name| {
            view.configuration.lists(server)
                || self.servers.as_ref().is_none_or(|it| it.contains(server))
        };
        let needs_first_log = wanted.durable && !view.configuration.durable;
        let is_ready_for_log = match self.first_log {
            FirstLog::Awaited if !has_resumed => false,
            FirstLog::Written => true,
            FirstLog::Awaited | FirstLog::Later => !self.refuses_first_log,
        };
        wanted.roster.iter().all(is_known) && (is_ready_for_log || !needs_first_log)
    }
}

impl Group {
    pub fn allow_newcomers(&mut self, cx: &mut Context, servers: BTreeSet<Name>) {
        self.newcomers.servers = Some(servers);
        self.ask_again(cx);
    }

    pub fn allow_first_log(&mut self, cx: &mut Context, is_allowed: bool) {
        if std::mem::replace(&mut self.newcomers.refuses_first_log, !is_allowed) == is_allowed {
            self.ask_again(cx);
        }
    }

    /// Returns whether that is news.
    pub(super) fn set_first_log(&mut self, cx: &mut Context, first_log: FirstLog) -> bool {
        let is_news = std::mem::replace(&mut self.newcomers.first_log, first_log) != first_log;
        if is_news {
            self.ask_again(cx);
        }
        is_news
    }

    pub fn measure_state(&mut self) {
        if let Some(view) = self.membership().map(|it| it.view().id) {
            self.newcomers.measure.begin(&mut self.app.inbox, view);
        }
    }

    pub fn take_state_bytes(&mut self) -> Option<u64> {
        self.newcomers.measure.result.take()
    }

    fn ask_again(&mut self, cx: &mut Context) {
        if let Role::Member(member) = &mut self.role {
            member.set_wanted(cx, self.wanted.as_ref(), &self.newcomers);
        }
    }

    /// These servers invited this one, at these times, before it had joined.
    pub fn recall_invitations(&mut self, invitations: Vec<(Name, Time)>) {
        self.recovery.survey.recall_callers(invitations);
    }

    /// A desired configuration counts only in a promise, and a member that has not wedged has given none in its view.
    pub fn has_no_wish_at_stake(&self) -> bool {
        self.membership().is_some_and(|member| {
            !member.is_wedged()
                && self.history.note().newcomers().is_empty()
                && self.history.configuration() == Some(&member.view().configuration)
        })
    }
}
