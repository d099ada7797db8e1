//! Working the ledger out from the groups, after an adoption that may have lost some of it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_proto::{Name, Time};
use viewsync_replica::{Instruction, Move, Piece, Report, Role, Serial};

use crate::ledger::{Holding, Ledger};
use crate::step::{BUSY_EVERY, Facts, Step};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

type Round = BTreeMap<Name, Report>;

#[derive(Debug, Default)]
pub struct Audit {
    /// It is in each question, so that no reply counts for a later round.
    number: u64,
    present: Round,
    last: Round,
    asks_at: Time,
    /// Two rounds have agreed, so together they show one moment. Only this directory can change that.
    is_steady: bool,
}

impl Audit {
    pub fn hear(&mut self, group: &Name, asked: Serial, report: &Report) {
        if asked.hash == self.number {
            self.present.insert(group.clone(), report.clone());
        }
    }

    pub fn poll(&mut self, now: Time, facts: &Facts, serial: Serial) -> (Step, Duration) {
        if self.is_steady && self.last.keys().eq(facts.groups.keys()) {
            return (Step::Record(settle(facts, &self.last, serial)), BUSY_EVERY);
        }
        self.is_steady = false;
        self.present.retain(|it, _| facts.groups.contains_key(it));
        if self.number == 0 {
            self.number = now.as_micros() + 1;
        }
        let unheard = facts.groups.keys().filter(|it| !self.present.contains_key(*it));
        let question = Instruction::Report(Serial { hash: self.number, ..facts.version });
        let questions = Vec::from_iter(unheard.map(|it| (it.clone(), question.clone())));
        if questions.is_empty() {
            let (round, mut endings) = (std::mem::take(&mut self.present), Vec::new());
            self.is_steady = end_moves(&round, &mut endings)
                && round.iter().map(essence).eq(self.last.iter().map(essence));
            (self.last, self.number, self.asks_at) = (round, self.number + 1, now + BUSY_EVERY);
            (Step::Instruct(endings), BUSY_EVERY)
        } else if now < self.asks_at {
            (Step::Instruct(Vec::new()), self.asks_at - now)
        } else {
            self.asks_at = now + ASK_AGAIN_AFTER;
            (Step::Instruct(questions), ASK_AGAIN_AFTER)
        }
    }
}

fn essence((group, it): (&Name, &Report)) -> impl PartialEq {
    (group.clone(), it.record.clone(), it.awaits_pieces, Vec::from_iter(it.served().cloned()))
}

fn is_sure(report: &Report) -> bool {
    report.awaits_pieces.is_none()
}

/// Returns whether none can still change who serves a piece.
fn end_moves(round: &Round, endings: &mut Vec<(Name, Instruction)>) -> bool {
    let moves =
        || round.iter().filter_map(|(group, it)| Some((group, it, it.record.under_way.as_ref()?)));
    let mut is_over = true;
    for (group, report, Move { role, progress, .. }) in moves() {
        let is_source =
            |it: &Move| it.progress.serial == progress.serial && it.role != Role::Receiving;
        let source = moves().find(|(_, report, it)| is_sure(report) && is_source(it));
        match (role, source.map(|it| &it.2.role)) {
            (Role::Sending(_), Some(_)) => {
                endings.push((group.clone(), Instruction::Keep(progress.serial)))
            }
            (Role::Receiving, None) => {
                endings.push((group.clone(), Instruction::Close(progress.serial)))
            }
            (Role::Receiving, Some(_)) if is_sure(report) => is_over = false,
            _ => {}
        }
    }
    is_over && endings.is_empty()
}

fn settle(facts: &Facts, round: &Round, serial: Serial) -> Ledger {
    let mut words = Vec::<(Serial, &Name, &Piece)>::new();
    for (group, pieces) in &facts.groups {
        words.extend(pieces.iter().map(|it| (Serial::default(), group, it)));
    }
    for (group, holding) in &facts.ledger.groups {
        words.extend(holding.pieces.iter().map(|(it, serial)| (*serial, group, it)));
    }
    for (group, report) in round {
        words.extend(report.served().map(|it| (report.record.gained, group, it)));
        if let Some(Move { piece, role: Role::Given(to), progress }) = &report.record.under_way {
            // A gift that has survived a loss may never have been settled.
            words.push(match is_sure(report) {
                true => (progress.serial, to, piece),
                false => (report.record.gained, group, piece),
            });
        }
    }
    words.sort_by_key(|it| Reverse(it.0));

    let (mut ledger, mut taken) = (Ledger::default(), Vec::<Piece>::new());
    let losers = round.iter().filter(|(_, it)| it.may_have_lost);
    let heir = losers.min_by_key(|(_, it)| !it.is_halted).map(|it| it.0);
    let served = round.values().filter(|it| is_sure(it) && !it.is_halted).flat_map(Report::served);
    for (_, group, piece) in words {
        // An heir may carry on, or evict, or the true holder may only be cut off. Seats are better served by none.
        let heir = heir.filter(|_| !facts.halting.contains(group));
        // An old state can name keys that were dropped, and whose prefix a new group now serves.
        let reused =
            served.clone().filter(|it| it.prefix == piece.prefix && it.origin != piece.origin);
        if !round.get(group).is_some_and(is_sure) {
            taken.extend(reused.map(|it| piece.in_slots(it.slots.clone())));
        }
        for won in piece.without(&taken) {
            // Whoever got it from a sure group would remember that, but for a loss.
            let report = round.get(group).filter(|it| is_sure(it));
            let passed_on = report.map_or(Vec::new(), |it| won.without(it.served()));
            if heir.is_none() && !passed_on.is_empty() {
                let orphans = &mut ledger.groups.entry(group.clone()).or_default().orphans;
                orphans.get_or_insert_default().extend(passed_on.clone());
            }
            let kept = won.without(&passed_on).into_iter().map(|it| (Some(group), it));
            for (group, piece) in kept.chain(passed_on.into_iter().map(|it| (heir, it))) {
                group.inspect(|it| {
                    ledger.groups.entry((*it).clone()).or_default().gain(piece, serial)
                });
            }
            taken.push(won);
        }
    }
    for (group, report) in round {
        let holding = ledger.groups.entry(group.clone()).or_default();
        let is_kept = |it: &Move| it.piece.without(holding.pieces()).is_empty();
        holding.last_move =
            report.record.under_way.as_ref().map(|it| (it.progress.serial, is_kept(it)));
    }
    for (group, old) in &facts.ledger.groups {
        let failure = old.plan.as_ref().map(|_| "the directory was replaced".into());
        ledger.groups.entry(group.clone()).or_default().failure = failure;
    }
    ledger.groups.retain(|group, holding: &mut Holding| {
        facts.movable.contains(group)
            || facts.ledger.groups.contains_key(group)
            || round.get(group).is_some_and(|it| it.is_movable || !is_sure(it))
            || facts.groups.get(group).is_none_or(|first| !holding.pieces().eq(first))
    });
    tracing::info!("the directory has checked the pieces of every group");
    ledger
}
