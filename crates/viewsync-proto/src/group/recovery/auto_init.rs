//! Whether this server agrees to a new epoch that would otherwise take an operator's order.

use super::survey::Survey;
use crate::name::Name;
use crate::settings::FirstStart;
use crate::time::Time;
use crate::timing::START_PERMITTED_FOR;
use crate::wire::Standing;

pub(crate) struct AutoInit {
    first_start: FirstStart,
    /// When the neighbours last turned out to know nothing of the group.
    permitted_at: Option<Time>,
}

impl AutoInit {
    pub fn new(first_start: FirstStart) -> AutoInit {
        AutoInit { first_start, permitted_at: None }
    }

    pub fn permit(&mut self, now: Time) {
        self.permitted_at = Some(now);
    }

    /// A note on the roster says whom to ask. Without one, the group may be on any server at all.
    pub(super) fn agrees(&self, now: Time, own: &Standing, survey: &Survey) -> bool {
        let FirstStart::ByItself { neighbours } = &self.first_start else { return false };
        neighbours.is_empty()
            || roster_has_a_note(own, survey)
            || self.permitted_at.is_some_and(|at| now - at < START_PERMITTED_FOR)
    }

    /// To ask a whole fleet is dear, so it is left until the rest of the roster is ready.
    pub(super) fn neighbours_to_ask(&self, now: Time, own: &Standing, survey: &Survey) -> &[Name] {
        let (FirstStart::ByItself { neighbours }, Some(wanted)) = (&self.first_start, &own.wanted)
        else {
            return &[];
        };
        let has_joined = |server: &Name| *server == own.server || survey.has_answer_from(server);
        let is_due = wanted.roster.iter().all(has_joined) && !roster_has_a_note(own, survey);
        if is_due && self.permitted_at.is_none_or(|at| now - at > START_PERMITTED_FOR / 2) {
            neighbours
        } else {
            &[]
        }
    }
}

fn roster_has_a_note(own: &Standing, survey: &Survey) -> bool {
    let is_on_roster = |it: &&Standing| own.wanted.iter().any(|file| file.lists(&it.server));
    survey.answers().filter(is_on_roster).chain([own]).any(|it| it.note.legible().is_some())
}
