//! Delayed, not lost: what must have happened five seconds after the faults last changed.

use super::Findings;
use super::story::{Actor, Story};
use crate::clock::Micros;
use crate::plan::layout::server_of;
use crate::plan::scenario::Kind;
use crate::record::timeline::DEADLINE;

pub(super) fn check(story: &Story<'_>, findings: &mut Findings) {
    // A restart revives no member, so it changes nothing here.
    let changes: Vec<(Micros, Micros)> = (story.timeline.0.iter())
        .flat_map(|fault| {
            let undone = (!fault.kind.is_deadly()).then_some((fault.until, fault.undone_by()));
            undone.into_iter().chain([(fault.at, fault.at + fault.slack)])
        })
        .collect();
    for &(_, calm) in &changes {
        let deadline = calm + DEADLINE + story.times.skew;
        let is_disturbed = changes.iter().any(|&(from, to)| to > calm && from <= deadline);
        if !is_disturbed && deadline <= story.times.finished {
            after_calm(story, calm, deadline, findings);
        }
    }
}

fn after_calm(story: &Story<'_>, calm: Micros, deadline: Micros, findings: &mut Findings) {
    let Some(newest) = story.newest_at(deadline) else { return };
    let is_awake = |actor: &&Actor<'_>| {
        actor.stay.joined_at() <= calm
            && actor.is_in(deadline)
            && !story.is_down(&actor.stay.me, calm)
            && ![Kind::Slow, Kind::Lose]
                .iter()
                .any(|&kind| story.timeline.suffers(actor.life.server, kind, calm))
    };
    let awake: Vec<&Actor<'_>> = story.actors.iter().filter(is_awake).collect();
    let since = story.when(calm);

    // The promise is made to a majority in which everyone can talk to everyone.
    let listed = awake.iter().filter(|actor| newest.view.members.contains(&actor.stay.me));
    let mut talkers: Vec<&Actor<'_>> = listed.copied().collect();
    loop {
        let bad_links = |actor: &Actor<'_>| {
            let is_cut = |other: &&&Actor<'_>| {
                !story.timeline.linked(actor.life.server, other.life.server, calm)
            };
            talkers.iter().filter(is_cut).count()
        };
        match talkers
            .iter()
            .map(|actor| bad_links(actor))
            .enumerate()
            .max_by_key(|&(_, count)| count)
        {
            Some((worst, 1..)) => talkers.remove(worst),
            _ => break,
        };
    }
    if !newest.is_majority(talkers.len()) {
        return;
    }
    let side = story.side_of(talkers[0].life.server, &newest.view.members, calm);
    let opening = format!("a majority could talk from {since}, but 5 s later");
    if let Some(lost) = newest.view.members.iter().find(|member| !side.contains(&server_of(member)))
    {
        findings.broken("recovery", format!("{opening} {newest} still listed {lost}"));
    }
    let is_stuck =
        |actor: &&&Actor<'_>| actor.stay.spell_at(deadline).is_some_and(|spell| spell.from <= calm);
    if let Some(actor) = talkers.iter().find(is_stuck) {
        findings
            .broken("recovery", format!("{opening} {} still reported a minority", actor.stay.me));
    }
}
