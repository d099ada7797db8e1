//! What became of every group when several machines lost power together.

use viewsync::Member;

use super::format::{KeptMajority, LostMajority, OutageLine};
use crate::clock::{Micros, NEVER, SECOND, Window, to_millis};
use crate::judge::story::{Actor, Chapter, Story};
use crate::plan::layout::{group_name, server_of};
use crate::record::timeline::{DEADLINE, Fault, Timeline};

/// How long after the last machine is back the views are still put down to its return.
const AFTERMATH: Micros = 10 * SECOND;

/// A line with no group in it yet. `outage` has a fault for each machine.
pub fn line(outage: &Timeline, window: Window) -> OutageLine {
    let (down, back) = (times(outage, |fault| fault.at), times(outage, back_at));
    OutageLine {
        machines: outage.0.len(),
        at_s: [down.0, down.1].map(|at| window.at_s(at)),
        back_at_s: [back.0, back.1].map(|at| (at < NEVER).then(|| window.at_s(at))),
        ..OutageLine::default()
    }
}

pub fn add_group(line: &mut OutageLine, outage: &Timeline, story: &Story<'_>) {
    let (down, back) = (times(outage, |fault| fault.at), times(outage, back_at));
    let views_in = |from, to| {
        let during = from..story.times.finished.min(to);
        story.chapters.iter().filter(|chapter| during.contains(&chapter.view.at)).count()
    };
    let while_down = views_in(down.0 - story.times.skew, back.0);
    line.views_while_down += while_down;
    line.most_views_in_a_group = line.most_views_in_a_group.max(while_down);
    line.views_on_return += views_in(back.0, back.1 + AFTERMATH);

    let group = group_name(story.group);
    let own = story.timeline.0.iter().filter(|own| outage.0.iter().any(|fault| fault.id == own.id));
    let own = Timeline(own.cloned().collect());
    let losses: Vec<Loss<'_, '_>> = own.0.iter().filter_map(|f| Loss::of(story, f)).collect();
    if let Some(fatal) = losses.iter().find(|loss| loss.took_the_majority(story)) {
        line.lost_majority.push(fatal.aftermath(story, times(&own, back_at).1));
    } else if !losses.is_empty() {
        let each: Option<Vec<Micros>> = losses.iter().map(Loss::answered_in).collect();
        let new_view_ms = each.and_then(|each| each.into_iter().max()).map(to_millis);
        line.kept_majority.push(KeptMajority { group, new_view_ms });
    } else if !own.0.is_empty() {
        line.had_no_member_there.push(group);
    }
}

fn back_at(fault: &Fault) -> Micros {
    fault.undone_by()
}

/// The first and the last.
fn times(faults: &Timeline, time: fn(&Fault) -> Micros) -> (Micros, Micros) {
    let each = faults.0.iter().map(time);
    (each.clone().min().unwrap_or(NEVER), each.max().unwrap_or(NEVER))
}

/// One machine's loss, to one group.
struct Loss<'s, 'a> {
    at: Micros,
    before: &'s Chapter<'a>,
    next: Option<&'s Chapter<'a>>,
    /// `next`, the first view without that machine's members, if it is of the same epoch.
    answer: Option<&'s Chapter<'a>>,
}

impl<'s, 'a> Loss<'s, 'a> {
    fn of(story: &'s Story<'a>, fault: &Fault) -> Option<Loss<'s, 'a>> {
        let is_victim =
            |member: &Member| fault.hits(server_of(member)) && story.killed_at(member) == fault.at;
        let lists_one = |chapter: &Chapter<'_>| chapter.view.members.iter().any(is_victim);
        let last = story.chapters.iter().rposition(lists_one)?;
        let (before, next) = (&story.chapters[last], story.chapters.get(last + 1));
        let was_out_already = next.is_some_and(|next| next.view.at + story.times.skew < fault.at);
        let answer = next.filter(|next| next.view.id.epoch == before.view.id.epoch);
        (!was_out_already).then_some(Loss { at: fault.at, before, next, answer })
    }

