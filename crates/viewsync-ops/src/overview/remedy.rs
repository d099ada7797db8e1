//! What an operator can do for a group that is waiting, and what that risks.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use viewsync::{Cause, Fleet, Format, Name, Need, Obstacle, View, Wait, Why};

use super::sides::Side;
use crate::explain::{explain_disks, explain_loss, explain_obstacle};
use crate::survey::Survey;
use crate::words::{as_argument, few};

/// Why a group is waiting, and how to end that. The terminal and the page show the same words.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remedy {
    /// What is wrong, and what to try first.
    pub advice: String,
    /// The command that would end the wait, if one would.
    pub command: Option<String>,
    /// What may be lost that way.
    pub risk: Option<String>,
}

impl Remedy {
    /// Offers `force` only if the rules and the application would let it through, and takes the risk from its plan. A caller
    /// that is being turned away is evidently not gone, so no command names one.
    pub(super) fn overcome(
        obstacle: &Obstacle,
        group: &Name,
        fleet: &Fleet,
        survey: &Survey,
    ) -> Remedy {
        let mut obstacle = obstacle.clone();
        for wait in survey.missing(group, fleet) {
            if !obstacle.waiting_for.contains(&wait) {
                obstacle.waiting_for.push(wait);
            }
        }
        survey.clarify(group, &mut obstacle.waiting_for);
        let order = survey.fullest_force(group, fleet);
        let (gone, forced) = (order.excused(), survey.judge(group, fleet, Some(&order)));
        let names = as_argument(gone);
        let advice = explain_obstacle(&obstacle);
        let Ok(plan) = forced else { return Remedy { advice, command: None, risk: None } };
        if let Some(why) = survey.vetoed.get(group) {
            let advice = format!("{advice} No order can start it yet: {why}.");
            return Remedy { advice, command: None, risk: None };
        }

        let absent = as_argument(survey.unheard(group, &plan));
        let mut risk = explain_loss(&plan, &survey.participants(group));
        risk += " If it is still running out of reach, there will be two primaries.";
        let disks = explain_disks(group, &plan, survey);
        risk.extend((!disks.is_empty()).then(|| format!(" {disks}")));
        let mut condition = "it is not running on other servers".to_owned();
        let mut command = format!("viewsync force {group}");
        if !names.is_empty() {
            condition = format!("{names} will never be back");
            command += &format!(" --gone {names}");
        }
        if !absent.is_empty() {
            condition +=
                &format!(", and neither {group} nor a group with the same data is on {absent}");
            command += &format!(" --absent {absent}");
        }
        if obstacle.cause == Cause::NotStarted {
            condition = format!("it has run before, and {condition}");
            risk += &format!(" Only a group that has never run takes `viewsync init {group}`.");
        }
        let advice_to_wait = match plan.rests_on_files
            && !survey.awaited_after_a_stop(group).is_empty()
        {
            true => {
                " Stopped members resume only once every server of the fleet has answered them, or \
                     four fifths of it if the group is durable."
            }
            false => "",
        };
        let advice = format!("{advice}{advice_to_wait} If {condition}:");
        Remedy { advice, command: Some(command), risk: Some(risk) }
    }

    /// The directory is never forced.
    pub(super) fn replace_the_directory(survey: &Survey) -> Remedy {
        let mut advice = "This is the fleet's directory. Other groups run and restart without it, but the \
                          fleet cannot be changed. Start its servers or, if that does not bring it back, replace it"
            .to_owned();
        let mut command = "viewsync adopt".to_owned();
        if !survey.unreachable.is_empty() {
            advice += ". Name with --absent instead any server that will be back";
            command += &format!(" --gone {}", as_argument(survey.unreachable.keys()));
        }
        Remedy { advice: advice + ":", command: Some(command), risk: None }
    }

