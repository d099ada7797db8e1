//! Whether this server agrees to a new epoch that would otherwise take an operator's order.

use super::answers::Answers;
use super::plan::Cause;
use super::survey::Survey;
use crate::name::Name;
use crate::settings::FirstStart;
use crate::time::Time;
use crate::timing::START_PERMITTED_FOR;
use crate::wire::Standing;

pub(crate) struct AutoInit {
    first_start: FirstStart,
    /// When the neighbours last turned out to have no part in the group.
    permitted_at: Option<Time>,
}

impl AutoInit {
    pub fn new(first_start: FirstStart) -> AutoInit {
        AutoInit { first_start, permitted_at: None }
    }

    pub fn permit(&mut self, now: Time) {
        self.permitted_at = Some(now);
    }

    /// A group that has run since the neighbours were asked may also have moved to them since.
    pub(super) fn use_up_permit(&mut self) {
        self.permitted_at = None;
    }

    /// The group may be on any server at all, whatever the notes say: they may be from before a move.
    pub(super) fn agrees(&self, now: Time) -> bool {
        let FirstStart::ByItself { neighbours } = &self.first_start else { return false };
        neighbours.is_empty() || self.permitted_at.is_some_and(|at| now - at < START_PERMITTED_FOR)
    }

    /// To ask a whole fleet is dear, so it is left until the group waits for nothing else.
    pub(super) fn neighbours_to_ask(&self, now: Time, own: &Standing, survey: &Survey) -> &[Name] {
        let FirstStart::ByItself { neighbours } = &self.first_start else { return &[] };
        let is_stale = self.permitted_at.is_none_or(|at| now - at > START_PERMITTED_FOR / 2);
        if is_stale && waits_only_for_an_order(own, survey) { neighbours } else { &[] }
    }
}

fn waits_only_for_an_order(own: &Standing, survey: &Survey) -> bool {
    let Some(wanted) = &own.wanted else { return false };
    if roster_has_a_note(own, survey) {
        let verdict = Answers::gather(survey.answers().chain([own])).judge(None);
        verdict.is_err_and(|it| matches!(it.cause, Cause::FewNotes | Cause::NoSurvivor))
    } else {
        wanted.roster.iter().all(|it| *it == own.server || survey.has_answer_from(it))
    }
}

fn roster_has_a_note(own: &Standing, survey: &Survey) -> bool {
    let is_on_roster = |it: &&Standing| own.wanted.iter().any(|file| file.lists(&it.server));
    survey.answers().filter(is_on_roster).chain([own]).any(|it| it.note.legible().is_some())
}
