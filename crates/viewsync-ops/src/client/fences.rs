//! Having the fleet record an order before its founder is given it.

use std::collections::{BTreeMap, BTreeSet};

use hyper::Method;
use viewsync::directory::Version;
use viewsync::{Format, Name, Order, Plan, Quorum};

use super::{Client, FORMING_TAKES, RequestError, to_body};
use crate::survey::Survey;

impl Client {
    /// As [`Client::found`], for plans that rest on an order and on this survey. Every server that has answered
    /// first syncs a record of them, which keeps those that have not from going on by themselves later.
    pub async fn order(
        &self,
        survey: &Survey,
        plans: impl IntoIterator<Item = (Name, Plan)>,
    ) -> BTreeMap<Name, Result<(), RequestError>> {
        self.order_by(None, survey, plans).await
    }

    /// The same, for plans that rest on this version of a managed fleet's record too. If any server knows of a later
    /// change, no order is given.
    pub async fn order_by(
        &self,
        record: Option<Version>,
        survey: &Survey,
        plans: impl IntoIterator<Item = (Name, Plan)>,
    ) -> BTreeMap<Name, Result<(), RequestError>> {
        let query = record.map(|it| format!("?record={it}")).unwrap_or_default();
        let mut plans = BTreeMap::from_iter(plans);
        let format_limit = survey.format_limit();
        // A group that is forced, or a fleet that was upgraded, may have run before in any format that the file allows.
        let oldest = self.fleet.named_format().unwrap_or(Format::OLDEST);
        let is_upgraded = survey.vitals.values().any(|it| it.is_upgraded);
        for plan in plans.values_mut() {
            let has_a_past = is_upgraded || matches!(plan.order, Some(Order::Force { .. }));
            plan.format_limit = format_limit.or(plan.format_limit).or(has_a_past.then_some(oldest));
            // No server of an earlier build can be in a managed fleet, however many are silent.
            if self.fleet.is_managed() {
                plan.format_limit = plan.format_limit.map(|it| it.max(Format::V8));
            }
        }
        let fences = Vec::from_iter(plans.iter_mut().map(|(group, plan)| {
            let silent = survey.passed_over(group, plan).into_iter().cloned().collect();
            plan.fence(group, fastrand::u64(..), silent)
        }));
        let keepers = survey.answers.keys().filter(|_| !fences.is_empty());
        let patient = Client { timeout: self.timeout + FORMING_TAKES, ..self.clone() };
        let path = format!("/fences{query}");
        // A server that finds the plans stale says why.
        let replies: BTreeMap<Name, Result<Option<String>, _>> =
            patient.ask_each(keepers, Method::POST, &path, to_body(&fences)).await;
        let refusal = replies.iter().find_map(|(at, it)| Some((at, it.as_ref().ok()?.as_ref()?)));
        if let Some((server, why)) = refusal {
            let why = RequestError::Refused(format!("{server} refuses: {why}"));
            return plans.into_keys().map(|group| (group, Err(why.clone()))).collect();
        }
        let failed = replies.into_iter().filter_map(|(at, it)| Some((at, it.err()?)));
        let (failed, mut outcomes) = (BTreeMap::from_iter(failed), BTreeMap::new());
        if let Some((server, why)) = failed.first_key_value() {
            let is_spoilt = |(group, plan): &(Name, Plan)| {
                survey.is_fenced(group, plan, |_| false)
                    && !survey.is_fenced(group, plan, |it| failed.contains_key(it))
            };
            let why = format!("too few servers have recorded the order: {server}: {why}");
            let refuse = |(group, _)| (group, Err(RequestError::Refused(why.clone())));
            let spoilt: BTreeMap<_, _>;
            (spoilt, plans) = plans.into_iter().partition(is_spoilt);
            outcomes.extend(spoilt.into_iter().map(refuse));
        }
        outcomes.extend(self.found_at(&format!("/found{query}"), plans).await);
        outcomes
    }
}

impl Survey {
    /// The servers that have no say in this plan.
    pub(crate) fn passed_over<'a>(&'a self, group: &Name, plan: &'a Plan) -> BTreeSet<&'a Name> {
        self.silent_about(group).chain(plan.order.iter().flat_map(|it| it.named())).collect()
    }

    /// No order takes a fleet to a newer format, since that would end its way back, and servers
    /// with an older build could not hear of the epoch. Only a fleet that is seen to be new has no limit.
    fn format_limit(&self) -> Option<Format> {
        let groups = self.answers.values().flat_map(|it| &it.groups);
        let notes = self.answers.values().flat_map(|it| it.notes.values());
        let noted = notes.filter_map(|it| Some(it.legible()?.configuration.format));
        let in_use =
            groups.filter_map(|it| Some(it.configuration.as_ref()?.format)).chain(noted).max();
        let is_any_silent = !self.unreachable.is_empty() || !self.unlisted.is_empty();
        in_use.or(is_any_silent.then_some(Format::OLDEST))
    }

