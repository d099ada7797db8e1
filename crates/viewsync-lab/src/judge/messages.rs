//! Same messages, and stable means saved: the promises about deliveries and outcomes.

use std::collections::HashMap;

use viewsync::Member;

use super::story::{Actor, Chapter, Story};
use super::{Findings, GRACE};
use crate::clock::NEVER;
use crate::plan::scenario::Kind;
use crate::record::life::{Spell, Tally};
use crate::record::ranges::Ranges;
use crate::record::timeline::DEADLINE;

pub(super) fn check(story: &Story<'_>, safe: bool, findings: &mut Findings) {
    // What of each sender's anybody has delivered, and what the survivors of a view have.
    let mut seen: HashMap<&Member, Ranges> = HashMap::new();
    let mut kept: HashMap<&Member, Ranges> = HashMap::new();
    let backlogs = backlogs(story);
    for chapter in &story.chapters {
        let is_last = story.chapters.last().is_some_and(|last| last.view.id == chapter.view.id);
        same_deliveries(chapter, safe, is_last.then_some(&backlogs), findings);
        let tallies = || chapter.visits.iter().flat_map(|visit| visit.tallies());
        for (sender, tally) in tallies() {
            let again = seen.get(sender).map(|earlier| tally.seqs.within(earlier));
            if let Some(again) = again.filter(|again| !again.is_empty()) {
                let evidence =
                    format!("{sender}#{again} were delivered in {chapter} and before it");
                findings.broken("one-view", evidence);
            }
        }
        tallies().for_each(|(sender, tally)| seen.entry(sender).or_default().add(&tally.seqs));
        for (sender, tally) in chapter.survivors().take(1).flat_map(|visit| visit.tallies()) {
            kept.entry(sender).or_default().add(&tally.seqs);
        }
    }
    for &actor in &story.actors {
        outcomes(story, actor, &kept.remove(&actor.stay.me).unwrap_or_default(), findings);
        refusals(story, actor, findings);
    }
    for actor in last_survivors(story) {
        let (me, unsettled) = (&actor.stay.me, actor.stay.sends.unsettled());
        if backlogs.contains_key(me) {
            findings.cannot_judge(format!("{me} was still behind, with #{unsettled} under way"));
        } else if !unsettled.is_empty() && !is_held_at_end(story, actor) {
            let what = "were neither stable nor refused when the run ended";
            findings.broken("no-lost-sends", format!("{me}#{unsettled} {what}"));
        }
    }
}

/// For each sender that was still working off a backlog when the run ended, where that begins.
type Backlogs<'a> = HashMap<&'a Member, u64>;

/// A sender's sends become stable in order. So if one is lost, either a later one has overtaken it, or
/// no more become stable, and that shows once the promised time has passed.
fn backlogs<'a>(story: &Story<'a>) -> Backlogs<'a> {
    let backlog = |actor: Actor<'a>| {
        let sends = &actor.stay.sends;
        let (unsettled, first) = (sends.unsettled(), sends.stable.end());
        let &(_, stable_at) = sends.stable_at.last()?;
        let is_moving = stable_at + DEADLINE > story.times.finished;
        let is_overtaken = !unsettled.within(&(0..first).into()).is_empty();
        (is_moving && !unsettled.is_empty() && !is_overtaken).then_some((&actor.stay.me, first))
    };
    last_survivors(story).filter_map(backlog).collect()
}

/// The members that ended the run in the primary partition.
fn last_survivors<'a>(story: &Story<'a>) -> impl Iterator<Item = Actor<'a>> {
    story.chapters.last().into_iter().flat_map(Chapter::survivors).map(|visit| visit.actor)
}

/// Whether one has merely got further than the other into a backlog that begins at `first`.
fn differ_only_in_progress(one: &Tally, other: &Tally, first: u64) -> bool {
    let both = Ranges::from(0..one.seqs.end().min(other.seqs.end()).max(first));
    one.seqs.within(&both) == other.seqs.within(&both)
}

