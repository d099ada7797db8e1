//! Whether a fault that was meant for a coordinator hit one. On many machines its victims are
//! picked in advance, and a run in which that guess was wrong is weaker than its scenario says.

use crate::clock::{MILLISECOND, Micros};
use crate::judge::story::Story;
use crate::plan::layout::{group_name, server_of};
use crate::record::timeline::Fault;

/// Faults of one moment fire this far apart, when some of them wait for a flush.
const TOGETHER: Micros = 100 * MILLISECOND;

/// What was wrong, if a victim was outranked in its own view by a member that no fault held.
pub fn miss(story: &Story<'_>, fault: &Fault) -> Option<String> {
    let is_held = |server| {
        let by = fault.at + story.times.skew + TOGETHER;
        story.timeline.on(server).any(|f| f.at <= by && f.undone_by() > fault.at)
    };
    let what = fault.servers.iter().find_map(|&server| {
        let actors = || story.actors.iter().filter(|actor| actor.life.server == server);
        // A machine that was replaced has no record of that time.
        actors().find(|actor| actor.life.born <= fault.at)?;
        let actor = actors().rfind(|actor| actor.stay.joined_at() <= fault.at);
        let actor = actor.filter(|actor| actor.stay.excluded_at > fault.at);
        let Some((me, view)) = actor.and_then(|a| Some((&a.stay.me, a.view_at(fault.at)?))) else {
            return Some("a server that was no member".to_owned());
        };
        let mut ahead = view.members.iter().take_while(|&member| member != me);
        let leader = ahead.find(|member| !is_held(server_of(member)))?;
        Some(format!("{}, but {} would have led", me.server, leader.server))
    })?;
    let (group, when) = (group_name(story.group), story.when(fault.at));
    Some(format!("the {} of {group}'s coordinator at {when} hit {what}", fault.kind))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::tests::{KILL, Run};

    #[test]
    fn a_victim_must_be_the_first_in_rank_that_no_other_fault_holds() {
        let mut run = Run::good();
        let miss_of = |run: &Run| miss(&run.story(), &run.timeline.0[0]);
        assert!(miss_of(&run).unwrap().ends_with("hit s2, but s0 would have led"));
        run.kill(0, KILL);
        assert!(miss_of(&run).unwrap().ends_with("but s1 would have led"));
        run.kill(1, KILL);
        assert_eq!(miss_of(&run), None);
        run.stay(2).excluded_at = KILL - 1;
        assert!(miss_of(&run).unwrap().ends_with("no member"));
    }
}
