//! The verdicts of the rules for a new epoch, in words. `status`, the status page, `init` and `force`
//! all say them in the same way.

use std::collections::BTreeMap;

use viewsync::{Answers, Cause, Name, Obstacle, Origin, Plan, UNVERIFIED_CALLER, Wait, Why};

use crate::survey::Survey;
use crate::words::{age_ms, duration, few};

/// Why no new epoch may begin: the rule, and then each server concerned, with the cure.
pub fn explain_obstacle(obstacle: &Obstacle) -> String {
    let rule = match obstacle.cause {
        Cause::Running => "A majority of its last view is still up.",
        Cause::TwoHistories => "It has had two primaries, and one side must be discarded first.",
        Cause::Absent => "",
        Cause::NotStarted => "No server that answers remembers it.",
        Cause::HasRun => "It has run before.",
        Cause::FewNotes => {
            "Too few of its servers remember it to be sure that it has not moved to others."
        }
        Cause::NoSurvivor => {
            "None of its servers has kept its state in memory, so they cannot be sure that it has \
             not gone on without them."
        }
        Cause::StateOffRoster => {
            "Its most advanced state is off its roster, or at a server that is leaving."
        }
    };
    let mut sentences = BTreeMap::<_, Vec<&Name>>::new();
    for Wait { server, why } in &obstacle.waiting_for {
        let text = if &**server == UNVERIFIED_CALLER { UNVERIFIED } else { sentence(*why) };
        sentences.entry(text).or_default().push(server);
    }
    let sentences = sentences.into_iter().map(|(text, at)| text.replace("{}", &few(at, 8)));
    format!("{rule} {}", sentences.collect::<Vec<_>>().join(" ")).trim().to_owned()
}

const UNVERIFIED: &str = "Its servers have lately turned away a server for its certificate or its \
    version, and it may be running there. Mend that server or stop it. If you know that it is not \
    running the group, name it to --absent or --gone as {}.";

/// A sentence or two for each kind of wait.
fn sentence(why: Why) -> &'static str {
    match why {
        Why::Crashed | Why::Silent => {
            "It waits for {}. Bring them back, with their disks if you can."
        }
        Why::TurnedAway => {
            "Its servers have lately turned away {}, where it may be running. Put them under \
             [servers] in every file and reload, or stop them."
        }
        Why::NotJoined => {
            "No application has joined it at {}. Start it there, or have a sidecar's client send JOIN. \
             If it has a saved state or is `learning`, it is loading what may be the only state: wait, since a restart discards that."
        }
        Why::FileDiffers => {
            "The file at {} has another roster or other settings. If it is wrong, correct it and reload."
        }
        Why::OldNote => {
            "The note at {} is of an earlier roster, with servers that do not answer. If its owner \
             and those are all retired, stop it and delete the group's note from its data directory."
        }
        Why::Remembers => "It is remembered by {}.",
        Why::HoldsState => {
            "That state is at {}. `force` keeps it, by putting its holder back on the roster if there \
             is room. If that is being stopped, start it again. To discard the state instead, restart its \
             holder, and delete the group's .saved or .checkpoint file while it is stopped. A holder that is still \
             `learning` has to finish loading it."
        }
        Why::KnowsRival => {
            "A rival group, such as one with the same keys, is known at {}. It may have run while this \
             one was stopped. If so, `remove` the group that is not wanted."
        }
        Why::Diverged => "Its states are at {}.",
        Why::Lagging => "The application at {} is behind.",
        Why::Donating => "The state is on its way from {}.",
        Why::Stopping => {
            "{} has been told to stop, and has yet to save its state. Mend any disk problem there, \
             and start it again once it has ended."
        }
        Why::Loading => "{} is loading its state from its disk.",
        Why::BrokenDisk => {
            "The group's files at {} cannot be written. Mend that disk. Failing that, stop the server and \
             name it with --gone, which loses whatever only it holds."
        }
    }
}

