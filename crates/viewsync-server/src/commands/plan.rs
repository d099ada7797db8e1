//! What a fleet file would change in the running fleet. `check` shows it, and `reload` sees it through.

use std::collections::{BTreeMap, BTreeSet};

use viewsync::{Configuration, Fleet, Name};
use viewsync_ops::{Census, Client, GroupOverview, Overview, RequestError, Survey, differences};

use super::text::{few, say_problems};

#[derive(Default)]
pub struct Plan {
    /// What the dry run was judged by.
    pub census: Census,
    /// Every group in the file.
    pub targets: BTreeMap<Name, Target>,
    /// The servers that would refuse the file, and why. The others can take it all the same.
    pub refusals: BTreeMap<Name, String>,
    pub unreachable: BTreeMap<Name, String>,
    /// The servers whose applications refuse the file, and why.
    vetoes: BTreeMap<Name, String>,
    /// The groups whose moves could never be approved, and why.
    impossible: BTreeMap<Name, String>,
    /// What becomes of each group, in words.
    changes: BTreeMap<Name, String>,
}

#[derive(Clone)]
pub struct Target {
    /// As the servers would want it, with whatever their application adds.
    pub configuration: Configuration,
    /// The old roster and the new.
    pub concerns: Vec<Name>,
    /// The servers that have been seen to remember the group, and so have a note of it to keep up to date.
    pub note_keepers: BTreeSet<Name>,
    /// Whether the group is new, or had agreed on something else at the time of the dry run.
    pub is_change: bool,
    /// Whether that was without a log, and this is with one.
    pub becomes_durable: bool,
}

impl Plan {
    /// Asks the running servers, and changes nothing.
    pub async fn make(client: &Client) -> Plan {
        let (fleet, survey) = (client.fleet(), client.survey().await);
        let mut plan = Plan {
            census: Census::of(&survey),
            unreachable: survey.unreachable.clone(),
            ..Plan::default()
        };
        let mut prepared = BTreeMap::new();
        for (server, reply) in client.preview(survey.answers.keys(), &plan.census).await {
            match reply {
                Ok(preview) => {
                    prepared.extend(preview.configurations);
                    plan.refusals.extend(preview.refusal.map(|why| (server, why)));
                }
                Err(RequestError::Refused(why)) => _ = plan.vetoes.insert(server, why),
                Err(RequestError::Unreachable(why)) => _ = plan.unreachable.insert(server, why),
            }
        }
        // Without the application's additions, every group would seem to change.
        if plan.vetoes.is_empty() && !survey.answers.is_empty() {
            for group in Overview::of(fleet, &survey).groups {
                let wanted =
                    prepared.remove(&group.group).or_else(|| fleet.configuration(&group.group));
                plan.add(fleet, &survey, &group, wanted);
            }
        }
        plan
    }

    fn add(
        &mut self,
        fleet: &Fleet,
        survey: &Survey,
        group: &GroupOverview,
        wanted: Option<Configuration>,
    ) {
        let name = group.group.clone();
        let Some(wanted) = wanted else {
            let state = if group.has_primary { "is still running" } else { "is not removed" };
            let change =
                format!("is not in this file, and {state}: only `viewsync remove` ends it");
            self.changes.insert(name, change);
            return;
        };
        let wanted = wanted.with_at_least(group.format());
        let concerns = [&group.roster[..], &wanted.roster].concat();
        let is_change = group.agreed.as_deref() != Some(&wanted);
        let note_keepers = survey.remembering(&name).into_iter().cloned().collect();
        let becomes_durable = wanted.durable && group.agreed.as_ref().is_some_and(|it| !it.durable);
        let target = Target {
            configuration: wanted.clone(),
            concerns,
            note_keepers,
            is_change,
            becomes_durable,
        };
        self.targets.insert(name.clone(), target);
        let mut change = match group.agreed.as_deref() {
            Some(_) if !is_change => return,
            Some(agreed) => format!("will {}", differences(agreed, &wanted).join("; ")),
            None => format!(
                "is not known to any server that answers. If it has run, see `viewsync status`. \
                 If it runs on servers that this file no longer has, nobody can tell them: put them \
                 back under [servers] until it has moved. If it is new, {}",
                if fleet.auto_init() {
                    "it will start by itself"
                } else {
                    "name it to `viewsync init`"
                }
            ),
        };
        let members = group.view.as_ref().map_or(&group.roster, |view| &view.members);
        let deleted: Vec<_> = members.iter().filter(|it| fleet.server(it).is_none()).collect();
        if !deleted.is_empty() {
            let problem = format!(
                "this file also deletes {} from [servers], so they cannot be told",
                few(&deleted, 8)
            );
            if group.has_primary && 2 * deleted.len() >= members.len() {
                let cure =
                    "a majority of the members must agree: put them back until the move is done";
                self.impossible.insert(name.clone(), format!("{problem}, and {cure}"));
            } else {
                change += &format!(" ({problem})");
            }
        }
        self.changes.insert(name, change);
    }

    /// Whether no server should be told to take the file.
    pub fn is_refused_whole(&self) -> bool {
        !self.vetoes.is_empty() || !self.impossible.is_empty()
    }

    pub fn say(&self) {
        say_problems("group", &self.changes);
        say_problems("refused by", &self.vetoes);
        say_problems("cannot move", &self.impossible);
    }
}
