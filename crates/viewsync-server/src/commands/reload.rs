//! `viewsync reload`: has servers read their files again, and waits for the groups to follow.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use viewsync::{Fleet, Name, Phase};
use viewsync_ops::managed::{ManagedFleet, edit_of};
use viewsync_ops::{Client, GroupOverview, Health, Reloaded, RequestError, Survey};

use super::plan::{Plan, Target};
use super::target::{self, LOOK_EVERY, RunningFleet, TROUBLE};
use super::text::{count, few, say, say_problems};

/// How long a move may wait for something that only an operator can do before the command says so.
/// Applications need a moment to join a group that a reload has given them.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only these servers
    servers: Vec<Name>,
    /// How long to wait for groups that are moving. They go on afterwards
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    wait: u32,
    // Gains: does not wait, for up to two minutes, for groups to move. Off because success then
    // does not mean that old servers can be stopped. Turn it on if new servers will be started
    // later. Nothing was measured. See journal/2027-01-04-operator-commands.md.
    /// Succeed as soon as the servers have taken their files
    #[arg(long, conflicts_with = "wait")]
    no_wait: bool,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (client, managed) = args.target.reach().await?;
    let unapplied = managed.as_ref().map(|it| unapplied(&args.target, it)).transpose()?.flatten();
    let servers = target::servers(client.fleet(), &args.servers)?;
    let authorities =
        client.fleet().tls_dir().map(viewsync::tls::authorities_digest).transpose()?;
    // A managed fleet's servers take only their certificates, tokens, users and listeners from their files.
    let plan = if managed.is_some() { Plan::default() } else { Plan::make(&client).await };
    plan.say();
    anyhow::ensure!(!plan.is_refused_whole(), "no server was told to reload");

    let replies = client.reload_knowing(&servers, &plan.census).await;
    let (mut refused, mut unreachable, mut differing) = (Vec::new(), Vec::new(), Vec::new());
    let (tokens, mut other_tokens) = (expected_tokens(client.fleet(), &replies), Vec::new());
    let agrees = Reloaded::agreement_with(client.fleet());
    let users = expected_users(client.fleet(), &replies);
    let mut other_authorities = Vec::new();
    for (server, reply) in &replies {
        match reply {
            Ok(reloaded) if managed.is_none() && !agrees(reloaded) => differing.push(server),
            Ok(reloaded) if reloaded.has_other_rights_than(client.fleet()) => {
                differing.push(server)
            }
            Ok(reloaded) if reloaded.token_checksums != tokens => other_tokens.push(server),
            Ok(reloaded) if Some(&reloaded.user_checksums) != users.as_ref() => {
                other_tokens.push(server)
            }
            Ok(reloaded) if reloaded.authorities != authorities => other_authorities.push(server),
            Ok(_) => {}
            Err(RequestError::Refused(why)) => refused.push((server, why)),
            Err(RequestError::Unreachable(why)) => unreachable.push((server, why)),
        }
    }
    let failed = refused.len() + differing.len() + other_tokens.len() + other_authorities.len();
    let reloaded = replies.len() - failed - unreachable.len();
    say(format_args!("{reloaded} of {} reloaded", count(replies.len(), "server")));
    if !differing.is_empty() {
        let servers = few(&differing, 8);
        say(format_args!(
            "{servers} read a file with other servers, groups or settings: copy this one there"
        ));
    }
    if !other_tokens.is_empty() {
        let servers = few(&other_tokens, 8);
        say(format_args!("{servers} read another token: give every machine the same token files"));
    }
    if !other_authorities.is_empty() {
        let servers = few(&other_authorities, 8);
        say(format_args!("{servers} read other authorities: give every machine the same ca.pem"));
    }
    say_problems("refused by", refused.iter().copied());
    say_problems("no answer from", unreachable.iter().copied());

    let unseen = few(unseen(&plan, servers.iter().filter(|it| replies[*it].is_ok())), 8);
    if !unseen.is_empty() {
        say(format_args!(
            "{unseen} missed the dry run, so a group may have been overlooked: reload again"
        ));
    }
    let mut targets = plan.targets;
    targets.retain(|_, target| target.concerns.iter().any(|server| replies.contains_key(server)));
    let is_finished =
        args.no_wait || follow(&client, targets, Duration::from_secs(args.wait.into())).await;
    unapplied.iter().for_each(say);
    Ok(if failed > 0 || unapplied.is_some() {
        ExitCode::FAILURE
    } else if !unreachable.is_empty() || !unseen.is_empty() || !is_finished {
        TROUBLE.into()
    } else {
        ExitCode::SUCCESS
    })
}

