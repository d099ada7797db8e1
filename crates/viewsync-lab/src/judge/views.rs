//! One story and one primary: the promises about views, epochs and state.

use std::collections::HashSet;

use viewsync::{Member, Origin};

use super::Findings;
use super::story::{Chapter, Story, Visit};
use crate::record::ranges::Ranges;

pub(super) fn check(story: &Story<'_>, findings: &mut Findings) {
    story.chapters.iter().for_each(|chapter| agreement(chapter, findings));
    chains(story, findings);
    successions(story, findings);
    for (old, new) in story.new_epochs() {
        new_epoch(story, old, new, findings);
    }
}

fn agreement(chapter: &Chapter<'_>, findings: &mut Findings) {
    let (agreed, first) = (chapter.view, &chapter.visits[0].actor.stay.me);
    for Visit { actor, view, .. } in &chapter.visits {
        let me = &actor.stay.me;
        if view.members != agreed.members {
            let (mine, theirs) = (&view.members, &agreed.members);
            findings.broken(
                "view-agreement",
                format!("{chapter} is {mine:?} to {me}, {theirs:?} to {first}"),
            );
        }
        if !view.members.contains(me) {
            findings.broken("self-inclusion", format!("{me} installed {chapter}, which omits it"));
        }
        if view.state != agreed.state {
            let (mine, theirs) = (view.state, agreed.state);
            findings.broken(
                "state-transfer",
                format!("in {chapter} {me} has {mine:?}, {first} {theirs:?}"),
            );
        }
    }
}

fn chains(story: &Story<'_>, findings: &mut Findings) {
    for stay in story.actors.iter().map(|actor| actor.stay) {
        let me = &stay.me;
        for (old, new) in stay.views.iter().zip(&stay.views[1..]) {
            if new.id.epoch == old.id.epoch && new.id.number != old.id.number + 1 {
                findings.broken("view-chain", format!("{me} went from {} to {}", old.id, new.id));
            }
            let tallies = old.delivered.iter().flatten();
            let count = old.state.count + tallies.map(|tally| tally.seqs.count()).sum::<u64>();
            if new.state.count != count {
                let has = new.state.count;
                findings.broken(
                    "state-transfer",
                    format!("{me} delivered {count} before {}, but has {has}", new.id),
                );
            }
        }
        if stay.last_view().at > stay.excluded_at {
            findings
                .broken("exclusion-final", format!("{me} installed a view after its exclusion"));
        }
    }
}

fn successions(story: &Story<'_>, findings: &mut Findings) {
    let mut dropped = HashSet::new();
    for (old, new) in story.successions() {
        let gone = old.dropped_by(new);
        // A member that was stopped votes from its saved file, and goes on under a new name.
        let is_back =
            |member: &Member| new.view.members.iter().any(|it| it.server == member.server);
        let resumed = gone.iter().filter(|it| story.has_saved(it) && is_back(it)).count();
        let kept = old.view.members.len() - gone.len() + resumed;
        if new.view.id.number == old.view.id.number + 1 && !old.is_majority(kept) {
            let size = old.view.members.len();
            findings.broken("majority", format!("{new} keeps only {kept} of the {size} before it"));
        }
        let epoch = new.view.id.epoch;
        dropped.extend(gone.into_iter().map(|member| (epoch, member)));
        if let Some(member) =
            new.view.members.iter().find(|&member| dropped.contains(&(epoch, member)))
        {
            findings
                .broken("exclusion-final", format!("{new} lists {member}, which had been dropped"));
        }
    }
}

fn new_epoch(story: &Story<'_>, old: &Chapter<'_>, new: &Chapter<'_>, findings: &mut Findings) {
    let began = new.view.at + story.times.skew;
    if old.view.at > began {
        findings.broken("one-epoch", format!("{old} was first installed after {new}"));
    }
    let still_in = |visit: &&Visit<'_>| {
        let actor = visit.actor;
        actor.is_in(began)
            && story.killed_at(&actor.stay.me) > began
            && actor.stay.last_view().id == old.view.id
    };
    let living = old.visits.iter().filter(still_in).count();
    if old.is_majority(living) {
        findings.broken(
            "epoch-justified",
            format!("{new} began while {living} members of {old} lived"),
        );
    }

    let has_witness = old.visits.iter().any(|visit| {
        visit.actor.life.died > began && story.killed_at(&visit.actor.stay.me) > began
    });
    let owed = old.view.state.count + old.visits.iter().map(stable_in_last_view).sum::<u64>();
    let has = new.view.state.count;
    if (has_witness || new.view.origin == Origin::NothingLost) && has < owed {
        let evidence =
            format!("{new} starts from {has} messages, but {old} had made {owed} stable");
        findings.broken("epoch-keeps-stable", evidence);
    }
}

/// How many of a member's stable sends it had not delivered before this view.
fn stable_in_last_view(visit: &Visit<'_>) -> u64 {
    let stay = visit.actor.stay;
    let mut earlier = Ranges::default();
    for view in stay.views.iter().filter(|view| view.id != visit.view.id) {
        let tallies = view.members.iter().zip(view.delivered.iter().flatten());
        tallies
            .filter(|(sender, _)| **sender == stay.me)
            .for_each(|(_, own)| earlier.add(&own.seqs));
    }
    stay.sends.stable.without(&earlier).count()
}
