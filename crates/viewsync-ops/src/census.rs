//! Which groups exist, for an application whose rules span groups.
//!
//! A server knows only its own groups. An operator's command has asked every server, so it sends
//! what it found with each dry run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use viewsync::directory::{Custody, is_directory_group};
use viewsync::{Configuration, Name, Order, ServerStatus};

use crate::survey::Survey;

/// The groups that are known to have started, and the servers that could not be asked.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Census {
    /// Groups with the configurations that they have agreed on, oldest first. A group is here once for
    /// each different `app` table that some server remembers.
    pub started: Vec<(Name, Arc<Configuration>)>,
    /// The servers that did not answer, and so may be running any group.
    pub silent: BTreeSet<Name>,
    /// The servers that did answer. Any that is in neither set is not in the operator's file.
    #[serde(default)]
    pub answered: BTreeSet<Name>,
    /// Whether each of those is [new to the fleet](ServerStatus::is_new_to_fleet).
    #[serde(default)]
    pub are_all_new: bool,
    /// The groups that the operator is starting, and so vouches are not running on any silent server.
    pub starting: BTreeSet<Name>,
    /// What each of those would start with. It may come from an old note, and be in no file.
    #[serde(default)]
    pub planned: BTreeMap<Name, Arc<Configuration>>,
    /// The order that would start them. Unless it loses nothing, the operator has vouched for every silent server.
    pub order: Option<Order>,
    /// Whether the caller has read a managed fleet's record, and not only a file.
    #[serde(default)]
    pub is_by_record: bool,
    /// The application's own part of the record, if a managed fleet's controller is asking.
    #[serde(skip)]
    pub custody: Option<BTreeMap<Name, Custody>>,
}

impl Census {
    /// What a survey found.
    pub fn of(survey: &Survey) -> Census {
        let silent = survey.unreachable.keys().cloned().collect();
        let answered = survey.answers.keys().cloned().collect();
        let are_all_new = survey.answers.values().all(|it| it.is_new_to_fleet);
        Census { silent, answered, are_all_new, ..Census::of_answers(survey.answers.values()) }
    }

    /// Only the groups that a survey found to have a primary.
    pub(crate) fn of_running(survey: &Survey) -> Census {
        let mut started = Vec::new();
        for group in survey.groups().into_iter().filter(|it| !is_directory_group(it)) {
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
        records.retain(|(_, group, _)| !is_directory_group(group));
        let distinct: BTreeMap<_, _> = records.iter().map(|it| ((it.1, &it.2.app), it)).collect();
        let mut distinct: Vec<_> = distinct.into_values().collect();
        distinct.sort_by_key(|(as_of, ..)| *as_of);
        let started = distinct.iter().map(|(_, group, it)| ((*group).clone(), Arc::clone(it)));
        Census { started: started.collect(), ..Census::default() }
    }

    /// Each group that [has started](Census::has_started).
    pub fn started_groups(&self) -> BTreeSet<&Name> {
        self.started.iter().map(|(group, _)| group).collect()
    }

    /// Whether some server has a view or a legible note of this group.
    pub fn has_started(&self, group: &Name) -> bool {
        self.started.iter().any(|(started, _)| started == group)
    }
}
