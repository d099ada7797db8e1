//! The one test of whether a group's change is done: it is agreed, and a power cut would not undo it.
//!
//! Every command that starts or changes a group, or relies on one's settings, waits here before it succeeds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use viewsync::{Configuration, Name, Phase};

use crate::client::Client;
use crate::overview::{GroupOverview, Health};
use crate::survey::Survey;
use crate::words::few;

/// How long a change may wait for something that only an operator can do before the command says so.
/// Applications need a moment to join a group that a reload has given them.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
/// The same for a group that has only just been seen running, whose servers are more likely to be busy than gone.
const GIVE_UP_ON_RUNNING_AFTER: Duration = Duration::from_secs(10);
const SHORTEST_REST: Duration = Duration::from_millis(10);
const LONGEST_REST: Duration = Duration::from_millis(200);

/// What a group must have agreed, and put on disk.
#[derive(Debug, Clone)]
pub enum Goal {
    /// Whatever it runs with, on its members' disks.
    Running,
    /// The same after a `force`, which may have left it only one server that runs it.
    Forced,
    /// The same for a group that has just become durable, on its whole roster. A server with no log counts as an empty disk.
    Logged,
    /// What most of its servers ask for, also on the disks of those that it has left. It need not be running.
    Wanted {
        /// The servers that may not have heard of the change, and whose wishes therefore show nothing.
        unaware: Arc<BTreeSet<Name>>,
    },
    /// The same, for what a fleet file says.
    File {
        /// With whatever the application adds.
        configuration: Configuration,
        /// The servers that have been seen to remember the group.
        note_keepers: BTreeSet<Name>,
        /// Whether it has been seen with another configuration. It must then be seen running with this one.
        is_change: bool,
    },
}

impl Goal {
    fn is_to_run(&self) -> bool {
        matches!(self, Goal::Running | Goal::Forced | Goal::Logged)
    }
}

/// What has become of each [`Goal`]. A file's group that has never been started is in neither part.
#[derive(Debug, Default)]
pub struct Completion {
    /// With the configuration that is on disk.
    pub done: BTreeMap<Name, Arc<Configuration>>,
    /// With the reason.
    pub unfinished: BTreeMap<Name, String>,
}

enum Progress {
    Done(Arc<Configuration>),
    /// No server has been seen to remember it, and it does not start by itself.
    NotStarted,
    /// These servers have yet to catch up, if any.
    Moving(Vec<Name>),
    /// These have yet to sync it.
    Saving(Vec<Name>),
    /// It will get no further by itself, for this reason.
    Blocked(String),
}

impl Client {
    /// Looks until every group has reached its goal, or only an operator can help, or the time is up.
    pub async fn complete(
        &self,
        goals: impl IntoIterator<Item = (Name, Goal)>,
        within: Duration,
    ) -> Completion {
        let (mut goals, began) = (BTreeMap::from_iter(goals), Instant::now());
        let (mut completion, mut last_moved, mut rest) =
            (Completion::default(), began, SHORTEST_REST);
        while !goals.is_empty() {
            let (survey, mut settled) = (self.survey_for(&goals).await, Vec::new());
            completion.unfinished.clear();
            goals.retain(|group, goal| {
                if let Goal::File { note_keepers, .. } = goal {
                    note_keepers.extend(survey.remembering(group).into_iter().cloned());
                }
                let progress = progress(self, &survey, group, goal);
                if matches!(progress, Progress::Moving(_) | Progress::Saving(_)) {
                    last_moved = Instant::now();
                }
                let why = match progress {
                    Progress::Done(configuration) => {
                        settled.extend(matches!(goal, Goal::File { .. }).then(|| group.clone()));
                        completion.done.insert(group.clone(), configuration);
                        return false;
                    }
                    Progress::NotStarted => return false,
                    Progress::Moving(awaited) if awaited.is_empty() => "it is still moving".into(),
                    Progress::Moving(awaited) => {
                        format!("it is still moving, and waits for {}", few(awaited, 8))
                    }
                    Progress::Saving(at) => format!("it is not yet on disk at {}", few(at, 8)),
                    Progress::Blocked(why) => why,
                };
                completion.unfinished.insert(group.clone(), why);
                true
            });
            self.settle(&survey, &settled).await;
            let is_running = goals.values().any(|it| it.is_to_run());
            let patience = if is_running { GIVE_UP_ON_RUNNING_AFTER } else { GIVE_UP_AFTER };
            if goals.is_empty() || began.elapsed() >= within || last_moved.elapsed() >= patience {
                break;
            }
            sleep(rest).await;
            rest = LONGEST_REST.min(2 * rest);
        }
        completion
    }

