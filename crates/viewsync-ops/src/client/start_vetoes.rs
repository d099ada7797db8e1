//! The last checks of a group that an operator is about to start, by `init` or by `force`.
//!
//! The application's check is what keeps two groups of the cache from holding one key. Servers do not
//! watch each other's groups, so only a command that has surveyed the fleet can tell.

use std::collections::{BTreeMap, BTreeSet};

pub use viewsync::SECOND_LOOK_AFTER;
use viewsync::{Name, Order, Plan, ServerStatus};

use super::{Client, RequestError};
use crate::census::Census;
use crate::requests::Preview;
use crate::survey::Survey;
use crate::words::{as_argument, few};

const MOST_REASONS: usize = 3;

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
    vetoes_of_plans(client, survey, order, absent, groups, plan).await
}

/// As [`start_vetoes`], for groups whose plans each rest on a part of the order.
pub async fn vetoes_of_plans(
    client: &Client,
    survey: &Survey,
    order: &Order,
    absent: &[Name],
    groups: &[Name],
    plan: impl Fn(&Name) -> Option<Plan>,
) -> BTreeMap<Name, String> {
    let planned = |group: &Name| Some((group.clone(), plan(group)?.configuration));
    let census = Census {
        starting: groups.iter().cloned().collect(),
        planned: groups.iter().filter_map(planned).collect(),
        order: Some(order.clone()),
        ..Census::of(survey)
    };
    let previews = client.preview(&census.answered, &census).await;
    let is_content =
        |it: &Result<Preview, _>| it.as_ref().is_ok_and(|it| it.start_vetoes.is_empty());
    let objectors = Vec::from_iter(previews.iter().filter(|(_, it)| !is_content(it)));
    let veto = |group: &Name| {
        let is_new = !census.has_started(group) && !census.is_for_force();
        let mut other_files =
            survey.statuses(group).filter(|_| is_new).filter_map(|(server, _)| {
                other_file_at(server, previews.get(server)?.as_ref().ok()?, group, survey)
            });
        let vetoes =
            objectors.iter().filter_map(|(at, preview)| veto_at(at, preview.as_ref(), group));
        let of_plan = || {
            let plan = plan(group)?;
            veto_for_silence(survey, group, &plan, absent)
                .or_else(|| veto_for_files(survey, &census, group, &plan))
                .or_else(|| veto_for_unseen_settings(survey, &previews, group, &plan))
        };
        let of_servers = other_files.next().or_else(|| distinct_reasons(vetoes));
        Some((group.clone(), of_servers.or_else(of_plan)?))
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
    let mut unheard = survey.unheard(group, plan);
    unheard.retain(|server| !absent.contains(server));
    (!unheard.is_empty()).then(|| {
        format!(
            "{} did not answer, and may have this group or another with the same data: bring them \
             back or, if you know that they do not, add --absent {}",
            few(&unheard, 8),
            as_argument(unheard.iter().copied())
        )
    })
}

fn veto_for_files(survey: &Survey, census: &Census, group: &Name, plan: &Plan) -> Option<String> {
    let unknown_roster = survey.unknown_roster(plan).filter(|_| !census.has_started(group));
    unknown_roster.or_else(|| survey.unknown_founder(group, plan))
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
        ..census.clone()
    };
    let mut previews = client.preview(judges(survey).into_values(), &census).await;
    // A refusal of the whole census may be for any one of its groups.
    let is_telling = |it: &RequestError| matches!(it, RequestError::Refused(_)) && plans.len() == 1;
    previews.retain(|_, reply| reply.as_ref().err().is_none_or(is_telling));
    let veto = |(group, plan): (Name, Plan)| {
        let mut vetoes = previews.iter();
        let why = vetoes.find_map(|(at, preview)| veto_at(at, preview.as_ref(), &group));
        let why = why.or_else(|| survey.out_of_reach(&group, &plan));
        let why = why.or_else(|| veto_for_files(survey, &census, &group, &plan))?;
        Some((group, why))
    };
    plans.into_iter().filter_map(veto).collect()
}

/// A new group starts from its servers' files, and the operator means it to be as in this one.
fn other_file_at(
    server: &Name,
    preview: &Preview,
    group: &Name,
    survey: &Survey,
) -> Option<String> {
    let wanted = survey.status(server, group)?.wanted.as_ref()?;
    preview
        .configurations
        .get(group)
        .is_none_or(|it| (&it.app, it.durable) != (&wanted.app, wanted.durable))
        .then(|| {
            format!("the file at {server} has other settings: copy this one there, and reload")
        })
}

/// The servers that are left may all have missed a change of settings, of which the operator's file is then the
/// only record. Once one of them has that file, the plan follows it or tells applications of the doubt.
fn veto_for_unseen_settings(
    survey: &Survey,
    previews: &BTreeMap<Name, Result<Preview, RequestError>>,
    group: &Name,
    plan: &Plan,
) -> Option<String> {
    let (founder, planned) = (&plan.founder, &plan.configuration);
    let asked = previews.get(founder)?.as_ref().ok()?.configurations.get(group)?;
    let files = survey.statuses(group).filter_map(|(_, status)| status.wanted.as_ref());
    let is_seen = (plan.app_settings_in_doubt || asked.app == planned.app)
        && files.chain([planned]).any(|it| it.durable == asked.durable);
    (!is_seen).then(|| {
        format!(
            "this file has other settings for it than any of its servers that answer. If this file \
             is the newest, copy it to them, {founder} included, and reload. If not, use the newest"
        )
    })
}

/// Each of the `vetoes` begins with a server's name. Servers with different files may have different reasons.
fn distinct_reasons(vetoes: impl Iterator<Item = String>) -> Option<String> {
    let mut seen = BTreeSet::new();
    let is_new = |it: &String| seen.insert(it.split_once(' ').map(|(_, why)| why.to_owned()));
    vetoes.filter(is_new).take(MOST_REASONS).reduce(|all, it| format!("{all}; {it}"))
}

fn veto_at(
    server: &Name,
    preview: Result<&Preview, &RequestError>,
    group: &Name,
) -> Option<String> {
    match preview {
        Ok(preview) => {
            preview.start_vetoes.get(group).map(|why| format!("{server} refuses: {why}"))
        }
        Err(RequestError::Refused(why)) => Some(format!("{server} refuses: {why}")),
        Err(RequestError::Unreachable(why)) => {
            Some(format!("{server} has stopped answering: {why}"))
        }
    }
}