/// Only the last view has `backlogs`, since a flush has ended each of the others.
fn same_deliveries(
    chapter: &Chapter<'_>,
    safe: bool,
    backlogs: Option<&Backlogs<'_>>,
    findings: &mut Findings,
) {
    let Some(observer) = chapter.survivors().next() else { return };
    let first = &observer.actor.stay.me;
    for visit in &chapter.visits {
        for ((sender, mine), (_, theirs)) in visit.tallies().zip(observer.tallies()) {
            let is_on_its_way = (backlogs.and_then(|it| it.get(sender)))
                .is_some_and(|&first| differ_only_in_progress(mine, theirs, first));
            let promise = if mine.seqs == theirs.seqs && mine.hash != theirs.hash {
                "integrity"
            } else if visit.survived && is_on_its_way {
                continue;
            } else if visit.survived && mine.seqs != theirs.seqs {
                "same-deliveries"
            } else if safe && !mine.seqs.without(&theirs.seqs).is_empty() {
                "uniform"
            } else {
                continue;
            };
            let evidence = format!(
                "from {sender} in {chapter}, {} delivered {} (hash {:x}) and {first} {} ({:x})",
                visit.actor.stay.me, mine.seqs, mine.hash, theirs.seqs, theirs.hash,
            );
            findings.broken(promise, evidence);
        }
    }
}

fn outcomes(story: &Story<'_>, actor: Actor<'_>, kept: &Ranges, findings: &mut Findings) {
    let (me, sends) = (&actor.stay.me, &actor.stay.sends);
    let mut report = |promise, seqs: Ranges, what| {
        if !seqs.is_empty() {
            findings.broken(promise, format!("{me}#{seqs} {what}"));
        }
    };
    let last = story.chapters.iter().find(|chapter| chapter.view.id == actor.stay.last_view().id);
    let survivors = || last.into_iter().flat_map(Chapter::survivors);
    // With no survivor of its last view, what was stable there is judged with the next epoch.
    let judged = if survivors().next().is_some() { 0..u64::MAX } else { 0..kept.end() };
    let missing = sends.stable.within(&judged.into()).without(kept);
    report("stable", missing, "were stable, but survivors did not deliver them");
    report(
        "refused-undelivered",
        sends.refused.within(kept),
        "were refused, but survivors delivered them",
    );
    report("one-outcome", sends.stable.within(&sends.refused), "were both stable and refused");
    let skipped = Ranges::from(1..kept.end()).without(kept).without(&sends.refused);
    report("no-gaps", skipped, "were not refused, but were skipped");
    for spell in &actor.stay.spells {
        let until = spell.until.min(actor.life.died);
        if let Some((_, seq)) = spell.taken_in.filter(|&(at, _)| at + GRACE < until) {
            let taken = Ranges::from(seq..seq + 1).within(kept);
            report("minority-refuses", taken, "was sent in a minority, and delivered");
        }
    }
}

fn is_held_at_end(story: &Story<'_>, actor: Actor<'_>) -> bool {
    story.timeline.on(actor.life.server).any(|fault| fault.in_force(story.times.finished))
}

/// A member that goes on to survive its view is refused only in a minority.
fn refusals(story: &Story<'_>, actor: Actor<'_>, findings: &mut Findings) {
    let (stay, server) = (actor.stay, actor.life.server);
    for &at in &stay.sends.refused_at {
        let view = actor.view_at(at).map(|view| view.id);
        let visits =
            story.chapters.iter().filter(|c| Some(c.view.id) == view).flat_map(Chapter::survivors);
        let survived =
            visits.map(|visit| &visit.actor.stay.me).any(|survivor| *survivor == stay.me);
        let hears_late = [Kind::Pause, Kind::Slow, Kind::Lose]
            .iter()
            .any(|&kind| story.timeline.suffers(server, kind, at));
        let told_by = if hears_late { NEVER } else { at + GRACE };
        let explains = |spell: &Spell| spell.from <= told_by && spell.until + GRACE >= at;
        if survived && !stay.spells.iter().any(explains) {
            let evidence = format!("{} was refused at {}, in no minority", stay.me, story.when(at));
            findings.broken("refused-for-cause", evidence);
        }
    }
}