    /// The rest of a large fleet is asked only if these groups' own servers do not show them running.
    async fn survey_for(&self, goals: &BTreeMap<Name, Goal>) -> Survey {
        let is_concerned = |server: &Name| {
            goals.iter().any(|(group, goal)| {
                self.fleet().group(group).is_some_and(|it| it.roster.contains(server))
                    || !goal.is_to_run() && self.may_have_had(server, group)
            })
        };
        let survey = self.statuses(None, is_concerned).await;
        let is_shown = |group| match survey.primaries(group)[..] {
            [view] => view.members.iter().all(|it| is_concerned(&it.server)),
            _ => false,
        };
        if goals.keys().all(is_shown) { survey } else { self.survey().await }
    }
}

fn progress(client: &Client, survey: &Survey, name: &Name, goal: &Goal) -> Progress {
    let group = GroupOverview::merge(name, client.fleet(), survey);
    if group.health == Health::TwoPrimaries {
        return Progress::Blocked("it has had two primaries: see `viewsync status`".into());
    }
    let (target, keepers, may_be_stopped) = match goal {
        Goal::Running | Goal::Forced | Goal::Logged => (group.agreed.as_deref(), None, false),
        Goal::Wanted { unaware } => {
            let keepers = survey.remembering(name).into_iter().cloned().collect();
            let Some(wanted) = most_wanted(survey, name, unaware) else {
                return Progress::Blocked(
                    "none of its servers is known to follow the record: see `viewsync status`"
                        .into(),
                );
            };
            (Some(wanted), Some(keepers), true)
        }
        Goal::File { configuration, note_keepers, is_change } => {
            (Some(configuration), Some(note_keepers.clone()), !is_change)
        }
    };
    let (target, keepers) = (target.map(|it| it.with_at_least(group.format())), keepers.as_ref());
    let agreed = group.agreed.clone().filter(|it| Some(&**it) == target.as_ref());
    let Some((view, target)) = group.view.as_ref().filter(|_| group.has_primary).zip(target) else {
        let is_noted = keepers.is_some_and(|it| have_saved(it, name, survey))
            && outdated_majorities(&group, survey).is_empty();
        if let Some(agreed) = agreed.filter(|_| may_be_stopped && is_noted) {
            return Progress::Done(agreed);
        }
        let is_unknown = matches!(goal, Goal::File { note_keepers, .. } if note_keepers.is_empty());
        if is_unknown && !client.fleet().auto_init() {
            return Progress::NotStarted;
        }
        let why = "it has no primary: `viewsync status` says what it waits for";
        return Progress::Blocked(why.into());
    };
    if let Some(agreed) = agreed {
        // A view change that began before the reloads may yet install what the old files asked for.
        let mut members = view.members.iter().filter_map(|server| survey.status(server, name));
        return match members.any(|it| it.phase == Phase::Flushing) {
            true => Progress::Moving(Vec::new()),
            false => saving(&group, agreed, goal, keepers, survey),
        };
    }
    let adds_servers = target.roster.iter().any(|it| !group.roster.contains(it));
    let members = group.servers.iter().filter(|it| it.in_view && adds_servers);
    let failing =
        members.filter_map(|it| Some(format!("{} ({})", it.server, it.disk_problem.as_ref()?)));
    let failing = few(failing, 8);
    if !failing.is_empty() {
        return Progress::Blocked(format!("its move cannot be written to disk at {failing}"));
    }
    let wanting = |server: &Name| {
        let status = survey.status(server, name)?;
        (status.wanted.as_ref()?.with_at_least(group.format()) == target).then_some(status)
    };
    // The members know whose consent they need. Whether it is on its way shows only from here.
    let awaited: Vec<_> = match view.members.iter().find_map(wanting) {
        Some(member) => member.move_waits_for.iter().map(|wait| &wait.server).collect(),
        None => view.members.iter().collect(),
    };
    // One may be waiting its turn for a donor, but not all.
    let is_seeking = |server: &&Name| wanting(server).is_some_and(|it| it.phase == Phase::Seeking);
    let all_seek = awaited.iter().all(is_seeking);
    let obstacles = awaited.iter().filter_map(|server| {
        let why = match (survey.answers.get(*server), survey.status(server, name)) {
            (None, _) => "not started, or not answering",
            (_, None) => "no application has joined the group there",
            _ if wanting(server).is_none() => "it has another file",
            _ if all_seek => "it has not reached the members",
            _ => return None,
        };
        Some(format!("{server} ({why})"))
    });
    match few(obstacles, 8) {
        servers if servers.is_empty() => Progress::Moving(awaited.into_iter().cloned().collect()),
        servers => {
            Progress::Blocked(format!("it goes on working, and its move waits for {servers}"))
        }
    }
}

