//! The last checks of a group that an operator is about to start, by `init` or by `force`.
//!
//! The application's check is what keeps two groups of the cache from holding one key. Servers do not
//! watch each other's groups, so only a command that has surveyed the fleet can tell.

use std::collections::{BTreeMap, BTreeSet};

use viewsync::{Name, Order, Plan, ServerStatus};

use crate::census::Census;
use crate::client::{Client, RequestError};
use crate::reload::Preview;
use crate::survey::Survey;
use crate::words::few;

/// For each of these groups that may not be started, why not. Call it on the survey that the order
/// rests on. Give only groups that have a plan, since each is taken not to be running anywhere.
pub async fn start_vetoes(
    client: &Client,
    survey: &Survey,
    order: &Order,
    absent: &[Name],
    groups: &[Name],
) -> BTreeMap<Name, String> {
    let plan = |group: &Name| survey.judge(group, client.fleet(), Some(order)).ok();
    let planned = |group: &Name| Some((group.clone(), plan(group)?.configuration));
    let mut census = Census {
        starting: groups.iter().cloned().collect(),
        planned: groups.iter().filter_map(planned).collect(),
        order: Some(order.clone()),
        absent: absent.iter().cloned().collect(),
        ..Census::of(survey)
    };
    let previews = ask_everyone(client, &mut census).await;
    let veto = |group: &Name| {
        let is_new = !census.has_started(group) && !census.is_for_force();
        let other_files = previews.iter().filter(|_| is_new).filter_map(|(server, preview)| {
            other_file_at(server, preview.as_ref().ok()?, group, survey)
        });
        let vetoes = previews
            .iter()
            .filter_map(|(server, preview)| veto_at(server, preview.as_ref(), group, survey));
        let silence = || veto_for_silence(survey, group, &plan(group)?, absent);
        let answers = census.answered.iter().map(|it| (it, previews[it].as_ref().ok()));
        let unknown = || too_few_files(answers.collect(), survey, order, group);
        let why = other_files.chain(vetoes).next().or_else(silence).or_else(unknown);
        Some((group.clone(), why.or_else(|| survey.unknown_founder(group, &plan(group)?))?))
    };
    groups.iter().filter_map(veto).collect()
}

/// Why this plan may not be given while servers that the operator has not vouched for are silent.
pub fn veto_for_silence(
    survey: &Survey,
    group: &Name,
    plan: &Plan,
    absent: &[Name],
) -> Option<String> {
    let unheard = survey.unheard(group, plan).into_iter().filter(|server| !absent.contains(server));
    let unheard = Some(few(unheard, 8)).filter(|it| !it.is_empty())?;
    Some(format!(
        "{unheard} did not answer, and may be running this group or another with the same data: \
         bring them back, or name them with --absent if they are not"
    ))
}

/// Of these groups, those that may be forced only once the operator has vouched for every silent server.
pub(crate) async fn vetoed_for_silence(
    client: &Client,
    survey: &Survey,
    starting: BTreeSet<Name>,
) -> BTreeSet<Name> {
    let census = Census::of(survey);
    let absent: BTreeSet<_> = survey.unaccounted_for().into_iter().cloned().collect();
    if absent.is_empty() {
        return BTreeSet::new();
    }
    // A judge goes by the operator's file, so it must be told of any group that that lacks.
    let wanted = |group: &Name| {
        Some((group.clone(), survey.statuses(group).find_map(|(_, it)| it.wanted.clone())?))
    };
    let planned = starting.iter().filter(|it| client.fleet().group(it).is_none());
    let planned = planned.filter_map(wanted).collect();
    let order = Some(Order::Force { gone: [].into() });
    let bare = Census { starting, planned, order, ..census };
    let vouched = Census { absent, ..bare.clone() };
    let judges = judges(survey);
    let ask = async |census| -> BTreeSet<Name> {
        let previews = client.preview(judges.values().copied(), census).await.into_values();
        previews.flatten().flat_map(|it| it.start_vetoes.into_keys()).collect()
    };
    let before = &ask(&bare).await & &bare.starting;
    if before.is_empty() { before } else { &before - &ask(&vouched).await }
}

/// Servers with the same file give the same verdict, so one is asked for all of them.
fn judges(survey: &Survey) -> BTreeMap<(u32, u32), &Name> {
    survey.answers.iter().rev().map(|(server, status)| (file_of(status), server)).collect()
}

fn file_of(status: &ServerStatus) -> (u32, u32) {
    (status.layout_digest, status.apps_digest)
}

/// Of these stopped groups, those whose `force` would be refused although it named every silent server.
pub(crate) async fn foreseen_vetoes(
    client: &Client,
    survey: &Survey,
    groups: &[Name],
) -> BTreeMap<Name, String> {
    let plan = |group: &Name| {
        let order = survey.fullest_force(group, client.fleet());
        Some((group.clone(), survey.judge(group, client.fleet(), Some(&order)).ok()?))
    };
    let census = Census::of(survey);
    // Judged together, a group that is remembered would be refused for a rival that cannot start at all.
    let (old, new) = groups.iter().filter_map(plan).partition(|(it, _)| census.has_started(it));
    let (old, new) =
        tokio::join!(foresee(client, survey, &census, old), foresee(client, survey, &census, new));
    old.into_iter().chain(new).collect()
}