    /// The operator can reach enough servers, so what holds them up is between them.
    pub(super) fn mend_links(waits: &[Wait]) -> Remedy {
        let broken = Vec::from_iter(waits.iter().filter(|it| it.why == Why::BrokenDisk).cloned());
        if !broken.is_empty() {
            let advice = explain_obstacle(&Obstacle { cause: Cause::Absent, waiting_for: broken });
            return Remedy { advice, command: None, risk: None };
        }
        let unheard = match few(waits.iter().map(|wait| &wait.server), 8) {
            servers if servers.is_empty() => servers,
            servers => format!(", but some of them wait for {servers}"),
        };
        let advice = format!(
            "Enough of its servers answer here for it to go on by itself{unheard}. If this lasts, \
             mend the links between them, see that each is under [servers] in the others' files, \
             and restart none of them."
        );
        Remedy { advice, command: None, risk: None }
    }

    /// Nearly every server is in several groups, so the cure must be one that the others survive.
    pub(super) fn choose_a_side(group: &Name, sides: &[Side], survey: &Survey) -> Remedy {
        let side = |it: &Side| format!("epoch {} on {}", it.epoch, few(&it.servers, usize::MAX));
        let mut advice = format!(
            "It has had TWO PRIMARIES, which may have given conflicting answers: {}.",
            sides.iter().map(side).collect::<Vec<_>>().join("; ")
        );
        if !survey.primaries(group).is_empty() {
            advice += &format!(
                " Discard nothing yet: a side is STILL SERVING, and would go on with no word of \
                 the loss. First let the sides meet, which stops both. Mend the links between them. \
                 If that is not enough, give them all a file whose roster for {group} has a server \
                 of each side, and run `viewsync reload --no-wait`. Go on once this warning has gone."
            );
        }
        advice.extend(back_from_the_gone(group, sides, survey));
        advice.extend(unseen_members(group, survey));
        advice += &format!(
            " Choose the side to keep, and leave it running. Restart the servers of the other side \
             one at a time. While each is stopped, delete only {group}.note and {group}.saved from its \
             data directory. Before the next, wait until `viewsync status` shows it back in all its other groups."
        );
        advice.extend(sides.iter().filter_map(|side| other_groups(group, side, survey)));
        advice += " Then run `viewsync status` again, which may ask for `force`.";
        let mut risk = "All that only the discarded side holds is lost. Epochs are numbered by a \
                        clock, so the higher may be the older."
            .to_owned();
        let servers = sides.iter().flat_map(|side| &side.servers);
        risk.extend(servers.filter_map(|server| last_copies(group, server, survey)));
        Remedy { advice, command: None, risk: Some(risk) }
    }

    /// If something else may be serving a group's data. A server that the files have deleted is revoked,
    /// so nothing that it says is heard. That it calls at all is the only sign that it is not gone.
    pub(super) fn end_contest(
        group: &Name,
        view: Option<&View>,
        survey: &Survey,
    ) -> Option<Remedy> {
        let has_called =
            |server: &&Name| survey.answers.values().any(|it| it.turned_away.contains(server));
        let gone = view.into_iter().flat_map(View::called_gone);
        let back: BTreeSet<&Name> = gone.filter(has_called).collect();
        let advice = match few(back, 8) {
            back if back.is_empty() => survey.conflicts.get(group)?.clone(),
            back => format!(
                "It was forced on without {back}, but they are not gone: they have just called, and were \
                 turned away. They may be a SECOND PRIMARY. Stop them, and check what they have \
                 answered against your system of record."
            ),
        };
        Some(Remedy { advice, command: None, risk: None })
    }

    /// For servers that were called gone, and have loaded their files. Only clocks could tell whether those were
    /// written after the order, and they may be wrong. Any `other` remedy comes after this one.
    pub(super) fn check_the_gone(returned: &[&Name], other: Option<Remedy>) -> Remedy {
        let mut advice = format!(
            "It was forced on without {}, which are back with their files. If they were still running when \
             that order was given, they were a SECOND PRIMARY: stop the clients, and check what those \
             servers answered against your system of record. Then, or if they were down, give them the \
             newest fleet file and reload.",
            few(returned, 8)
        );
        advice.extend(other.iter().map(|it| format!(" {}", it.advice)));
        let (command, risk) = other.map(|it| (it.command, it.risk)).unwrap_or_default();
        Remedy { advice, command, risk }
    }