/// An operator who has edited the file must not take it that the fleet has changed.
fn unapplied(target: &RunningFleet, fleet: &ManagedFleet) -> anyhow::Result<Option<String>> {
    let text = std::fs::read_to_string(&target.file.fleet)?;
    let keys = match edit_of(&Fleet::load_local(&target.file.fleet)?, fleet.record(), &text) {
        Ok(edit) => few(edit.items.beyond(fleet.record().description()).map(|it| it.key()), 8),
        Err(why) => format!("some way ({why})"),
    };
    Ok((!keys.is_empty()).then(|| {
        format!(
            "This fleet is managed, so only certificates, tokens and users were read. The file differs from its record in \
             {keys}: use `viewsync apply` or, if the file is out of date, `viewsync show --save`."
        )
    }))
}

/// Those of these servers that missed the dry run, if it may have taken a running group for a new one.
fn unseen<'a>(plan: &Plan, reloaded: impl Iterator<Item = &'a Name>) -> Vec<&'a Name> {
    let knows_all =
        !plan.targets.is_empty() && plan.targets.values().all(|it| !it.note_keepers.is_empty());
    reloaded.filter(|it| !knows_all && plan.unreachable.contains_key(*it)).collect()
}

/// The checksums of the operator's own tokens. An operator need not have that of the clients, and then
/// the servers must at least agree.
fn expected_tokens(
    fleet: &Fleet,
    replies: &BTreeMap<Name, Result<Reloaded, RequestError>>,
) -> [Option<String>; 2] {
    let own = [fleet.auth().client_token(), fleet.auth().operator_token()];
    std::array::from_fn(|which| match &own[which] {
        Ok(token) => token.as_ref().map(|it| it.checksum(fleet.cluster())),
        Err(_) => commonest(fleet, replies, |it| &it.token_checksums[which]).flatten(),
    })
}

/// Likewise for the named users.
fn expected_users(
    fleet: &Fleet,
    replies: &BTreeMap<Name, Result<Reloaded, RequestError>>,
) -> Option<BTreeMap<Name, String>> {
    let own = fleet.user_tokens().ok().map(|all| {
        all.into_iter().map(|(name, it)| (name, it.checksum(fleet.cluster()))).collect()
    });
    own.or_else(|| commonest(fleet, replies, |it| &it.user_checksums))
}

/// What most of the servers say that have read the same file.
fn commonest<T: Ord + Clone>(
    fleet: &Fleet,
    replies: &BTreeMap<Name, Result<Reloaded, RequestError>>,
    read: impl Fn(&Reloaded) -> &T,
) -> Option<T> {
    let (agrees, mut counts) = (Reloaded::agreement_with(fleet), BTreeMap::<_, usize>::new());
    let agreeing = replies.values().flatten().filter(|it| agrees(it));
    agreeing.for_each(|it| *counts.entry(read(it)).or_default() += 1);
    counts.into_iter().max_by_key(|(_, servers)| *servers).map(|(it, _)| it.clone())
}

enum Progress {
    Done,
    /// No server has been seen to remember it, and it does not start by itself.
    NotStarted,
    /// These servers have yet to catch up, if any.
    Moving(Vec<Name>),
    /// It will get no further by itself, for this reason.
    Blocked(String),
}

