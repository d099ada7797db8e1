//! Holds a run against the promises, from digests that cost a server nothing for each message but
//! a few additions. What one member can see for itself is checked in the server, as it happens.

mod deadlines;
mod messages;
mod minority;
pub mod stability;
pub mod story;
#[cfg(test)]
pub mod tests;
mod views;

use self::story::{Story, Times};
use crate::clock::{Micros, SECOND};
use crate::plan::scenario::Kind;
use crate::record::life::{Ending, Life, Violation};
use crate::record::timeline::Timeline;

/// No more than this many breaches of one promise are listed for a group.
const MOST_LISTED: usize = 3;
/// How far the news of a minority, or of its end, may lag behind what the library does.
const GRACE: Micros = SECOND;

pub struct Findings {
    group: String,
    pub violations: Vec<Violation>,
    /// What the run ended too soon to tell.
    pub unjudged: Vec<String>,
}

impl Findings {
    fn cannot_judge(&mut self, why: String) {
        self.unjudged.push(format!("{}: {why}", self.group));
    }

    fn broken(&mut self, promise: &str, evidence: String) {
        if self.violations.iter().filter(|known| known.promise == promise).count() < MOST_LISTED {
            let evidence = format!("{}: {evidence}", self.group);
            self.violations.push(Violation { promise: promise.into(), evidence });
        }
    }
}

/// The promises that a group broke. `safe` says that it has safe delivery.
pub fn judge_group(story: &Story<'_>, safe: bool) -> Findings {
    let group = crate::plan::layout::group_name(story.group);
    let mut findings = Findings { group, violations: Vec::new(), unjudged: Vec::new() };
    views::check(story, &mut findings);
    messages::check(story, safe, &mut findings);
    stability::check(story, &mut findings);
    minority::check(story, &mut findings);
    deadlines::check(story, &mut findings);
    findings
}

/// The promises that a process saw broken, or broke by dying.
pub fn judge_life(life: &Life, name: &str, timeline: &Timeline, times: Times) -> Vec<Violation> {
    let death = timeline.death(life.server, life.born);
    let was_killed = death.is_some_and(|fault| {
        fault.at <= life.died + times.skew
            && (fault.kind != Kind::Stop || life.last_words.is_none())
    });
    let is_frozen = timeline.suffers(life.server, Kind::Pause, times.finished);
    let crashed = (life.ending == Ending::Abrupt && !was_killed && !is_frozen).then(|| Violation {
        promise: "no-crash".into(),
        evidence: format!(
            "{name} was last seen at {:.3} s, and no fault killed it: {}",
            times.window.at_s(life.died),
            life.last_words.as_deref().unwrap_or("it wrote no last note"),
        ),
    });
    life.broken.iter().cloned().chain(crashed).collect()
}