    /// For servers that will not follow the primary, because that would overwrite their state.
    pub(super) fn discard_leftovers<'a>(
        group: &Name,
        holders: impl Iterator<Item = &'a Name>,
    ) -> Option<Remedy> {
        let holders = Some(few(holders, 8)).filter(|it| !it.is_empty())?;
        let advice = format!(
            "It is running. The state at {holders} is from another group of the same name, so \
             they cannot follow this one. To discard that state, restart them one at a time, and delete \
             {group}.saved or {group}.checkpoint from each one's data directory while it is stopped. \
             Let each rejoin its other groups before the next."
        );
        let risk = format!(
            "Whatever only {holders} had of that group is lost, and this one will not halt. If the two \
             ever ran at once, first stop the clients and put back what that one confirmed."
        );
        Some(Remedy { advice, command: None, risk: Some(risk) })
    }

    /// For servers that cannot tell the primary from an outsider that poses as one.
    pub(super) fn hand_out_the_roster(
        group: &Name,
        roster: &[Name],
        survey: &Survey,
    ) -> Option<Remedy> {
        let waiting = survey.statuses(group).filter(|(_, it)| it.needs == Some(Need::File));
        let waiting =
            Some(few(waiting.map(|(server, _)| server), 8)).filter(|it| !it.is_empty())?;
        let advice = format!(
            "The files and notes at {waiting} name none of the servers that claim to run it, so they \
             will not follow those. Give them a file with the agreed roster ({}), and reload. Any other \
             edit can come after that.",
            few(roster, usize::MAX)
        );
        Some(Remedy { advice, command: None, risk: None })
    }

    pub(super) fn upgrade(group: &Name, survey: &Survey) -> Option<Remedy> {
        let old = survey.statuses(group).filter(|(_, it)| it.needs == Some(Need::Upgrade));
        let old = Some(few(old.map(|(server, _)| server), 8)).filter(|it| !it.is_empty())?;
        let advice = if survey
            .primaries(group)
            .iter()
            .any(|it| it.configuration.format < Format::OLDEST)
        {
            format!(
                "It runs on 0.3.0 in format 6, so the newer build at {old} stays out. Start 0.3.0 there, \
                 put `format = 7` at the top of the fleet file, reload, and then upgrade."
            )
        } else {
            format!(
                "It has a newer format than the build at {old}, so they stay out. Upgrade them."
            )
        };
        Some(Remedy { advice, command: None, risk: None })
    }

    /// For servers that keep their state, and stay out, until they can hold a whole snapshot beside it.
    pub(super) fn make_room(group: &Name, survey: &Survey) -> Option<Remedy> {
        let full = survey.statuses(group).filter(|(_, it)| it.needs == Some(Need::Room));
        let full = Some(few(full.map(|(server, _)| server), 8)).filter(|it| !it.is_empty())?;
        if survey.primaries(group).iter().any(|view| view.configuration.durable) {
            let advice = format!(
                "There is no room for its files at {full}, so they stay out. Free three times the size \
                 of the state on each one's disk, and they return by themselves."
            );
            return Some(Remedy { advice, command: None, risk: None });
        }
        let advice = format!(
            "There is no room for its snapshot at {full}, so they keep their old state and stay out. \
             Give each a data_dir on a sound disk, with twice the size of the state free. They try again \
             within 15 minutes, or at once if you restart them."
        );
        Some(Remedy { advice, command: None, risk: None })
    }

    /// For a group that needs no order, if servers cannot tell its founder from an outsider.
    pub(super) fn name_the_founder(group: &Name, fleet: &Fleet, survey: &Survey) -> Option<Remedy> {
        let why = survey.unknown_founder(group, &survey.judge(group, fleet, None).ok()?)?;
        Some(Remedy {
            advice: format!("It cannot form anew yet: {why}."),
            command: None,
            risk: None,
        })
    }

    pub(super) fn wake_the_founder(founder: &Name) -> Remedy {
        let advice = format!(
            "The application at {founder} is not taking its events. That server is the only member, \
             so nobody else can get the state. Get the application going again or, failing that, \
             restart it."
        );
        let risk = format!("A restart loses whatever only {founder} holds.");
        Remedy { advice, command: None, risk: Some(risk) }
    }
}

