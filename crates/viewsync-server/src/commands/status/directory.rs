//! What `status` adds for a managed fleet.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};
use viewsync::Name;
use viewsync::directory::{Certainty, Key, Record, Stage, Summary, is_directory_group};
use viewsync_ops::managed::ManagedFleet;
use viewsync_ops::{GroupOverview, Overview, Remedy};

use crate::commands::text::{few, say, say_problems};

pub struct Standing<'a> {
    fleet: &'a ManagedFleet,
    /// Why the fleet cannot be changed.
    pub trouble: Option<String>,
    parked: Vec<&'a Name>,
    /// The parked that are running, and so fail their clients.
    shut_out: BTreeSet<Name>,
    /// The others that answer, and that the controller does not hear.
    unheard: Vec<&'a Name>,
    drained: Vec<&'a Name>,
    /// For each removed group, the servers that have yet to delete its files.
    removals: BTreeMap<&'a Name, Vec<&'a Name>>,
}

impl<'a> Standing<'a> {
    /// It also takes back any offer to force a group that may yet start.
    pub fn of(fleet: &'a ManagedFleet, overview: &mut Overview) -> Standing<'a> {
        let record = fleet.record();
        for group in &mut overview.groups {
            if record.is_starting(&group.group) && group.agreed.is_none() {
                let advice = format!("{}.", fleet.why_not_started(&group.group));
                let has_failed =
                    fleet.summary().is_some_and(|it| it.failed.contains_key(&group.group));
                let offer = group.remedy.take().filter(|_| has_failed);
                let (command, risk) = offer.map(|it| (it.command, it.risk)).unwrap_or_default();
                group.remedy = Some(Remedy { advice, command, risk });
            }
            let is_silent = |it: &Name| overview.unreachable.contains_key(it);
            if let Some(roster) = silent_roster(record, group, is_silent) {
                group.remedy = Some(give_other_servers(roster));
            }
        }
        let trouble = match fleet.summary() {
            None => Some(fleet.why_down()),
            Some(Summary { trouble: None, can_publish: false, .. }) => {
                Some("most servers are not reporting to the directory".into())
            }
            Some(summary) => summary.trouble.clone(),
        };
        let trouble = match (trouble, fleet.certainty()) {
            (Some(trouble), Certainty::Behind(why)) => Some(format!("{trouble}. Also, {why}")),
            (None, Certainty::Behind(why)) if why.version.is_some() => Some(why.to_string()),
            (trouble, _) => trouble,
        };
        let parked =
            record.description().servers.keys().filter(|it| record.is_parked(it)).collect();
        let drained =
            record.description().servers.keys().filter(|it| record.is_drained(it)).collect();
        let removals = record.lives().iter().filter_map(|(group, life)| match &life.stage {
            Stage::Removed(awaited) => Some((group, awaited.iter().collect())),
            _ => None,
        });
        let silent = fleet.summary().into_iter().flat_map(|it| &it.silent);
        let has_answered = |it: &&Name| {
            overview.by_server.iter().any(|asked| asked.server == **it && asked.build.is_some())
        };
        let (unheard, shut_out) = (silent.filter(has_answered).collect(), BTreeSet::new());
        Standing {
            fleet,
            trouble,
            parked,
            shut_out,
            unheard,
            drained,
            removals: removals.collect(),
        }
    }

    pub async fn ask_the_parked(&mut self) {
        self.shut_out = self.fleet.parked_yet_running().await;
    }

    pub fn say(&self) {
        let record = self.fleet.record();
        let servers = few(record.directory_servers(), 8);
        say(format_args!(
            "managed, at version {}, by {} on {servers}",
            record.version(),
            record.directory_group()
        ));
        self.trouble.iter().for_each(|it| say(format_args!("THE FLEET CANNOT BE CHANGED: {it}")));
        if !self.parked.is_empty() {
            say(format_args!("parked, until they return or are retired: {}", few(&self.parked, 8)));
        }
        if !self.shut_out.is_empty() {
            let servers = few(&self.shut_out, 8);
            say(format_args!(
                "PARKED AND RUNNING, and serving nobody until the directory hears them: {servers}"
            ));
        }
        if !self.unheard.is_empty() {
            let servers = few(&self.unheard, 8);
            say(format_args!(
                "running, and not reporting to the directory (see their logs): {servers}"
            ));
        }
        if !self.drained.is_empty() {
            say(format_args!("drained, until `viewsync undrain`: {}", few(&self.drained, 8)));
        }
        if record.is_held() {
            say("moves are on hold, so no dead server is replaced until `viewsync release`");
        } else if record.is_rebalancing() {
            say("rebalancing");
        }
        let waits = |it: &[&Name]| format!("{} must delete their files, or be retired", few(it, 8));
        say_problems("removing", self.removals.iter().map(|(group, it)| (*group, waits(it))));
        let Some(summary) = self.fleet.summary() else { return };
        say_waiting_items(summary);
        if let Some(why) = &summary.brake {
            say(format_args!(
                "no server is replaced while {why}. If they are gone for good, `viewsync drain` them"
            ));
        }
        say_problems(
            "short of servers:",
            summary.unplaced.iter().filter(|it| !is_directory_group(it)).map(|it| (it, "add one")),
        );
        say_roll_call(self.fleet);
    }

    /// While the record is in doubt, some keys may have no group.
    pub fn is_well(&self) -> bool {
        self.trouble.is_none() && self.shut_out.is_empty() && !self.fleet.record().is_in_doubt()
    }

    pub fn to_json(&self) -> Value {
        let waiting = self
            .fleet
            .summary()
            .iter()
            .flat_map(|it| &it.waiting)
            .map(|(server, items)| {
                (server, BTreeMap::from_iter(items.iter().map(|(key, why)| (key.to_string(), why))))
            })
            .collect::<BTreeMap<_, _>>();
        let roll_call = self.fleet.summary().and_then(|it| it.roll_call.as_ref());
        let roll_call = roll_call
            .map(|it| BTreeMap::from_iter(it.iter().map(|(key, why)| (key.to_string(), why))));
        json!({
            "version": self.fleet.record().version().to_string(),
            "trouble": self.trouble,
            "parked": self.parked,
            "parked_and_running": self.shut_out,
            "not_reporting": self.unheard,
            "drained": self.drained,
            "held": self.fleet.record().is_held(),
            "brake": self.fleet.summary().and_then(|it| it.brake.as_ref()),
            "unplaced": self.fleet.summary().map(|it| &it.unplaced),
            "removals": self.removals,
            "waiting": waiting,
            "roll_call": roll_call,
        })
    }
}

/// What the roll call waits for, if the record is in doubt.
pub fn say_roll_call(fleet: &ManagedFleet) {
    const MOST_SHOWN: usize = 16;
    let Some(awaited) = fleet.summary().and_then(|it| it.roll_call.as_ref()) else { return };
    say(
        "\nThe record may have lost edits, so nothing is created, moved or told its keys. The roll call waits for:",
    );
    for (key, why) in awaited.iter().take(MOST_SHOWN) {
        if let Key::Server(name) | Key::Group(name) = key {
            say(format_args!("  {:<8} {why}", &**name));
        }
    }
    match awaited.len() {
        0 => say("  each cache group to say what it holds"),
        1..=MOST_SHOWN => {}
        all => say(format_args!("  and {} more, which `status --json` lists", all - MOST_SHOWN)),
    }
}

fn give_other_servers(roster: &[Name]) -> Remedy {
    let names = roster.join(",");
    Remedy {
        advice: format!(
            "None of its servers answers. Start them. If {names} will never be back, give it others, by `viewsync apply` or by:"
        ),
        command: Some(format!("viewsync recover --gone {names}")),
        risk: Some("Whatever only they hold is lost.".into()),
    }
}

/// The wanted roster of a group that no `force` can start, if none of that answers.
pub fn silent_roster<'a>(
    record: &'a Record,
    group: &GroupOverview,
    is_silent: impl Fn(&Name) -> bool,
) -> Option<&'a [Name]> {
    let name = &group.group;
    let roster = &record.description().groups.get(name)?.roster;
    let is_stranded =
        !is_directory_group(name) && !group.has_primary && !super::asks_for_force(group);
    (is_stranded && roster.iter().all(is_silent)).then_some(roster)
}

pub fn say_waiting_items(summary: &Summary) {
    let items = summary.waiting.iter().flat_map(|(server, items)| {
        items.iter().map(move |(key, why)| (server, format!("{key}: {why}")))
    });
    say_problems("not in effect at", items);
}
