//! What the faults cost one group: evictions, recoveries, rejoins and stalls.

use viewsync::Member;

use crate::clock::{MILLISECOND, Micros, NEVER};
use crate::judge::story::{Chapter, Story};
use crate::plan::layout::server_of;
use crate::plan::scenario::Kind;
use crate::record::life::{Ending, Life};
use crate::record::part::Stall;
use crate::record::timeline::{DEADLINE, Fault, Hold};

/// A group has to ride out a pause of 150 ms, so one that short excuses no eviction. The rest is for
/// the lab's being late to end it.
const HARMLESS_PAUSE: Micros = (150 + 50) * MILLISECOND;

/// The members that a view dropped though no fault had touched them.
pub fn healthy_evicted<'a>(
    story: &Story<'a>,
    old: &Chapter<'a>,
    new: &Chapter<'a>,
) -> Vec<&'a Member> {
    let mut dropped = old.dropped_by(new);
    dropped.retain(|member| cause(story, member, old, new).is_none());
    dropped
}

/// How many of those there were before the warm-up began.
pub fn healthy_evicted_starting(story: &Story<'_>) -> usize {
    let early = story.successions().filter(|(_, new)| new.view.at < story.times.window.warmup);
    early.map(|(old, new)| healthy_evicted(story, old, new).len()).sum()
}

/// The latest fault that a member's removal can be put down to.
fn cause<'s>(
    story: &'s Story<'_>,
    member: &Member,
    old: &Chapter<'_>,
    new: &Chapter<'_>,
) -> Option<&'s Fault> {
    let (server, dropped_at) = (server_of(member), new.view.at + story.times.skew);
    let listed = story.chapters.iter().find(|chapter| chapter.view.members.contains(member));
    let listed_at = listed.map_or(old.view.at, |chapter| chapter.view.at);
    let killed_at = story.killed_at(member);
    story.timeline.0.iter().filter(|fault| fault.at <= dropped_at).rfind(|fault| {
        if fault.kind.is_deadly() {
            return fault.hits(server) && fault.at == killed_at;
        }
        let undone = fault.undone_by();
        if fault.kind == Kind::Pause && undone - fault.at < HARMLESS_PAUSE {
            return false;
        }
        let is_recent = undone + DEADLINE >= dropped_at && undone >= listed_at;
        let is_other_end = fault.far.as_deref() == Some(&[server]);
        let is_stranded =
            || fault.kind == Kind::Cut && !story.has_majority(server, &old.view.members, fault.at);
        is_recent && (fault.hits(server) || is_other_end || is_stranded())
    })
}

/// For each view that answers faults: the last of them, and how long after it the last healthy
/// member had that view.
pub fn recoveries(story: &Story<'_>) -> Vec<(usize, Micros)> {
    let answers: Vec<(&Chapter<'_>, &Chapter<'_>, Vec<&Fault>)> = (story.successions())
        .map(|(old, new)| {
            let dropped = old.dropped_by(new).into_iter();
            (old, new, dropped.filter_map(|member| cause(story, member, old, new)).collect())
        })
        .collect();
    let causes = || answers.iter().flat_map(|(.., faults)| faults);
    let recovery = |(old, new, faults): &(&Chapter<'_>, &Chapter<'_>, Vec<&Fault>)| {
        let first = faults.iter().map(|fault| fault.at).min()?;
        let burst =
            causes().filter(|fault| (first..=new.view.at + story.times.skew).contains(&fault.at));
        let last = burst.max_by_key(|fault| fault.at)?;
        let healthy = new.visits.iter().filter(|visit| {
            let (me, at) = (&visit.actor.stay.me, visit.view.at);
            let mut own_faults = story.timeline.on(visit.actor.life.server);
            old.view.members.contains(me)
                && !own_faults.any(|f| f.at <= at && f.until > new.view.at)
        });
        let installed = healthy.map(|visit| visit.view.at).max().unwrap_or(new.view.at);
        Some((last.id, (installed - last.at).max(0)))
    };
    answers.iter().filter_map(recovery).collect()
}

/// Whether a fault's victims really stopped before anyone had come out of that flush.
pub fn fired_in_flush(story: &Story<'_>, fault: &Fault, view: u64) -> bool {
    let victims = story.actors.iter().filter(|actor| fault.hits(actor.life.server));
    let views = victims.flat_map(|actor| &actor.stay.views).filter(|seen| seen.at <= fault.at);
    let epoch = views.max_by_key(|seen| seen.at).map(|seen| seen.id.epoch);
    let is_later = |chapter: &&Chapter<'_>| {
        Some(chapter.view.id.epoch) == epoch && chapter.view.id.number > view
    };
    story
        .chapters
        .iter()
        .filter(is_later)
        .all(|chapter| chapter.view.at + story.times.skew > fault.at)
}

/// How long after an undo a server could send again, or the run ended.
pub fn rejoin(story: &Story<'_>, hold: &Hold) -> Option<Micros> {
    (hold.undone < story.times.finished).then(|| hold.until.min(story.times.finished) - hold.undone)
}

