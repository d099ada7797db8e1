//! Asking every group what it holds, once the directory has heard from every server (rule 3).

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_proto::{Name, Time};
use viewsync_replica::{Instruction, Move, Report, Role, Serial};

use crate::placing::place_pieces;
use crate::step::{BUSY_EVERY, Facts, Step};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct RollCall {
    /// Only replies to this version's question count. Another version may have put more servers on the roll.
    asked: Serial,
    answers: BTreeMap<Name, Report>,
    asks_at: Time,
    /// That of its first entry, which the others have too.
    serial: Option<Serial>,
}

impl RollCall {
    pub fn hear(&mut self, group: &Name, asked: Serial, report: &Report) {
        // Until a movable group heeds this generation, an earlier one could still move its keys.
        if asked == self.asked && (report.record.heeds == asked.generation || !report.is_movable) {
            self.answers.insert(group.clone(), report.clone());
        }
    }

    pub fn poll(&mut self, now: Time, facts: &Facts, serial: Serial) -> (Step, Duration) {
        if self.asked != facts.version {
            (self.asked, self.answers, self.asks_at) = (facts.version, BTreeMap::new(), now);
        }
        let unheard = facts.groups.keys().filter(|it| !self.answers.contains_key(*it));
        let questions =
            Vec::from_iter(unheard.map(|it| (it.clone(), Instruction::Report(self.asked))));
        if !questions.is_empty() && now < self.asks_at {
            (Step::Instruct(Vec::new()), self.asks_at - now)
        } else if !questions.is_empty() {
            self.asks_at = now + ASK_AGAIN_AFTER;
            (Step::Instruct(questions), ASK_AGAIN_AFTER)
        } else if self.answers.values().any(may_yet_change) {
            let endings = self.endings();
            self.answers.retain(|_, it| it.record.under_way.is_none());
            self.asks_at = now + BUSY_EVERY;
            (Step::Instruct(endings), BUSY_EVERY)
        } else {
            let ledger = place_pieces(facts, &self.answers, *self.serial.get_or_insert(serial));
            (Step::Settle(ledger), BUSY_EVERY)
        }
    }

    /// A source that has not given may always keep. A target is closed only if no sure group is its source.
    fn endings(&self) -> Vec<(Name, Instruction)> {
        let sure = self.answers.iter().filter(|(_, it)| it.awaits_pieces.is_none());
        let moves = sure.filter_map(|(group, it)| Some((group, it.record.under_way.as_ref()?)));
        let ending = |group: &Name, Move { role, progress, .. }: &Move| {
            // Moves that were opened by one version have one serial.
            let is_source = |it: &Move| {
                it.progress.serial == progress.serial
                    && matches!(&it.role, Role::Sending(to) | Role::Given(to) if to == group)
            };
            match role {
                Role::Sending(_) => Some(Instruction::Keep(progress.serial)),
                Role::Receiving if moves.clone().any(|it| is_source(it.1)) => None,
                Role::Receiving => Some(Instruction::Close(progress.serial)),
                Role::Given(_) => None,
            }
        };
        moves.clone().filter_map(|(group, it)| Some((group.clone(), ending(group, it)?))).collect()
    }
}

/// A group that awaits its pieces neither gives nor opens any.
fn may_yet_change(report: &Report) -> bool {
    let is_open = |it: &Move| !matches!(it.role, Role::Given(_));
    report.awaits_pieces.is_none() && report.record.under_way.as_ref().is_some_and(is_open)
}
