//! Whether this server agrees to a new epoch that would otherwise take an operator's order.

use std::collections::BTreeMap;
use std::time::Duration;

use super::answers::Answers;
use super::plan::Cause;
use super::survey::Survey;
use crate::name::Name;
use crate::settings::FirstStart;
use crate::time::Time;
use crate::timing::START_PERMITTED_FOR;
use crate::wire::Standing;

/// What a group that is ready to start [by itself](FirstStart::ByItself) must first find out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StartQuestion {
    /// Those who must all answer, and know of the group on no other roster.
    pub neighbours: Vec<Name>,
    /// The servers that would start it, each with the incarnation of its process. Only answers that were
    /// given while all of these processes were running count.
    pub participants: BTreeMap<Name, u64>,
}

pub(crate) struct AutoInit {
    first_start: FirstStart,
    permit: Option<Permit>,
}

/// The neighbours have turned out to have no part in the group.
struct Permit {
    given_at: Time,
    participants: BTreeMap<Name, u64>,
}

impl AutoInit {
    pub fn new(first_start: FirstStart) -> AutoInit {
        AutoInit { first_start, permit: None }
    }

    pub fn permit(&mut self, now: Time, question: StartQuestion) {
        self.permit = Some(Permit { given_at: now, participants: question.participants });
    }

    /// A group that has run since the neighbours were asked may also have moved to them since.
    pub(super) fn use_up_permit(&mut self) {
        self.permit = None;
    }

    /// The group may be on any server at all, whatever the notes say: they may be from before a move.
    pub(super) fn agrees(&self, now: Time, own: &Standing, survey: &Survey) -> bool {
        let FirstStart::ByItself { neighbours } = &self.first_start else { return false };
        neighbours.is_empty()
            || self.age_of_permit(now, own, survey).is_some_and(|age| age < START_PERMITTED_FOR)
    }

    /// To ask a whole fleet is dear, so it is left until the group waits for nothing else.
    pub(super) fn question(
        &self,
        now: Time,
        own: &Standing,
        survey: &Survey,
    ) -> Option<StartQuestion> {
        let FirstStart::ByItself { neighbours } = &self.first_start else { return None };
        let age = self.age_of_permit(now, own, survey);
        let is_stale = age.is_none_or(|age| age > START_PERMITTED_FOR / 2);
        (!neighbours.is_empty() && is_stale && waits_only_for_an_order(own, survey)).then(|| {
            let answers = answers(own, survey);
            let participants = answers.iter().map(|it| (it.server.clone(), it.process)).collect();
            StartQuestion { neighbours: neighbours.clone(), participants }
        })
    }

    /// The group may have run and moved without this server's hearing of it. The processes that ran it
    /// would remember that, but one that has started since need not. So no permit holds beside such a one.
    fn age_of_permit(&self, now: Time, own: &Standing, survey: &Survey) -> Option<Duration> {
        let permit = self.permit.as_ref()?;
        let was_there = |it: &Standing| permit.participants.get(&it.server) == Some(&it.process);
        answers(own, survey).iter().all(was_there).then(|| now - permit.given_at)
    }
}

fn answers<'a>(own: &'a Standing, survey: &'a Survey) -> Answers<'a> {
    Answers::gather(survey.answers().chain([own]))
}

fn waits_only_for_an_order(own: &Standing, survey: &Survey) -> bool {
    let Some(wanted) = &own.wanted else { return false };
    if roster_has_a_note(own, survey) {
        let verdict = answers(own, survey).judge(None);
        verdict.is_err_and(|it| matches!(it.cause, Cause::FewNotes | Cause::NoSurvivor))
    } else {
        wanted.roster.iter().all(|it| *it == own.server || survey.has_answer_from(it))
    }
}

fn roster_has_a_note(own: &Standing, survey: &Survey) -> bool {
    let is_on_roster = |it: &&Standing| own.wanted.iter().any(|file| file.lists(&it.server));
    survey.answers().filter(is_on_roster).chain([own]).any(|it| it.note.legible().is_some())
}