/// Whether a server ran to the end, free of faults, and yet was no member of the last view.
pub fn is_missing(story: &Story<'_>, life: &Life) -> bool {
    let last = story.chapters.last().into_iter().flat_map(|chapter| &chapter.view.members);
    let stay = life.latest_stay(story.group).filter(|stay| stay.excluded_at == NEVER);
    life.ending == Ending::Finished
        && !story.timeline.on(life.server).any(|fault| fault.in_force(story.times.finished))
        && !last.into_iter().any(|member| stay.is_some_and(|stay| stay.me == *member))
}

/// As much of a stall as passed while the server was a healthy member of a majority side.
pub fn healthy_part(
    story: &Story<'_>,
    server: usize,
    holds: &[Hold],
    stall: Stall,
) -> Option<Stall> {
    let Stall { from, length } = stall;
    let held_from = holds.iter().find(|hold| hold.until > from).map_or(NEVER, |hold| hold.from);
    let mut to = held_from.min(from + length);
    let faults = story.timeline.0.iter().filter(|fault| fault.at < to);
    let changes: Vec<Micros> = faults.map(|fault| fault.at.max(from)).collect();
    // Before any fault, everybody is on the majority side.
    if !changes.is_empty() {
        let actor =
            story.actors.iter().rfind(|a| a.life.server == server && a.stay.joined_at() <= from)?;
        let members = &actor.view_at(from)?.members;
        let mut changes = changes;
        changes.dedup();
        to = changes.into_iter().find(|&at| !story.has_majority(server, members, at)).unwrap_or(to);
    }
    (to > from).then_some(Stall { from, length: to - from })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;
    use crate::judge::tests::{ANSWER, KILL, Run};

    fn evicted(run: &Run) -> usize {
        let story = run.story();
        story.successions().map(|(old, new)| healthy_evicted(&story, old, new).len()).sum()
    }

    #[test]
    fn an_eviction_is_excused_only_by_a_recent_fault_on_that_member_or_its_one_bad_link() {
        let mut run = Run::good();
        assert_eq!((evicted(&run), recoveries(&run.story())), (0, vec![(0, ANSWER - KILL)]));
        run.cut_instead();
        let cut = run.timeline.0[0].clone();
        for (fault, healthy) in [
            (Fault { at: SECOND, until: 2 * SECOND, ..cut.clone() }, 1),
            (Fault { at: ANSWER + 1, ..cut.clone() }, 1),
            (Fault { servers: vec![0], far: Some(vec![2]), ..cut.clone() }, 0),
            (Fault { servers: vec![0], far: Some(vec![1, 2]), ..cut.clone() }, 1),
            (Fault { servers: vec![0, 1], ..cut }, 0),
        ] {
            run.timeline.0 = vec![fault];
            assert_eq!(evicted(&run), healthy, "{:?}", run.timeline);
        }
    }

    #[test]
    fn a_pause_of_150_ms_excuses_no_eviction() {
        let mut run = Run::good();
        run.cut_instead();
        // The lab never ends a pause exactly on time.
        for (length_ms, healthy) in [(1, 1), (150, 1), (153, 1), (200, 0)] {
            let pause = Fault::new(0, Kind::Pause, vec![2], KILL - SECOND);
            run.timeline.0 = vec![Fault { until: pause.at + length_ms * MILLISECOND, ..pause }];
            assert_eq!(evicted(&run), healthy, "{length_ms} ms");
        }
    }

    #[test]
    fn an_eviction_before_the_warm_up_has_a_figure_of_its_own() {
        let mut run = Run::good();
        run.timeline.0.clear();
        let mut story = run.story();
        for (warmup, count) in [(ANSWER, 0), (ANSWER + 1, 1)] {
            story.times.window.warmup = warmup;
            assert_eq!(healthy_evicted_starting(&story), count);
        }
    }

    #[test]
    fn a_stall_counts_until_the_majority_is_lost() {
        let (mut run, stall) = (Run::good(), Stall { from: KILL, length: 9 * SECOND });
        assert_eq!(healthy_part(&run.story(), 0, &[], stall), Some(stall));
        run.kill(1, KILL + 5);
        assert_eq!(
            healthy_part(&run.story(), 0, &[], stall),
            Some(Stall { from: KILL, length: 5 })
        );
    }

    #[test]
    fn a_fault_that_fires_after_the_next_view_is_not_in_the_flush() {
        let run = Run::good();
        let fault = |at| Fault { at, ..run.timeline.0[0].clone() };
        assert!(fired_in_flush(&run.story(), &fault(ANSWER - 1), 1));
        assert!(!fired_in_flush(&run.story(), &fault(ANSWER + 1), 1));
    }

    #[test]
    fn a_woken_server_has_not_rejoined_until_its_next_stay() {
        let mut run = Run::good();
        run.cut_instead();
        (run.timeline.0[0].kind, run.timeline.0[0].until) = (Kind::Pause, 13 * SECOND);
        run.stay(2).spells.clear();
        let until = |run: &Run| run.timeline.holds(2, 0, &[&run.lives[2]])[0].until;
        assert_eq!(until(&run), 13 * SECOND);
        run.stay(2).excluded_at = 13 * SECOND + 9;
        assert_eq!(until(&run), NEVER);
        assert!(
            is_missing(&run.story(), &run.lives[2]) && !is_missing(&run.story(), &run.lives[0])
        );
        let mut again = run.stay(0).clone();
        again.views[0].at = 14 * SECOND;
        run.lives[2].stays.push(again);
        assert_eq!(until(&run), 14 * SECOND);
    }
}