    /// Until the last of those who stayed on had the new view.
    fn answered_in(&self) -> Option<Micros> {
        let answer = self.answer?;
        let stayed = answer.visits.iter().filter(|visit| self.lists(visit.actor));
        let last = stayed.map(|visit| visit.view.at).max().unwrap_or(answer.view.at);
        Some((last - self.at).max(0))
    }

    fn lists(&self, actor: Actor<'_>) -> bool {
        self.before.view.members.contains(&actor.stay.me)
    }

    /// When a majority of the view was dead, if that came before anything answered this loss.
    fn majority_died(&self, story: &Story<'_>) -> Micros {
        let members = &self.before.view.members;
        let mut deaths: Vec<Micros> = members.iter().map(|m| story.killed_at(m)).collect();
        deaths.sort_unstable();
        if self.answer.is_some() { NEVER } else { deaths[(members.len() - 1) / 2] }
    }

    fn took_the_majority(&self, story: &Story<'_>) -> bool {
        self.majority_died(story) < self.at + DEADLINE
    }

    fn aftermath(&self, story: &Story<'_>, back: Micros) -> LostMajority {
        let (died, anew) = (self.majority_died(story), self.next);
        let over = anew.map_or(story.times.finished, |anew| anew.view.at);
        let is_left = |actor: &&Actor<'_>| {
            self.lists(**actor) && actor.is_in(died) && story.killed_at(&actor.stay.me) > over
        };
        let left: Vec<&Actor<'_>> = story.actors.iter().filter(is_left).collect();
        let told = left.iter().map(|actor| {
            let spell = actor.stay.spells.iter().rfind(|spell| spell.until > died);
            spell.map_or(actor.stay.excluded_at, |spell| spell.from)
        });
        let since = |from: Micros, at: Micros| (at < NEVER).then(|| to_millis((at - from).max(0)));
        let formed = anew.and_then(|anew| anew.visits.last()).map(|visit| visit.view.at);
        LostMajority {
            group: group_name(story.group),
            survivors: left.len(),
            refusing_ms: told.max().and_then(|at| since(died, at)),
            refused: left.iter().map(|actor| actor.stay.sends.refused.count()).sum(),
            back_ms: formed.and_then(|at| since(back, at)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::tests::{ANSWER, KILL, Run, TIMES};
    use crate::record::life::Spell;

    fn line_of(run: &Run) -> OutageLine {
        let mut line = line(&run.timeline, TIMES.window);
        add_group(&mut line, &run.timeline, &run.story());
        line
    }

    #[test]
    fn a_majority_is_timed_to_its_last_member_and_shows_if_it_never_has_a_view() {
        let mut run = Run::good();
        run.stay(1).views[1].at = ANSWER + SECOND;
        let line = line_of(&run);
        assert_eq!(line.kept_majority[0].new_view_ms, Some(to_millis(ANSWER + SECOND - KILL)));
        assert_eq!((line.views_while_down, line.lost_majority.len()), (1, 0));
        (0..2).for_each(|server| run.stay(server).views.truncate(1));
        assert_eq!(line_of(&run).kept_majority[0].new_view_ms, None);
    }

    #[test]
    fn a_lost_majority_is_timed_to_its_refusals_and_from_the_last_return() {
        let mut run = Run::good();
        run.form_anew(50);
        (run.timeline.0[0].until, run.timeline.0[1].until) = (15 * SECOND, 21 * SECOND);
        let from = 20 * SECOND + SECOND / 2;
        run.stay(0).spells.push(Spell { from, until: NEVER, taken_in: None });
        run.stay(0).sends.refused = (21..24).into();
        let line = line_of(&run);
        let LostMajority { survivors, refusing_ms, refused, back_ms, .. } = line.lost_majority[0];
        assert_eq!((survivors, refusing_ms, refused, back_ms), (1, Some(500.0), 3, Some(1000.0)));
        assert!(line.kept_majority.is_empty());

        run.lives[0].stays.pop();
        (run.stay(0).spells, run.stay(0).excluded_at) = (Vec::new(), NEVER);
        let LostMajority { refusing_ms, back_ms, .. } = line_of(&run).lost_majority[0];
        assert_eq!((refusing_ms, back_ms), (None, None));
    }
}
