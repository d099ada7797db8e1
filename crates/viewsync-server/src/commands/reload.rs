//! `viewsync reload`: has servers read their files again, and waits for the groups to follow.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::time::Duration;

use viewsync::{Fleet, Name};
use viewsync_ops::managed::{ManagedFleet, edit_of};
use viewsync_ops::{Client, Completion, Goal, Reloaded, RequestError};

use super::plan::{Plan, Target};
use super::target::{self, RunningFleet, TROUBLE};
use super::text::{count, few, say, say_problems};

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

/// Returns whether every group has reached its target. That includes those that the dry run found
/// there already, since the files that the servers had until now may have moved them since.
async fn follow(client: &Client, targets: BTreeMap<Name, Target>, wait: Duration) -> bool {
    let changed = BTreeSet::from_iter(targets.iter().filter(|it| it.1.is_change).map(|it| it.0));
    let goals = targets.iter().map(|(group, target)| {
        let Target { configuration, note_keepers, is_change, .. } = target.clone();
        (group.clone(), Goal::File { configuration, note_keepers, is_change })
    });
    let Completion { done, mut unfinished } = client.complete(goals, wait).await;
    let durable = done.keys().filter(|it| targets[*it].becomes_durable);
    let goals = Vec::from_iter(durable.map(|it| (it.clone(), Goal::Logged)));
    unfinished.extend(client.complete(goals, wait).await.unfinished);
    match few(done.keys().filter(|it| changed.contains(it)), 8) {
        moved if moved.is_empty() => {}
        moved => say(format_args!("now running as the file says: {moved}")),
    }
    say_problems("not finished", &unfinished);
    unfinished.is_empty()
}

#[cfg(test)]
mod tests {
    use viewsync::Configuration;

    use super::*;

    fn name(text: impl ToString) -> Name {
        text.to_string().parse().unwrap()
    }

    fn target(note_keepers: &str) -> Target {
        let configuration = Configuration::new("abc".chars().map(name));
        let note_keepers = note_keepers.chars().map(name).collect();
        Target {
            configuration,
            concerns: Vec::new(),
            note_keepers,
            is_change: false,
            becomes_durable: false,
        }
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
}