fn have_saved(keepers: &BTreeSet<Name>, group: &Name, survey: &Survey) -> bool {
    let has_saved =
        |it| survey.answers.get(it).is_some_and(|it| !it.unwritten_notes.contains(group));
    keepers.iter().all(has_saved)
}

fn most_wanted<'a>(
    survey: &'a Survey,
    group: &Name,
    unaware: &BTreeSet<Name>,
) -> Option<&'a Configuration> {
    let aware = survey.statuses(group).filter(|(server, _)| !unaware.contains(*server));
    let wishes = Vec::from_iter(aware.filter_map(|(_, it)| it.wanted.as_deref()));
    wishes.iter().copied().max_by_key(|wish| wishes.iter().filter(|it| *it == wish).count())
}

/// A power loss now would bring back whatever the disks say, so a change is done only when they say it.
/// That goes for any `keepers` that have left too: their notes are what keeps them from recovering the group.
fn saving(
    group: &GroupOverview,
    agreed: Arc<Configuration>,
    goal: &Goal,
    keepers: Option<&BTreeSet<Name>>,
    survey: &Survey,
) -> Progress {
    let name = &group.group;
    let members = Vec::from_iter(group.servers.iter().filter(|it| it.in_view).map(|it| &it.server));
    let concerned =
        || survey.answers.about(name).filter(|(it, _)| keepers.is_some() || members.contains(it));
    let failing =
        concerned().filter_map(|(server, it)| Some((server, it.disk_problems.get(name)?)));
    let failing = few(failing.map(|(server, problem)| format!("{server} ({problem})")), 8);
    if !failing.is_empty() {
        return Progress::Blocked(format!("its note cannot be written to disk at {failing}"));
    }
    // A server that was asked a moment before it installed the view has had nothing to sync yet.
    let has_installed = |server: &Name| {
        survey.status(server, name).is_some_and(|it| {
            it.phase == Phase::Primary
                && it.view.as_ref().is_some_and(|view| view.configuration == agreed)
        })
    };
    let (asked, mut silent): (BTreeSet<_>, BTreeSet<_>) =
        members.iter().copied().partition(|it| survey.answers.contains_key(*it));
    silent.extend(keepers.into_iter().flatten().filter(|it| !survey.answers.contains_key(*it)));
    let unwritten = concerned().filter(|(_, it)| it.unwritten_notes.contains(name));
    let unaware = asked.into_iter().filter(|it| !has_installed(it));
    let unsaved = BTreeSet::from_iter(unwritten.map(|(server, _)| server).chain(unaware));
    let outdated = keepers.map(|_| outdated_majorities(group, survey)).unwrap_or_default();
    let has_view = |it: &&&Name| survey.status(it, name).is_some_and(|it| it.view.is_some());
    let in_old_view = few(outdated.iter().filter(has_view), 8);
    let (silent, outdated) = (few(silent, 8), few(outdated, 8));
    let is_learning =
        |it: &&Name| survey.status(it, name).is_some_and(|it| it.phase == Phase::Learning);
    let needs_logs = agreed.durable && matches!(goal, Goal::Logged);
    let unlogged =
        Vec::from_iter(agreed.roster.iter().filter(|it| needs_logs && !members.contains(it)));
    if let Some(founder) = group.hung_founder.as_ref().filter(|_| agreed.durable) {
        Progress::Blocked(format!("it waits for the application at {founder}"))
    } else if !unsaved.is_empty() {
        Progress::Saving(unsaved.into_iter().cloned().collect())
    } else if agreed.durable && members.len() < agreed.roster.len().min(2) {
        // A founder that is still alone has the only copy.
        let may_join = |it: &Name| !members.contains(&it) && survey.status(it, name).is_some();
        let is_left_alone = matches!(goal, Goal::Forced) && !agreed.roster.iter().any(may_join);
        match Vec::from_iter(agreed.roster.iter().filter(is_learning).cloned()) {
            none if none.is_empty() && is_left_alone => Progress::Done(agreed),
            none if none.is_empty() => Progress::Blocked("it is on only one server's disk".into()),
            learners => Progress::Saving(learners),
        }
    } else if !unlogged.is_empty() {
        match unlogged.iter().all(is_learning) {
            true => Progress::Saving(unlogged.into_iter().cloned().collect()),
            false => Progress::Blocked(format!(
                "it is durable, but {} will count as an empty disk until it has rejoined",
                few(unlogged, 8)
            )),
        }
    } else if !silent.is_empty() {
        Progress::Blocked(format!("there is no word that {silent} has saved its note"))
    } else if !in_old_view.is_empty() {
        // Their state may be the only record of some sends, so nothing is to be deleted yet.
        Progress::Blocked(format!(
            "the views at {in_old_view} are from before the move, so it could go on there too: \
             let them reach the members, and see `viewsync status`"
        ))
    } else if !outdated.is_empty() {
        Progress::Blocked(format!(
            "the notes at {outdated} are from before the move, so they could form it anew: \
             stop each in turn, and delete its {}.note",
            group.group
        ))
    } else {
        Progress::Done(agreed)
    }
}

