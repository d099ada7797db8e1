//! Same messages, and stable means saved: the promises about deliveries and outcomes.

use std::collections::HashMap;

use viewsync::Member;

use super::story::{Actor, Chapter, Story};
use super::{Findings, GRACE};
use crate::clock::NEVER;
use crate::plan::scenario::Kind;
use crate::record::life::Spell;
use crate::record::ranges::Ranges;

pub(super) fn check(story: &Story<'_>, safe: bool, findings: &mut Findings) {
    // What of each sender's anybody has delivered, and what the survivors of a view have.
    let mut seen: HashMap<&Member, Ranges> = HashMap::new();
    let mut kept: HashMap<&Member, Ranges> = HashMap::new();
    for chapter in &story.chapters {
        same_deliveries(chapter, safe, findings);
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
}

fn same_deliveries(chapter: &Chapter<'_>, safe: bool, findings: &mut Findings) {
    let Some(observer) = chapter.survivors().next() else { return };
    let first = &observer.actor.stay.me;
    for visit in &chapter.visits {
        for ((sender, mine), (_, theirs)) in visit.tallies().zip(observer.tallies()) {
            let promise = if mine.seqs == theirs.seqs && mine.hash != theirs.hash {
                "integrity"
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
    if survivors().any(|visit| visit.actor.stay.me == *me) && !is_held_at_end(story, actor) {
        let mut unsettled = sends.open.clone();
        unsettled.add(&sends.in_doubt);
        report("no-lost-sends", unsettled, "were neither stable nor refused when the run ended");
    }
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