/// After a true order, servers that come back look just as they do after a false one. Only the operator knows which it was.
fn back_from_the_gone(group: &Name, sides: &[Side], survey: &Survey) -> Option<String> {
    let [view] = survey.primaries(group)[..] else { return None };
    let others = sides.iter().filter(|it| it.epoch != view.id.epoch.to_string());
    let others = Vec::from_iter(others.flat_map(|it| &it.servers));
    let was_left_behind = |server: &&Name| {
        let state = survey.status(server, group).and_then(|it| it.state_as_of);
        view.called_gone().any(|it| it == *server) && state < Some(view.id)
    };
    others.iter().all(was_left_behind).then(|| {
        format!(
            " But {} were called gone, and are not serving now. If you know that they were down when \
             that order was given, and have answered no client since, the sides need not meet: keep \
             the one that is serving.",
            few(&others, usize::MAX)
        )
    })
}

/// A warning of the silent servers that may belong to a side. Those that answer and have stopped cannot speak for
/// them: the others may have gone on alone, and what a server knows of a split does not outlive its process.
fn unseen_members(group: &Name, survey: &Survey) -> Option<String> {
    let holders = survey.statuses(group).filter(|(_, it)| it.state_as_of.is_some());
    let known = holders.flat_map(|(_, it)| {
        let members = it.view.iter().flat_map(|view| &view.members).map(|member| &member.server);
        members.chain(it.roster())
    });
    let silent: BTreeSet<_> = known.filter(|it| !survey.answers.contains_key(*it)).collect();
    let silent = Some(few(silent, usize::MAX)).filter(|it| !it.is_empty())?;
    Some(format!(
        " There is no status from {silent}, where a side may be STILL SERVING. Discard nothing \
         until they answer here. If they never will, switch them off, and keep the group's clients \
         stopped until you have put back what the discarded side confirmed, since it may not halt."
    ))
}

/// The groups besides this one in which a server holds state.
fn also_held<'a>(group: &Name, server: &Name, survey: &'a Survey) -> Vec<&'a Name> {
    let joined = survey.answers.get(server).into_iter().flat_map(|status| &status.groups);
    let held = joined.filter(|it| it.state_as_of.is_some() && it.group != *group);
    held.map(|it| &it.group).collect()
}

/// A sentence that names the other groups on a side's servers, if there are any.
fn other_groups(group: &Name, side: &Side, survey: &Survey) -> Option<String> {
    let held = side.servers.iter().flat_map(|server| also_held(group, server, survey));
    let groups = few(held.collect::<BTreeSet<_>>(), usize::MAX);
    let servers = few(&side.servers, usize::MAX);
    (!groups.is_empty()).then(|| format!(" Servers among {servers} are also in {groups}."))
}

/// A warning of the other groups that have no running member to give this server their state back.
fn last_copies(group: &Name, server: &Name, survey: &Survey) -> Option<String> {
    let has_a_donor = |other: &Name| match survey.primaries(other)[..] {
        [view] => view.members.iter().any(|member| member.server != *server),
        _ => false,
    };
    let groups = also_held(group, server, survey).into_iter().filter(|it| !has_a_donor(it));
    let groups = Some(few(groups, usize::MAX)).filter(|it| !it.is_empty())?;
    Some(format!(
        " A restart of {server} may also lose the data of {groups}, so first get that running with \
         another member."
    ))
}