/// Which state a plan keeps, and which it gives up.
pub fn explain_loss(plan: &Plan, participants: &Answers) -> String {
    let founder = &plan.founder;
    let gone = few(plan.order.iter().flat_map(|order| order.excused()), 8);
    let mut text = match (plan.origin, plan.state_as_of) {
        (Origin::FirstStart, _) => {
            return "It starts empty, and applications are told that it is new.".into();
        }
        (Origin::NothingLost, _) => {
            return format!("Nothing is lost: the state at {founder} has every stable message.");
        }
        (_, None) => "It starts empty, since no server of its roster has any state.".to_owned(),
        (_, Some(view)) => format!("It keeps the state at {founder}, as of view {view}."),
    };
    let better = participants.iter().filter(|it| it.state_as_of() > plan.state_as_of);
    let better = few(better.map(|it| it.server()), 8);
    if !better.is_empty() {
        text += &format!(
            " The state at {better} is of an earlier group of this name, and is not used."
        );
    }
    if !gone.is_empty() {
        text += &format!(" Whatever only {gone} had is lost, even if it was stable.");
    }
    text + " Applications are told that data may have been lost."
}

/// What an order means for the disks that it rests on, and for those that it passes over. Empty if nothing.
pub fn explain_disks(group: &Name, plan: &Plan, survey: &Survey) -> String {
    let (participants, mut sentences) = (survey.participants(group), Vec::new());
    let ages = participants.iter().filter_map(|it| {
        Some(format!("{} ({} ago)", it.server(), duration(age_ms(it.saved_at_ms()?))))
    });
    let ages = few(ages, usize::MAX);
    sentences.extend((!ages.is_empty()).then(|| format!("States were saved at {ages}.")));
    if participants.missed_an_order() {
        sentences.push(
            "An earlier `init` or `force` passed these servers over. Unless it failed, their states \
             lack all that the group has done since."
                .to_owned(),
        );
    } else if survey.was_halted(group) {
        sentences
            .push("It was already halted, so it may lack data from before this order.".to_owned());
    } else if participants.only_disks_are_in_doubt(plan) {
        sentences.push(
            "They have every stable message, unless one of those disks was restored from an older \
             copy, or the group was forced onto other servers while these were down. No server can check that, \
             nor whether their logs end in a halt that still needs its refill."
                .to_owned(),
        );
    }
    let unfenced = few(survey.unfenced(group, plan), usize::MAX);
    if !unfenced.is_empty() {
        sentences.push(format!(
            "Too few servers can record this order, so it CANNOT BE FENCED: if {unfenced} are switched \
             on out of reach of the others, they may go on as a second primary. Delete their files of \
             {group}, or see that they never start with those disks, and then add --erased."
        ));
    } else if plan.origin == Origin::FirstStart && !survey.is_fenced(group, plan, |_| false) {
        sentences.push(format!(
            "{} CANNOT BE FENCED, since too few servers that they know of can record this order. If \
             they have files of any group with the same data, delete those before they next start.",
            few(survey.passed_over(group, plan), usize::MAX)
        ));
    } else if !survey.has_a_record_to_spare(group, plan) {
        sentences.push(format!(
            "Few servers can record this order. If one of them loses its disk, {} may resume, so \
             delete their files of {group} before they next start.",
            few(survey.passed_over(group, plan), 8)
        ));
    } else if !survey.passed_over(group, plan).is_empty() {
        sentences.push(format!(
            "Only servers in their own fleet file can keep {} from resuming. If it may lack many of \
             those that answer now, delete their files of {group} before they next start.",
            few(survey.passed_over(group, plan), 8)
        ));
    }
    sentences.join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A server that is loading the only state is waited for in one of these two ways.
    #[test]
    fn advice_that_could_discard_a_state_says_to_wait_for_a_server_that_is_learning() {
        for (cause, why, advice) in [
            (
                Cause::Absent,
                Why::NotJoined,
                "`learning`, it is loading what may be the only state: wait",
            ),
            (Cause::StateOffRoster, Why::HoldsState, "`learning` has to finish loading it"),
        ] {
            let waiting_for = vec![Wait { server: "b".parse().unwrap(), why }];
            let text = explain_obstacle(&Obstacle { cause, waiting_for });
            assert!(text.contains(" at b.") && text.contains(advice), "{text}");
        }
    }
}