async fn foresee(
    client: &Client,
    survey: &Survey,
    census: &Census,
    plans: Vec<(Name, Plan)>,
) -> Vec<(Name, String)> {
    if plans.is_empty() {
        return Vec::new();
    }
    let census = Census {
        starting: plans.iter().map(|(group, _)| group.clone()).collect(),
        planned: plans.iter().map(|(it, plan)| (it.clone(), plan.configuration.clone())).collect(),
        order: Some(Order::Force { gone: [].into() }),
        absent: survey.unaccounted_for().into_iter().cloned().collect(),
        ..census.clone()
    };
    let judges = judges(survey);
    let mut previews = client.preview(judges.values().copied(), &census).await;
    // A refusal of the whole census may be for any one of its groups.
    let is_telling = |it: &RequestError| matches!(it, RequestError::Refused(_)) && plans.len() == 1;
    previews.retain(|_, reply| reply.as_ref().err().is_none_or(is_telling));
    let preview_at = |status| previews.get(judges[&file_of(status)])?.as_ref().ok();
    let answers: Previews = survey.answers.iter().map(|(it, at)| (it, preview_at(at))).collect();
    let veto = |(group, plan): (Name, Plan)| {
        let mut vetoes = previews.iter();
        let why = vetoes.find_map(|(at, preview)| veto_at(at, preview.as_ref(), &group, survey));
        let unknown = || too_few_files(answers.clone(), survey, plan.order.as_ref()?, &group);
        let why = why.or_else(unknown).or_else(|| survey.out_of_reach(&group, &plan));
        let why = why.or_else(|| survey.unknown_founder(&group, &plan))?;
        Some((group, why))
    };
    plans.into_iter().filter_map(veto).collect()
}

/// The servers that answer, each with what it makes of the order if that is known.
type Previews<'a> = Vec<(&'a Name, Option<&'a Preview>)>;

/// A later order for the same data hears of this group from the files of the servers that answer then.
/// If it is given with an old file, it asks only the servers in that.
fn too_few_files(
    answers: Previews,
    survey: &Survey,
    order: &Order,
    group: &Name,
) -> Option<String> {
    answers.iter().find(|(_, it)| it.is_some_and(|it| it.given_data.contains(group)))?;
    let (mut having, mut lacking) = (BTreeSet::new(), BTreeMap::new());
    for (server, preview) in answers {
        match preview.filter(|it| it.not_in_its_file.contains(group)) {
            Some(it) => _ = lacking.insert(server, it),
            None => _ = having.insert(server),
        }
    }
    if lacking.is_empty() {
        return too_many_are_absent(&having, survey, order);
    }
    let most_have_it = |fleet: &BTreeSet<Name>| {
        2 * fleet.iter().filter(|it| having.contains(it)).count() > fleet.len()
    };
    let whole = survey.answers.keys().chain(survey.unreachable.keys()).cloned().collect();
    let is_enough =
        most_have_it(&whole) && lacking.values().all(|it| most_have_it(&it.its_servers));
    (!is_enough).then(|| {
        let lacking = few(lacking.into_keys(), 8);
        format!("the files at {lacking} do not have it yet: copy this one there, and reload")
    })
}

/// The absent may come back with old files. If they were most of the fleet, a `force` of an older group
/// could then be content with their answers alone.
fn too_many_are_absent(having: &BTreeSet<&Name>, survey: &Survey, order: &Order) -> Option<String> {
    let is_gone = |it| matches!(order, Order::Force { gone } if gone.contains(it));
    let fleet = survey.answers.keys().chain(survey.silent());
    let absent: Vec<_> = fleet.filter(|it| !having.contains(it) && !is_gone(*it)).collect();
    (absent.len() > having.len()).then(|| {
        format!(
            "at least half of the fleet must hear that it has its data, and {} did not answer: bring \
             some back, or delete from [servers] those that are gone for good, and reload",
            few(absent, 8)
        )
    })
}

/// A server that stops answering may have had a veto, so the rest judge again with that one as silent.
async fn ask_everyone(
    client: &Client,
    census: &mut Census,
) -> BTreeMap<Name, Result<Preview, RequestError>> {
    let mut previews = BTreeMap::new();
    loop {
        let asked = census.answered.len();
        for (server, reply) in client.preview(&census.answered, census).await {
            if matches!(reply, Err(RequestError::Unreachable(_))) {
                census.silent.extend(census.answered.take(&server));
            }
            previews.insert(server, reply);
        }
        if census.answered.len() == asked {
            return previews;
        }
    }
}

/// A new group starts from its servers' files, and the operator means it to be as in this one.
fn other_file_at(
    server: &Name,
    preview: &Preview,
    group: &Name,
    survey: &Survey,
) -> Option<String> {
    let wanted = survey.status(server, group)?.wanted.as_ref()?;
    preview.configurations.get(group).is_none_or(|judged| judged.app != wanted.app).then(|| {
        format!("the file at {server} has other settings: copy this one there, and reload")
    })
}

fn veto_at(
    server: &Name,
    preview: Result<&Preview, &RequestError>,
    group: &Name,
    survey: &Survey,
) -> Option<String> {
    match preview {
        Ok(preview) => {
            preview.start_vetoes.get(group).map(|why| format!("{server} refuses: {why}"))
        }
        Err(RequestError::Refused(why)) => Some(format!("{server} refuses: {why}")),
        // The others have judged its silence, so only the group's own servers have to answer.
        Err(RequestError::Unreachable(why)) => {
            survey.status(server, group).map(|_| format!("{server} has stopped answering: {why}"))
        }
    }
}
