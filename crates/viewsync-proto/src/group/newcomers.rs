//! A member asks for a roster with new servers only once its disk has their names.
//!
//! Notes are written behind the views, so a loss of power can take every note of a move. But a move needs
//! the approval of a member of the old roster, and that one then still names the servers that it went to.

use std::collections::BTreeSet;

use super::{Context, Group, Role};
use crate::configuration::Configuration;
use crate::name::Name;
use crate::time::Time;
use crate::view::View;

/// The servers that the disk has, or `None` if the driver keeps no such record.
#[derive(Default)]
pub(crate) struct Recorded(Option<BTreeSet<Name>>);

impl Recorded {
    /// Whether a member of this view may ask for that.
    pub fn allows(&self, wanted: &Configuration, view: &View) -> bool {
        let is_known = |server: &Name| {
            view.configuration.lists(server) || self.0.as_ref().is_none_or(|it| it.contains(server))
        };
        wanted.roster.iter().all(is_known)
    }
}

impl Group {
    pub fn allow_newcomers(&mut self, cx: &mut Context, servers: BTreeSet<Name>) {
        self.newcomers = Recorded(Some(servers));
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
