//! Whether the fleet bears out an order that says, on the word of files, that nothing is lost.
//!
//! The group may have been forced onto other servers since those files were written. The operator's word is no
//! proof that it has not. The record of that order is, so the holders must have heard from a server that would have it.

use std::collections::BTreeSet;

use super::plan::Plan;
use crate::fence::Quorum;
use crate::name::Name;
use crate::status::{GroupStatus, Why};
use crate::view::Origin;

/// Which servers of a fleet have answered an operator's command.
#[derive(Debug)]
pub struct Attendance<'a> {
    /// Those that have.
    pub answering: BTreeSet<&'a Name>,
    /// All others that any file has listed.
    pub silent: BTreeSet<&'a Name>,
}

impl Attendance<'_> {
    /// Makes an order's plan that rests on files report a possible loss, unless a quorum has answered the
    /// command, and every server that did has answered the holders of those files too.
    ///
    /// `statuses` are the group's, by server. `lists` says whether one server's fleet file has another.
    pub fn weigh<'s>(
        &self,
        plan: &mut Plan,
        group: &Name,
        statuses: impl IntoIterator<Item = (&'s Name, &'s GroupStatus)>,
        lists: impl Fn(&Name, &Name) -> bool,
    ) {
        if plan.order.is_none() || !plan.rests_on_files {
            return;
        }
        let has_missed_one = |(server, status): (&Name, &GroupStatus)| {
            let silent = status.waiting_for.iter().filter(|it| it.why == Why::Silent);
            self.answering.iter().filter(|it| !plan.participants.contains_key(**it)).any(|other| {
                silent.clone().any(|it| it.server == **other)
                    || status.saved_at_ms.is_some() && !lists(server, other)
            })
        };
        let quorum = Quorum::new(group, self.answering.union(&self.silent).copied());
        if !quorum.is_met_by(|it| self.answering.contains(it))
            || statuses.into_iter().any(has_missed_one)
        {
            plan.origin = Origin::MayHaveLost;
        }
    }
}
