//! Noticing that two processes run under one server's name, which every promise assumes they do not.
//!
//! That a process speaks again after another has said hello proves nothing, since the other's hello
//! may have waited in a socket until long after it died. But a process sends nothing after its own
//! hello until it has read ours. So each connection gives two facts: the process had started when its
//! hello came, and it had not ended when ours was sent. Two such spans that overlap are proof.

use std::time::Duration;

use crate::time::Uptime;

/// How long two processes with one name are reported after they last met. They take each other's
/// connection about once a second, for as long as both run.
const DUPLICATES_REPORTED_FOR: Duration = Duration::from_secs(10);
const PROCESSES_KEPT: usize = 4;

struct Incarnation {
    process: u64,
    started_by: Uptime,
    ended_after: Option<Uptime>,
}

/// The latest processes that have claimed one name, newest first.
#[derive(Default)]
pub(super) struct Duplicates(Vec<Incarnation>);

impl Duplicates {
    pub fn note_hello(&mut self, now: Uptime, process: u64) {
        if self.0.iter().all(|incarnation| incarnation.process != process) {
            self.0.insert(0, Incarnation { process, started_by: now, ended_after: None });
            self.0.truncate(PROCESSES_KEPT);
        }
    }

    /// This process has answered a hello that was sent at `greeted_at`.
    pub fn note_answer(&mut self, process: u64, greeted_at: Uptime) {
        if let Some(incarnation) =
            self.0.iter_mut().find(|incarnation| incarnation.process == process)
        {
            incarnation.ended_after = incarnation.ended_after.max(Some(greeted_at));
        }
    }

    /// Whether two of them have lately been running at the same moment.
    pub fn overlap(&self, now: Uptime) -> bool {
        let together = |one: &Incarnation, other: &Incarnation| {
            one.ended_after.min(other.ended_after).is_some_and(|until| {
                until > one.started_by.max(other.started_by)
                    && now - until < DUPLICATES_REPORTED_FOR
            })
        };
        let mut incarnations = self.0.iter().enumerate();
        incarnations.any(|(index, one)| self.0[..index].iter().any(|other| together(one, other)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(second: u64) -> Uptime {
        Uptime::default() + Duration::from_secs(second)
    }

    /// One connection each second: its process, and whether that went on to answer.
    fn after(connections: &[(u64, bool)]) -> Duplicates {
        let mut duplicates = Duplicates::default();
        for (second, &(process, answers)) in (1..).zip(connections) {
            duplicates.note_hello(at(second), process);
            if answers {
                duplicates.note_answer(process, at(second));
            }
        }
        duplicates
    }

    #[test]
    fn processes_that_take_turns_are_reported_until_one_has_gone() {
        let mut duplicates = after(&[(1, true), (2, true), (1, true), (2, true)]);
        assert!(duplicates.overlap(at(4)));
        duplicates.note_answer(1, at(20));
        assert!(!duplicates.overlap(at(20)));
    }

    #[test]
    fn restarts_and_late_hellos_from_the_dead_are_not_reported() {
        assert!(!after(&[(1, true), (1, true), (2, true), (2, true), (3, true)]).overlap(at(5)));
        assert!(!after(&[(1, true), (2, true), (1, false), (2, true)]).overlap(at(4)));
        assert!(!after(&[(2, true), (1, false), (2, true)]).overlap(at(3)));
    }
}
