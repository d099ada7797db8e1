//! A member that the faults have left without a majority says so within five seconds, and keeps to
//! that, refusing sends, for as long as it has none.

use std::ops::Range;

use super::story::{Actor, Story};
use super::{Findings, GRACE};
use crate::clock::{Micros, NEVER};
use crate::plan::layout::server_of;
use crate::plan::scenario::Kind;
use crate::record::life::{Installed, Spell};
use crate::record::timeline::{DEADLINE, Timeline};

pub(super) fn check(story: &Story<'_>, findings: &mut Findings) {
    let certain = story.timeline.certain();
    for &actor in &story.actors {
        let views = &actor.stay.views;
        let ends = views.iter().skip(1).map(|next| next.at).chain([NEVER]);
        for (view, end) in views.iter().zip(ends) {
            for stranded in stranded_times(story, &certain, actor, view, end) {
                check_claims(story, actor, stranded, findings);
            }
        }
    }
}

fn check_claims(
    story: &Story<'_>,
    actor: Actor<'_>,
    stranded: Range<Micros>,
    findings: &mut Findings,
) {
    let (stay, skew) = (actor.stay, story.times.skew);
    let (from, to) = (story.when(stranded.start), story.when(stranded.end));
    let opening = format!("{} had no majority from {from} to {to}, but", stay.me);
    // A true answer can still be on its way to the application as a fault begins, and a cut is
    // gone from the firewall a little before the lab can note that.
    let beyond_doubt = stranded.start + skew + GRACE..stranded.end - skew - GRACE;

    let deadline = stranded.start + DEADLINE + skew;
    let is_in_time =
        |spell: &Spell| spell.from <= deadline && spell.until > deadline.min(beyond_doubt.end);
    if deadline < stranded.end.min(stay.excluded_at) && !stay.spells.iter().any(is_in_time) {
        findings.broken("minority-detected", format!("{opening} did not say so after 5 s"));
    }
    for spell in &stay.spells {
        if beyond_doubt.contains(&spell.until) {
            let evidence = format!("{opening} reported one at {}", story.when(spell.until));
            findings.broken("no-false-primary", evidence);
        }
        if let Some((at, seq)) = spell.taken_in
            && beyond_doubt.contains(&at)
            && at < stay.excluded_at
            && !stay.sends.refused.contains(seq)
        {
            let evidence = format!("{opening} accepted its send #{seq} at {}", story.when(at));
            findings.broken("minority-refuses", evidence);
        }
    }
}

/// The unbroken times in one view, which it left at `end`, for which a member ran at full speed
/// and certainly had no majority. Its exclusion does not end one, or the last second's grace would
/// excuse a majority that it took from the same old frames that told it of its exclusion.
fn stranded_times(
    story: &Story<'_>,
    certain: &Timeline,
    actor: Actor<'_>,
    view: &Installed,
    end: Micros,
) -> Vec<Range<Micros>> {
    let Actor { life, stay } = actor;
    let end = end.min(story.times.finished).min(life.died.min(story.killed_at(&stay.me)));
    let faults = story.timeline.0.iter().chain(&certain.0);
    let departures = story.actors.iter().map(|other| other.life.died);
    let changes = faults.flat_map(|fault| [fault.at, fault.undone_by()]).chain(departures);
    let mut moments: Vec<Micros> =
        changes.chain([view.at, end]).filter(|time| (view.at..=end).contains(time)).collect();
    moments.sort_unstable();
    moments.dedup();

    let mut times: Vec<Range<Micros>> = Vec::new();
    for (&from, &to) in moments.iter().zip(moments.iter().skip(1)) {
        if is_stranded(story, certain, life.server, view, from) {
            let since = times.pop_if(|last| last.end == from).map_or(from, |last| last.start);
            times.push(since..to);
        }
    }
    times
}

fn is_stranded(
    story: &Story<'_>,
    certain: &Timeline,
    server: usize,
    view: &Installed,
    time: Micros,
) -> bool {
    let is_held = |kind| story.timeline.suffers(server, kind, time);
    let may_answer = view.members.iter().filter(|member| {
        story.silent_from(member) > time && !certain.suffers(server_of(member), Kind::Pause, time)
    });
    let side = certain.side_of(server, &may_answer.map(server_of).collect::<Vec<_>>(), time);
    2 * side.len() <= view.members.len() && !is_held(Kind::Pause) && !is_held(Kind::Slow)
}
