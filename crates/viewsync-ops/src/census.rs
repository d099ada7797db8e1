//! Which groups exist, for an application whose rules span groups.
//!
//! A server knows only its own groups. An operator's command has asked every server, so it sends
//! what it found with each dry run.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use viewsync::{Configuration, Name, Order, ServerStatus};

use crate::survey::Survey;

/// A quarter of the most that a request may hold. The fleet file needs room too.
const MOST_FORMER_BYTES: usize = 1 << 20;

/// The groups that are known to have started, and the servers that could not be asked.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Census {
    /// Groups with the configurations that they have agreed on, oldest first. A group is here once for
    /// each different `app` table that some server remembers.
    pub started: Vec<(Name, Arc<Configuration>)>,
    /// The groups that some server's earlier file had and its present one lacks, once for each way in which
    /// they were described. The file may have been put back, so they may still be running on a server that did
    /// not answer. Those with no such server are left out. A dry run has them only if it is for an order, and
    /// a long list is spread over several, so each must be a reason for a veto by itself or not at all.
    #[serde(default)]
    pub former: Vec<(Name, Configuration)>,
    /// The servers that did not answer, and so may be running any group.
    pub silent: BTreeSet<Name>,
    /// The servers that did answer. Any that is in neither set is not in the operator's file.
    #[serde(default)]
    pub answered: BTreeSet<Name>,
    /// The groups that the operator is starting, and so vouches are not running on any silent server.
    pub starting: BTreeSet<Name>,
    /// What each of those would start with. It may come from an old note, and be in no file.
    #[serde(default)]
    pub planned: BTreeMap<Name, Arc<Configuration>>,
    /// The order that would start them.
    pub order: Option<Order>,
    /// Silent servers that the order does not name, but that the operator vouches are running no group
    /// in conflict with those.
    #[serde(default)]
    pub absent: BTreeSet<Name>,
}

impl Census {
    /// What a survey found.
    pub fn of(survey: &Survey) -> Census {
        let silent = survey.unreachable.keys().cloned().collect();
        let answered = survey.answers.keys().cloned().collect();
        let mut seen = HashSet::new();
        let former = survey.former_groups().filter(|it| seen.insert(*it));
        let former = former
            .filter(|(_, it)| it.roster.iter().any(|server| !survey.answers.contains_key(server)))
            .map(|(group, it)| (group.clone(), it.clone()))
            .collect();
        Census { silent, answered, former, ..Census::of_answers(survey.answers.values()) }
    }

    /// What to send in each dry run. Servers never forget a former group, so those may not fit in one.
    pub(crate) fn in_parts(&self) -> Vec<Census> {
        let empty = Census { former: Vec::new(), ..self.clone() };
        let (mut parts, mut bytes) = (vec![empty.clone()], 0);
        for group in self.former.iter().filter(|_| self.order.is_some()) {
            if bytes > MOST_FORMER_BYTES {
                parts.push(empty.clone());
                bytes = 0;
            }
            bytes += serde_json::to_vec(group).expect("a configuration has no maps").len();
            parts.last_mut().expect("there is always one").former.push(group.clone());
        }
        parts
    }

    /// Only the groups that a survey found to have a primary.
    pub(crate) fn of_running(survey: &Survey) -> Census {
        let mut started = Vec::new();
        for group in survey.groups() {
            let views = survey.primaries(group).into_iter();
            started.extend(views.map(|view| (group.clone(), view.configuration.clone())));
        }
        Census { started, ..Census::default() }
    }

    /// Whether the order is `force`, which starts a group from its plan, whatever the operator's file says.
    pub(crate) fn is_for_force(&self) -> bool {
        matches!(self.order, Some(Order::Force { .. }))
    }

    /// What these servers know, leaving aside any that did not answer.
    pub fn of_answers<'a>(answers: impl IntoIterator<Item = &'a ServerStatus>) -> Census {
        let mut records = Vec::new();
        for ServerStatus { server, groups, notes, .. } in answers {
            let views = groups.iter().filter_map(|it| Some((&it.group, it.view.as_ref()?)));
            records.extend(views.map(|(group, view)| (view.id, group, &view.configuration)));
            // A server that has left a group keeps its note, even after the group has been removed.
            let notes = notes.iter().filter_map(|(group, note)| Some((group, note.legible()?)));
            let own = notes.filter(|(_, note)| note.configuration.lists(server));
            records.extend(own.map(|(group, note)| (note.as_of, group, &note.configuration)));
        }
        records.sort_by_key(|(as_of, ..)| *as_of);
        let distinct: BTreeMap<_, _> = records.iter().map(|it| ((it.1, &it.2.app), it)).collect();
        let mut distinct: Vec<_> = distinct.into_values().collect();
        distinct.sort_by_key(|(as_of, ..)| *as_of);
        let started = distinct.iter().map(|(_, group, it)| ((*group).clone(), Arc::clone(it)));
        Census { started: started.collect(), ..Census::default() }
    }

    /// Whether some server has a view or a legible note of this group.
    pub fn has_started(&self, group: &Name) -> bool {
        self.started.iter().any(|(started, _)| started == group)
    }
}
