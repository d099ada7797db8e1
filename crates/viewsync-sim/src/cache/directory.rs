//! The real mover, with a record that stands in for the directory's. Each version is published at once.
//!
//! The buyers' keys are in one piece, unless their seats are in a second that gets cut. Each group also has one that stays.

use std::time::Duration;

use viewsync_moves::{Facts, Ledger, Mover, Step};
use viewsync_proto::{Name, Time};
use viewsync_replica::{Claim, Instruction, Piece, Report, SLOTS, Serial};

use super::History;
use crate::marks::tell;

pub struct Directory {
    names: [Name; 2],
    facts: Facts,
    /// An adoption may go back to any of these.
    earlier: Vec<Facts>,
    mover: Mover,
    /// Each group's last, and whether there has been a version since.
    reports: [Option<(Report, bool)>; 2],
    /// The serial of each one's last assignment.
    answered: [Option<Serial>; 2],
    has_heard_of_a_loss: bool,
    /// How many moves have ended with a piece at their target.
    pub moves: usize,
}

fn piece(prefix: &str, except: &[&str]) -> Piece {
    let except = except.iter().map(|it| it.to_string()).collect();
    Piece { origin: format!("of-{prefix}"), prefix: prefix.into(), except, slots: 0..SLOTS }
}

fn is_the_buyers(piece: &&Piece) -> bool {
    !piece.prefix.starts_with('g')
}

impl Directory {
    pub fn new(names: [Name; 2], has_seats_apart: bool) -> Directory {
        let of_g0 = match has_seats_apart {
            true => {
                vec![piece("", &["g0:", "g1:", "seat:"]), piece("g0:", &[]), piece("seat:", &[])]
            }
            false => vec![piece("", &["g0:", "g1:"]), piece("g0:", &[])],
        };
        let groups = names.clone().into_iter().zip([of_g0, vec![piece("g1:", &[])]]).collect();
        let facts = Facts { groups, movable: names.clone().into(), ..Facts::default() };
        let (earlier, mover, reports, answered, moves) = Default::default();
        Directory {
            names,
            facts,
            earlier,
            mover,
            reports,
            answered,
            has_heard_of_a_loss: false,
            moves,
        }
    }

    pub fn record(&self) -> (Serial, Vec<Claim>) {
        (self.facts.version, self.facts.ledger.claims())
    }

    fn pieces_of(&self, group: usize) -> impl Iterator<Item = &Piece> + Clone {
        let holding = self.facts.ledger.groups.get(&self.names[group]);
        holding.into_iter().flat_map(|it| it.pieces())
    }

    /// The group with the buyers' orders.
    pub fn holder(&self) -> usize {
        usize::from(self.pieces_of(1).any(|it| it.prefix.is_empty()))
    }

    pub fn is_halted(&self, group: usize) -> bool {
        self.reports[group]
            .as_ref()
            .is_some_and(|it| it.0.is_halted && it.0.awaits_pieces.is_none())
    }

    /// Whether no move is planned, and each group has been seen to hold just what it should.
    pub fn is_at_rest(&self) -> bool {
        let is_done = |group: usize| {
            let Some((report, false)) = &self.reports[group] else { return false };
            let (recorded, served) = (self.pieces_of(group), report.served());
            report.awaits_pieces.is_none()
                && !report.is_halted
                && report.record.under_way.is_none()
                && served.clone().all(|it| it.without(recorded.clone()).is_empty())
                && recorded.clone().all(|it| it.without(served.clone()).is_empty())
        };
        !self.facts.is_in_doubt && self.facts.ledger.plans().next().is_none() && (0..2).all(is_done)
    }

    fn publish(&mut self, ledger: Ledger) {
        if ledger != self.facts.ledger || self.facts.is_in_doubt {
            self.earlier.push(self.facts.clone());
            (self.facts.ledger, self.facts.is_in_doubt) = (ledger, false);
            self.facts.version.count += 1;
            self.reports.iter_mut().flatten().for_each(|it| it.1 = true);
            tell!("** version {}: {:?}", self.facts.version, self.facts.ledger);
        }
    }