/// Returns whether every group has reached its target. That includes those that the dry run found
/// there already, since the files that the servers had until now may have moved them since.
async fn follow(client: &Client, mut targets: BTreeMap<Name, Target>, wait: Duration) -> bool {
    let (began, mut done) = (Instant::now(), Vec::new());
    let (mut last_moved, mut unfinished) = (began, BTreeMap::new());
    while !targets.is_empty() {
        let survey = client.survey().await;
        unfinished.clear();
        let mut settled = Vec::new();
        targets.retain(|name, target| {
            target.note_keepers.extend(survey.remembering(name).into_iter().cloned());
            let why = match progress(client, &survey, name, target) {
                Progress::Done => {
                    done.extend(target.is_change.then(|| name.clone()));
                    settled.push(name.clone());
                    return false;
                }
                Progress::NotStarted => return false,
                Progress::Moving(awaited) => {
                    last_moved = Instant::now();
                    match few(awaited, 8) {
                        servers if servers.is_empty() => "it is still moving".into(),
                        servers => format!("it is still moving, and waits for {servers}"),
                    }
                }
                Progress::Blocked(why) => why,
            };
            unfinished.insert(name.clone(), why);
            true
        });
        client.settle(&survey, &settled).await;
        if targets.is_empty() || began.elapsed() >= wait || last_moved.elapsed() >= GIVE_UP_AFTER {
            break;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    if !done.is_empty() {
        say(format_args!("now running as the file says: {}", few(done, 8)));
    }
    say_problems("not finished", &unfinished);
    unfinished.is_empty()
}

fn progress(client: &Client, survey: &Survey, name: &Name, target: &Target) -> Progress {
    let group = GroupOverview::merge(name, client.fleet(), survey);
    let keepers = &target.note_keepers;
    let (is_change, target) =
        (target.is_change, &target.configuration.with_at_least(group.format()));
    if group.health == Health::TwoPrimaries {
        return Progress::Blocked("it has had two primaries: see `viewsync status`".into());
    }
    let is_agreed = group.agreed.as_deref() == Some(target);
    let Some(view) = group.view.as_ref().filter(|_| group.has_primary) else {
        let is_noted =
            have_saved(keepers, name, survey) && outdated_majorities(&group, survey).is_empty();
        if is_agreed && !is_change && is_noted {
            return Progress::Done;
        }
        if keepers.is_empty() && !client.fleet().auto_init() {
            return Progress::NotStarted;
        }
        let why = "it has no primary: `viewsync status` says what it waits for";
        return Progress::Blocked(why.into());
    };
    if is_agreed {
        // A view change that began before the reloads may yet install what the old files asked for.
        let mut members = view.members.iter().filter_map(|server| survey.status(server, name));
        let is_flushing = members.any(|it| it.phase == Phase::Flushing);
        return if is_flushing {
            Progress::Moving(Vec::new())
        } else {
            saving(&group, keepers, survey)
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
        (status.wanted.as_ref()?.with_at_least(group.format()) == *target).then_some(status)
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

/// A power loss now would bring back whatever the disks say, so a move is done only when they say it.
/// That goes for the servers that have left too: their notes are what keeps them from recovering the group.
fn saving(group: &GroupOverview, keepers: &BTreeSet<Name>, survey: &Survey) -> Progress {
    let failing = survey.answers.about(&group.group);
    let failing =
        failing.filter_map(|(server, it)| Some((server, it.disk_problems.get(&group.group)?)));
    let failing = few(failing.map(|(server, problem)| format!("{server} ({problem})")), 8);
    if !failing.is_empty() {
        return Progress::Blocked(format!("its note cannot be written to disk at {failing}"));
    }
    let has_heard = |server: &Name| {
        survey.status(server, &group.group).is_some_and(|it| it.configuration == group.agreed)
    };
    let members = group.servers.iter().filter(|it| it.in_view).map(|it| &it.server);
    let (asked, mut silent): (BTreeSet<_>, BTreeSet<_>) =
        members.partition(|it| survey.answers.contains_key(*it));
    silent.extend(keepers.iter().filter(|it| !survey.answers.contains_key(*it)));
    let unwritten = survey
        .answers
        .about(&group.group)
        .filter(|(_, it)| it.unwritten_notes.contains(&group.group));
    let unaware = asked.into_iter().filter(|it| !has_heard(it));
    let unsaved = BTreeSet::from_iter(unwritten.map(|(server, _)| server).chain(unaware));
    let unsaved: Vec<Name> = unsaved.into_iter().cloned().collect();
    let outdated = outdated_majorities(group, survey);
    let has_view =
        |it: &&&Name| survey.status(it, &group.group).is_some_and(|it| it.view.is_some());
    let in_old_view = few(outdated.iter().filter(has_view), 8);
    let (silent, outdated) = (few(silent, 8), few(outdated, 8));
    if !unsaved.is_empty() {
        Progress::Moving(unsaved)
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
        Progress::Done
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
    use viewsync::{Configuration, GroupStatus, ServerStatus};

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

    fn target(note_keepers: &str) -> Target {
        let configuration = Configuration::new("abc".chars().map(name));
        let note_keepers = note_keepers.chars().map(name).collect();
        Target { configuration, concerns: Vec::new(), note_keepers, is_change: false }
    }

    #[test]
    fn a_server_that_missed_the_dry_run_counts_unless_others_knew_every_group() {
        let (mut plan, reloaded) = (Plan::default(), [name("a"), name("b")]);
        plan.unreachable.insert(name("a"), "timed out".into());
        assert_eq!(unseen(&plan, reloaded.iter()), [&name("a")]);
        plan.targets.insert(name("g"), target("b"));
        assert!(unseen(&plan, reloaded.iter()).is_empty());
        plan.targets.insert(name("h"), target(""));
        assert_eq!(unseen(&plan, reloaded.iter()), [&name("a")]);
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
        let note =
            json!({ "identity": 1, "as_of": as_of, "configuration": target("").configuration });
        let standing = json!({
            "server": "a", "process": 1, "has_joined": true, "note": { "legible": note },
            "place": { "hearsay": false, "primary": false }, "is_moving": false,
            "starts_by_itself": false, "turned_away": [], "highest_round": 1, "window_bytes": 1,
        });
        survey.standings.insert(name("g"), vec![serde_json::from_value(standing).unwrap()]);
        let is_done = |survey: &Survey, keepers| {
            matches!(progress(&client, survey, &name("g"), &target(keepers)), Progress::Done)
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

        let is_done = matches!(saving(&group, &keepers, &survey), Progress::Done);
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
}
