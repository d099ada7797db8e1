//! Stable means saved *already*: no survivor may deliver a message after its sender was told that
//! it is stable. Each member timed a sample of its deliveries, and each sender all of its outcomes.

use std::collections::HashMap;

use viewsync::Member;

use super::Findings;
use super::story::{Actor, Chapter, Story};
use crate::clock::{Micros, to_millis};
use crate::record::life::{DeliveryTime, Outcomes};

/// A sampled delivery, at a survivor of its view, of a message that was reported stable.
pub struct Case<'s> {
    chapter: &'s Chapter<'s>,
    receiver: Actor<'s>,
    sender: &'s Member,
    sample: DeliveryTime,
    stable_at: Micros,
}

pub fn cases<'s>(story: &'s Story<'s>) -> Vec<Case<'s>> {
    let sends: HashMap<&Member, &Outcomes> =
        story.actors.iter().map(|actor| (&actor.stay.me, &actor.stay.sends)).collect();
    let mut cases = Vec::new();
    for chapter in &story.chapters {
        for visit in chapter.survivors() {
            for (sender, tally) in visit.tallies() {
                cases.extend(tally.samples.iter().filter_map(|&sample| {
                    let stable_at = sends.get(sender)?.stable_by(sample.seq)?;
                    Some(Case { chapter, receiver: visit.actor, sender, sample, stable_at })
                }));
            }
        }
    }
    cases
}

pub(super) fn check(story: &Story<'_>, findings: &mut Findings) {
    let mut early = cases(story);
    let judged = early.len();
    early.retain(|case| case.stable_at + story.times.skew < case.sample.at);
    let Some(worst) = early.iter().max_by_key(|case| case.sample.at - case.stable_at) else {
        return;
    };
    let Case { chapter, receiver, sender, sample, stable_at } = worst;
    let evidence = format!(
        "{sender}#{} was reported stable at {}, {:.3} ms before {} delivered it, which survived \
         {chapter}. {} of {judged} sampled deliveries came after their reports",
        sample.seq,
        story.when(*stable_at),
        to_millis(sample.at - stable_at),
        receiver.stay.me,
        early.len(),
    );
    findings.broken("stable-not-early", evidence);
}