    /// Plans to move the buyers' orders or, given some slots, whatever seats of theirs one group has.
    pub fn begin_move(&mut self, seats: Option<(usize, [u16; 2])>) {
        let from = seats.map_or(self.holder(), |it| it.0);
        let part = |it: &Piece| match seats {
            None => it.prefix.is_empty().then(|| it.clone()),
            Some((_, [start, end])) => {
                let part = it.in_slots(it.slots.start.max(start)..it.slots.end.min(end));
                (it.prefix == "seat:" && !part.slots.is_empty()).then_some(part)
            }
        };
        let (pieces, mut ledger) =
            (self.pieces_of(from).filter_map(part).collect(), self.facts.ledger.clone());
        if !self.facts.is_in_doubt
            && ledger.begin(&self.names[from], &self.names[1 - from], pieces).is_ok()
        {
            self.publish(ledger);
        }
    }

    pub fn cancel_move(&mut self) {
        let mut ledger = self.facts.ledger.clone();
        ledger.cancel(&self.names[0], "the dice say so");
        if !self.facts.is_in_doubt {
            self.publish(ledger);
        }
    }

    /// The directory has a new controller.
    pub fn restart(&mut self) {
        self.mover = Mover::default();
    }

    /// An adoption loses so many versions.
    pub fn go_back(&mut self, versions: usize) {
        let mut generation = self.facts.version.generation;
        generation.number += 1;
        for _ in 0..versions {
            self.facts = self.earlier.pop().unwrap_or(self.facts.clone());
        }
        (self.facts.version.generation, self.facts.is_in_doubt) = (generation, true);
        tell!("** the record goes back to {}", self.facts.version);
        self.restart();
    }

    pub fn hear(&mut self, group: usize, asked: &Instruction, report: Report) {
        self.has_heard_of_a_loss |= report.may_have_lost;
        self.reports[group] = Some((report.clone(), false));
        self.mover.handle_report(&self.names[group], asked, report);
    }

    /// Returns the instructions to send, and how long the mover may then be left alone.
    pub fn poll(
        &mut self,
        now: Time,
        history: &mut History,
    ) -> (Vec<(Name, Instruction)>, Duration) {
        loop {
            let ledger = match self.mover.poll(now, &self.facts) {
                (Step::Instruct(all), rest) => return (all, rest),
                (Step::Record(ledger) | Step::Settle(ledger), _) => ledger,
                (Step::Doubt, _) => unreachable!("no ledger here is an earlier release's"),
                (Step::Yield(_), _) => unreachable!("generations only rise here"),
            };
            let source =
                self.facts.ledger.plans().find(|it| it.1.open.is_some()).map(|it| it.0.clone());
            self.moves += usize::from(source.is_some_and(|it| {
                !self.facts.is_in_doubt
                    && !ledger.groups[&it].pieces().eq(self.facts.ledger.groups[&it].pieces())
            }));
            self.publish(ledger);
            (0..2).for_each(|group| self.note_answer(group, history));
        }
    }

    /// Only an assignment may cost buyers anything, and only in the pieces that its group was not sure of.
    fn note_answer(&mut self, group: usize, history: &mut History) {
        let holding = self.facts.ledger.groups.get(&self.names[group]);
        let Some((_, serial)) = holding.and_then(|it| it.assigned) else { return };
        let last = self.answered[group];
        self.answered[group] = last.max(Some(serial));
        let sure = self.reports[group].iter().filter(|it| it.0.awaits_pieces.is_none());
        let kept = sure.flat_map(|it| it.0.served());
        // Here a new group's first pieces are given too, if the record goes back before it has been told them.
        let has_cause = self.has_heard_of_a_loss || kept.clone().next().is_none();
        if has_cause
            && self.pieces_of(group).any(|it| !it.without(kept.clone()).is_empty())
            && holding.is_some_and(|it| it.needs_refill.is_some())
        {
            history.given_pieces.insert(group);
        }
        let given = self.pieces_of(group).filter(is_the_buyers);
        let given = Vec::from_iter(given.flat_map(|it| it.without(kept.clone())));
        if has_cause && last.is_some_and(|it| it < serial) && !given.is_empty() {
            history.lose(|key| given.iter().any(|it| it.contains(key.as_bytes())));
        }
    }
}