/// The servers whose notes or views still have an earlier roster, where they are a majority of it.
/// One that lost power before its disk had the move comes back with nothing left to write.
fn outdated_majorities<'a>(group: &GroupOverview, survey: &'a Survey) -> Vec<&'a Name> {
    let mut believers = BTreeMap::<&[Name], Vec<&Name>>::new();
    for (server, answer) in survey.answers.about(&group.group) {
        let note = answer.notes.get(&group.group).and_then(|it| it.legible());
        // A server that has a view shows no note.
        let joined = || survey.status(server, &group.group)?.configuration.as_ref();
        let Some(noted) = note.map(|it| &it.configuration).or_else(joined) else { continue };
        if noted.lists(server) && noted.roster != group.roster {
            believers.entry(&noted.roster).or_default().push(server);
        }
    }
    believers.retain(|roster, servers| 2 * servers.len() > roster.len());
    believers.into_values().flatten().collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use viewsync::{Fleet, GroupStatus, ServerStatus};

    use super::*;

    fn name(text: impl ToString) -> Name {
        text.to_string().parse().unwrap()
    }

    /// What each server of a primary with its whole roster says. Servers have one-letter names.
    fn primary(round: u64, roster: &str) -> impl Iterator<Item = (Name, ServerStatus)> {
        let member = |server| json!({ "server": server, "process": 1, "stay": 1 });
        let id = json!({ "epoch": { "round": round, "nonce": 7 }, "number": 2 });
        let configuration = Configuration::new(roster.chars().map(name));
        let view = json!({
            "id": id, "members": roster.chars().map(member).collect::<Vec<_>>(),
            "origin": "first_start", "window_bytes": 1, "identity": round,
            "configuration": configuration, "app_settings_in_doubt": false,
        });
        let status = GroupStatus {
            group: name("g"),
            identity: serde_json::from_value(json!(round)).unwrap(),
            configuration: Some(configuration.into()),
            wanted: None,
            needs: None,
            is_missed: false,
            saved_at_ms: None,
            move_waits_for: Vec::new(),
            phase: Phase::Primary,
            me: None,
            view: serde_json::from_value(view).unwrap(),
            state_as_of: serde_json::from_value(id).unwrap(),
            waiting_for: Vec::new(),
            lag_ms: 0,
            oldest_unstable_ms: 0,
            memory_bytes: 0,
            counters: Default::default(),
            recent_views: Vec::new(),
        };
        roster.chars().map(move |at| {
            let answer = json!({ "cluster": "c", "server": at, "groups": [status], "peers": [] });
            (name(at), serde_json::from_value(answer).unwrap())
        })
    }

    fn configuration() -> Configuration {
        Configuration::new("abc".chars().map(name))
    }

    fn target(note_keepers: &str) -> Goal {
        let note_keepers = note_keepers.chars().map(name).collect();
        Goal::File { configuration: configuration(), note_keepers, is_change: false }
    }

    #[tokio::test]
    async fn a_group_that_has_moved_and_stopped_is_done_only_once_its_notes_are_saved() {
        let fleet = ["a", "b", "c"]
            .iter()
            .fold(Fleet::builder("c"), |it, at| it.server(at, format!("{at}:1")));
        let fleet = fleet.group("g", ["a", "b", "c"]).insecure(true).build().unwrap();
        let client = Client::new(fleet, Duration::from_secs(1)).unwrap();
        let mut survey =
            Survey { answers: primary(1, "abc").take(1).collect(), ..Survey::default() };
        survey.answers.get_mut("a").unwrap().groups[0].phase = Phase::Minority;
        let as_of = json!({ "epoch": { "round": 1, "nonce": 7 }, "number": 2 });
        let note = json!({ "identity": 1, "as_of": as_of, "configuration": configuration() });
        let standing = json!({
            "server": "a", "process": 1, "has_joined": true, "note": { "legible": note },
            "place": { "hearsay": false, "primary": false }, "is_moving": false,
            "starts_by_itself": false, "turned_away": [], "highest_round": 1, "window_bytes": 1,
        });
        survey.standings.insert(name("g"), vec![serde_json::from_value(standing).unwrap()]);
        let is_done = |survey: &Survey, keepers| {
            matches!(progress(&client, survey, &name("g"), &target(keepers)), Progress::Done(_))
        };
        assert!(is_done(&survey, "a") && !is_done(&survey, "ab"));

        // The only server of an earlier roster has not heard of the move.
        let mut with_old_note = survey.clone();
        let note = json!({ "legible": {
            "identity": 1, "configuration": Configuration::new([name("x")]),
            "as_of": { "epoch": { "round": 1, "nonce": 7 }, "number": 1 },
        }});
        let x = json!({ "cluster": "c", "server": "x", "groups": [], "peers": [], "notes": { "g": note } });
        with_old_note.answers.insert(name("x"), serde_json::from_value(x).unwrap());
        assert!(!is_done(&with_old_note, "ax"));

        survey.answers.get_mut("a").unwrap().unwritten_notes = [name("g")].into();
        assert!(!is_done(&survey, "a"));
    }

    #[test]
    fn reload_fails_while_the_old_roster_is_still_serving() {
        let answers = primary(1, "abc").chain(primary(2, "xyz")).collect();
        let survey = Survey { answers, ..Survey::default() };
        let keepers: BTreeSet<_> = survey.answers.keys().cloned().collect();
        let fleet =
            keepers.iter().fold(Fleet::builder("c"), |it, at| it.server(at, format!("{at}:1")));
        let fleet = fleet.group("g", ["x", "y", "z"]).build().unwrap();
        let group = GroupOverview::merge(&name("g"), &fleet, &survey);
        assert_eq!(survey.primaries(&group.group).len(), 2);
        assert_eq!(group.roster.concat(), "xyz");

        let agreed = group.agreed.clone().unwrap();
        let is_done = matches!(
            saving(&group, agreed, &Goal::Running, Some(&keepers), &survey),
            Progress::Done(_)
        );
        assert!(!is_done, "the move counts as done");
    }

    /// The view of x and y has shrunk from a roster of five.
    #[tokio::test]
    async fn reload_fails_beside_a_second_primary_that_is_no_majority_of_its_roster() {
        let mut old: Vec<_> = primary(1, "xy").collect();
        let wide = Configuration::new("vwxyz".chars().map(name));
        old.iter_mut().for_each(|(_, it)| it.groups[0].configuration = Some(wide.clone().into()));
        let survey =
            Survey { answers: primary(2, "abc").chain(old).collect(), ..Survey::default() };
        let servers = survey.answers.keys();
        let fleet = servers.fold(Fleet::builder("c"), |it, at| it.server(at, format!("{at}:1")));
        let fleet = fleet.group("g", ["a", "b", "c"]).insecure(true).build().unwrap();
        let client = Client::new(fleet, Duration::from_secs(1)).unwrap();
        let progress = progress(&client, &survey, &name("g"), &target("abc"));
        assert!(matches!(progress, Progress::Blocked(why) if why.contains("two primaries")));
    }

    #[tokio::test]
    async fn a_durable_group_is_done_only_once_two_members_or_more_have_all_synced_it() {
        let fleet = "abcx"
            .chars()
            .fold(Fleet::builder("c"), |it, at| it.server(name(at), format!("{at}:1")));
        let fleet = fleet.group("g", ["a", "b", "c"]).insecure(true).build().unwrap();
        let client = Client::new(fleet, Duration::from_secs(1)).unwrap();
        let durable = Arc::new(Configuration { durable: true, ..configuration() });
        let running = |members| {
            let mut all = Vec::from_iter(primary(1, members));
            for status in all.iter_mut().map(|it| &mut it.1.groups[0]) {
                status.view.as_mut().unwrap().configuration = durable.clone();
                status.configuration = Some(durable.clone());
            }
            Survey { answers: all.into_iter().collect(), ..Survey::default() }
        };
        let is_done = |survey: &Survey| {
            matches!(progress(&client, survey, &name("g"), &Goal::Running), Progress::Done(_))
        };
        assert!(is_done(&running("abc")) && is_done(&running("ab")) && !is_done(&running("a")));

        let (mut unsynced, mut learning) = (running("abc"), running("abc"));
        unsynced.answers.get_mut("c").unwrap().unwritten_notes = [name("g")].into();
        learning.answers.get_mut("c").unwrap().groups[0].phase = Phase::Learning;
        assert!(!is_done(&unsynced) && !is_done(&learning));

        // A server is often drained because of its disk.
        let mut drained = running("abc");
        let x = json!({
            "cluster": "c", "server": "x", "groups": [], "peers": [],
            "unwritten_notes": ["g"], "disk_problems": { "g": "broken" },
        });
        drained.answers.insert(name("x"), serde_json::from_value(x).unwrap());
        assert!(is_done(&drained));
    }
}