    /// Whether those servers could find no quorum without one that has the record of the order.
    pub(crate) fn is_fenced(
        &self,
        group: &Name,
        plan: &Plan,
        has_failed: impl Fn(&Name) -> bool,
    ) -> bool {
        let silent = self.passed_over(group, plan);
        let fleet = BTreeSet::from_iter(self.answers.keys().chain(silent.iter().copied()));
        let lacks_the_record = |it: &Name| !self.answers.contains_key(it) || has_failed(it);
        // One that remembers no group may have been added since, and so not be in their file.
        let is_new = |it: &Name| {
            self.answers.get(it).is_some_and(|it| it.groups.iter().all(|it| it.identity.is_none()))
        };
        let older = fleet.iter().copied().filter(|it| !is_new(it));
        let quorums = [Quorum::new(group, older), Quorum::new(group, fleet.iter().copied())];
        silent.is_empty() || !quorums.iter().any(|it| it.is_met_by(lacks_the_record))
    }

    /// The servers whose files of the group must be erased before this `force`, since no record could keep them out.
    ///
    /// A group that is not durable asks the whole fleet, so one record is enough. The absent of an `init` have no files.
    pub fn unfenced<'a>(&'a self, group: &Name, plan: &'a Plan) -> BTreeSet<&'a Name> {
        let noted = self.participants(group).newest_note();
        let is_durable =
            plan.configuration.durable || noted.is_some_and(|it| it.configuration.durable);
        let is_force = matches!(plan.order, Some(Order::Force { .. }));
        match is_force && is_durable && !self.is_fenced(group, plan, |_| false) {
            true => self.passed_over(group, plan),
            false => BTreeSet::new(),
        }
    }

    /// Whether it would still be fenced if any one server's disk were rolled back.
    pub(crate) fn has_a_record_to_spare(&self, group: &Name, plan: &Plan) -> bool {
        // No record counts towards more prefixes than the first.
        let keepers = Quorum::new(group, self.answers.keys());
        self.is_fenced(group, plan, |it| keepers.prefix(1).any(|first| first == it))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};
    use viewsync::Configuration;

    use super::*;

    fn names(letters: &str) -> impl Iterator<Item = Name> {
        letters.chars().map(|it| it.to_string().parse().unwrap())
    }

    /// A durable group is forced onto the servers that answer. Only the `old` remember any group.
    fn force(old: &str, new: &str, gone: &str) -> (Survey, Name, Plan) {
        let group = json!({
            "group": "other", "identity": 1, "phase": "seeking", "waiting_for": [], "move_waits_for": [],
            "lag_ms": 0, "oldest_unstable_ms": 0, "memory_bytes": 0,
            "counters": viewsync::Counters::default(), "recent_views": [],
        });
        let answer = |at: Name| {
            let groups = Vec::from_iter(old.contains(&*at).then_some(&group));
            let status = json!({ "cluster": "c", "server": at, "groups": groups, "peers": [] });
            (at, from_value(status).unwrap())
        };
        let survey = Survey {
            answers: names(old).chain(names(new)).map(answer).collect(),
            unreachable: names(gone).map(|it| (it, "refused".into())).collect(),
            ..Survey::default()
        };
        let mut configuration = Configuration::new(survey.answers.keys().cloned());
        configuration.durable = true;
        let plan = json!({
            "order": Order::Force { gone: names(gone).collect() }, "founder": configuration.roster[0],
            "rests_on_files": false, "participants": {}, "configuration": configuration,
            "origin": "may_have_lost", "app_settings_in_doubt": false,
        });
        (survey, "g".parse().unwrap(), from_value(plan).unwrap())
    }

    #[test]
    fn the_gone_are_unfenced_if_they_are_a_quorum_of_the_fleet_or_of_its_old_servers() {
        for (old, new, gone, unfenced) in [
            ("a", "", "bcde", "bcde"),
            ("", "def", "abc", "abc"),
            ("ab", "", "cde", ""),
            ("def", "", "abc", ""),
        ] {
            let (survey, group, plan) = force(old, new, gone);
            let found = Vec::from_iter(survey.unfenced(&group, &plan).into_iter().cloned());
            assert_eq!(found, Vec::from_iter(names(unfenced)), "{old:?} and {new:?} answer");
        }
    }

    #[test]
    fn a_server_that_loses_the_record_counts_with_the_gone() {
        for (old, gone, has_one_to_spare) in [("ab", "cde", false), ("abc", "de", true)] {
            let (survey, group, plan) = force(old, "", gone);
            assert_eq!(survey.is_fenced(&group, &plan, |it| &**it == "a"), has_one_to_spare);
            assert_eq!(survey.has_a_record_to_spare(&group, &plan), has_one_to_spare);
        }
    }
}
