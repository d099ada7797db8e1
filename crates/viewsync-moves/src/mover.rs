//! Opening and closing moves, and answering losses.

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_proto::{Epoch, Name, Time};
use viewsync_replica::{Assignment, Instruction, Piece, Report, Role, Serial};

use crate::ledger::{Holding, Ledger, Plan};
use crate::roll_call::RollCall;
use crate::step::{BUSY_EVERY, Facts, Step};

/// How often a group is asked while nothing is wanted of it, and so how soon a loss is answered.
const IDLE_EVERY: Duration = Duration::from_secs(1);
/// A plan is cancelled once it has made no progress for this long.
pub const STALLED_AFTER: Duration = Duration::from_secs(30);
/// Or sooner, if the source knows why. A target that hidden keys have filled refuses its own clients' writes.
const OBSTRUCTED_AFTER: Duration = Duration::from_secs(2);
const MOST_ATTEMPTS: u64 = 50;

/// Make a new one whenever the directory has a new controller. Two at once do no harm.
#[derive(Debug, Default)]
pub struct Mover {
    contacts: BTreeMap<Name, Contact>,
    /// By their sources.
    watches: BTreeMap<Name, Watch>,
    roll_call: RollCall,
    /// The last that it was polled with.
    version: Option<Serial>,
}

#[derive(Debug, Default)]
struct Contact {
    asked: Option<(Instruction, Time)>,
    /// With whether that was for a `Send`.
    report: Option<(Report, bool)>,
    /// The epoch for which it awaits pieces, by a reply to a question from this version.
    awaits: Option<(Epoch, Serial)>,
}

/// How a plan is getting on.
#[derive(Debug)]
struct Watch {
    open: Option<Serial>,
    progress: [u64; 4],
    progressed_at: Time,
    unobstructed_at: Time,
    /// The piece's size when its copy began. What writers add beyond that is no progress.
    bytes: Option<u64>,
}

impl Mover {
    /// Takes a group's reply to an instruction.
    pub fn handle_report(&mut self, group: &Name, asked: &Instruction, report: Report) {
        let contact = self.contacts.entry(group.clone()).or_default();
        if let Instruction::Report(at) = *asked {
            contact.awaits = report.awaits_pieces.map(|epoch| (epoch, at));
            self.roll_call.hear(group, at, &report);
        }
        contact.report = Some((report, matches!(asked, Instruction::Send(..))));
    }

    /// Call it after each report and each new version, and when it has said to.
    pub fn poll(&mut self, now: Time, facts: &Facts) -> (Step, Duration) {
        // What an earlier directory has heard may be out of date.
        if self.version.is_some_and(|it| it.generation != facts.version.generation) {
            *self = Mover::default();
        }
        self.version = Some(facts.version);
        self.contacts.retain(|it, _| facts.groups.contains_key(it));
        self.watches
            .retain(|it, _| facts.ledger.groups.get(it).is_some_and(|it| it.plan.is_some()));
        let reports = self.contacts.values().filter_map(|it| it.report.as_ref());
        let heeded = reports.map(|it| it.0.record.heeds).max().unwrap_or_default();
        if heeded > facts.version.generation {
            return (Step::Yield(heeded), IDLE_EVERY);
        }
        // The version that it would make. The hash of that depends on it, and is not needed.
        let serial = Serial { count: facts.version.count + 1, hash: 0, ..facts.version };
        if facts.is_in_doubt {
            return self.roll_call.poll(now, facts, serial);
        }
        self.roll_call = RollCall::default();
        if facts.needs_roll_call {
            return (Step::Doubt, BUSY_EVERY);
        }
        let mut next = facts.ledger.clone();
        self.decide(now, facts, serial, &mut next);
        if next != facts.ledger {
            return (Step::Record(next), BUSY_EVERY);
        }
        let (mut due, mut rest) = (Vec::new(), IDLE_EVERY);
        for (group, holding) in next.groups.iter().filter(|it| facts.groups.contains_key(it.0)) {
            let (instruction, every) = self.instruction(facts, group, holding);
            let asked = &mut self.contacts.entry(group.clone()).or_default().asked;
            let is_alike = |it: &Instruction| match (it, &instruction) {
                (Instruction::Report(_), Instruction::Report(_)) => true,
                _ => *it == instruction,
            };
            match asked.as_ref().filter(|it| is_alike(&it.0) && now - it.1 < every) {
                Some((_, at)) => rest = rest.min(every - (now - *at)),
                None => {
                    (*asked, rest) = (Some((instruction.clone(), now)), rest.min(every));
                    due.push((group.clone(), instruction));
                }
            }
        }
        (Step::Instruct(due), rest)
    }

    fn report(&self, group: &Name) -> Option<&Report> {
        Some(&self.contacts.get(group)?.report.as_ref()?.0)
    }

    /// The same, if the group knows what it holds.
    fn sure_report(&self, group: &Name) -> Option<&Report> {
        self.report(group).filter(|it| it.awaits_pieces.is_none())
    }

    /// Whether the record says that it serves whatever a loss leaves, and it has not said otherwise.
    fn carries_on(&self, facts: &Facts, group: &Name) -> bool {
        let says_so = |it: &Report| !it.halts_on_loss.unwrap_or(it.is_halted);
        !facts.set_to_halt.contains(group) && self.report(group).is_none_or(says_so)
    }

    /// Epochs have no order, so word of one counts only if it was asked for after the last answer. A group that has
    /// been asked by this generation no longer takes an earlier one's answer.
    fn unanswered(&self, ledger: &Ledger, group: &Name) -> Option<Epoch> {
        let (epoch, at) = self.contacts.get(group)?.awaits?;
        let assigned = ledger.groups.get(group)?.assigned;
        let is_news = |(answered, serial): (Epoch, Serial)| {
            at >= serial && (epoch != answered || at.generation > serial.generation)
        };
        assigned.is_none_or(is_news).then_some(epoch)
    }

    /// Records an assignment for a group that awaits one or has yet to be halted, and notes the end of a refill.
    fn assign_if_due(&self, facts: &Facts, group: &Name, holding: &mut Holding, serial: Serial) {
        let Some(report) = self.report(group) else { return };
        if holding.has_halted_for_refill(report) && !report.is_halted {
            holding.needs_refill = None;
        }
        let is_on_its_way = |since| {
            holding
                .assigned
                .is_some_and(|(_, it)| it >= since && it.generation == serial.generation)
        };
        let must_halt = report.awaits_pieces.is_none()
            && !holding.has_halted_for_refill(report)
            && holding.needs_refill.is_some_and(|it| !is_on_its_way(it));
        let due = self.unanswered(&facts.ledger, group).or(must_halt.then(Epoch::default));
        // It may have been forced from a note with weaker settings, and must not sell under those.
        let is_set_to_halt = facts.set_to_halt.contains(group);
        let is_ready = match report.halts_on_loss {
            Some(halts) => report.is_movable && (halts || !is_set_to_halt),
            // An owner of 0.4.0 cannot be told to halt, but refuses to resume while it awaits its pieces.
            None => {
                holding.needs_refill.is_none() || report.is_halted && report.awaits_pieces == due
            }
        };
        if let Some(epoch) = due.filter(|_| is_ready) {
            tracing::info!(%group, "the directory tells a group which pieces it holds");
            holding.assigned = Some((epoch, serial));
            if is_set_to_halt && report.may_have_lost && !report.is_halted {
                holding.needs_refill.get_or_insert(serial);
            }
        }
    }

    /// One serial means one thing to a group, so each takes one step at most.
    fn decide(&mut self, now: Time, facts: &Facts, serial: Serial, next: &mut Ledger) {
        let ledger = &facts.ledger;
        for group in facts.movable.iter().filter(|it| !ledger.groups.contains_key(*it)) {
            let pieces = facts.groups[group].iter().map(|it| (it.clone(), Serial::default()));
            let (pieces, youngest) = (pieces.collect(), facts.created.get(group).copied());
            next.groups.insert(group.clone(), Holding { pieces, youngest, ..Holding::default() });
        }
        for (from, plan) in ledger.plans() {
            let has_lost = |it| self.report(it).is_some_and(|it| it.may_have_lost);
            let lost = [from, &plan.to]
                .into_iter()
                .find(|it| has_lost(*it) && self.unanswered(ledger, it).is_some());
            let why = lost.map(|it| format!("{it} may have lost data"));
            why.or_else(|| self.trouble(now, from, plan)).inspect(|why| next.cancel(from, why));
            match plan.open {
                Some(open) => self.close_if_over(facts, next, from, open, serial),
                None => self.open_if_ready(ledger, next, from, serial),
            }
        }
        for (group, holding) in &mut next.groups {
            if ledger.plan_of(group).is_none_or(|(_, plan)| plan.open.is_none()) {
                self.assign_if_due(facts, group, holding, serial);
            }
        }
    }

    fn open_if_ready(&self, ledger: &Ledger, next: &mut Ledger, from: &Name, serial: Serial) {
        let Some(source) = next.groups.get_mut(from) else { return };
        if let Some(plan) = source.plan.take_if(|it| it.cancelled.is_some()) {
            source.failure = plan.cancelled;
        }
        let Some(plan) = &mut source.plan else { return };
        let ready = |group| {
            let is_ready =
                |it: &&Report| it.is_movable && it.pieces.iter().all(|it| it.cut.is_none());
            self.sure_report(group)
                .filter(is_ready)
                .filter(|_| self.unanswered(ledger, group).is_none())
                .filter(|_| ledger.groups.get(group).is_some_and(|it| it.needs_refill.is_none()))
        };
        let Some(held) = ready(&plan.to).and(ready(from)) else { return };
        // A move that was cancelled may have left a cut, which the ledger lacks.
        let whole = plan.pieces[0].clone();
        let is_first =
            |it: &&Piece| it.origin == whole.origin && it.slots.contains(&whole.slots.start);
        let end = held.served().find(is_first).map_or(whole.slots.end, |it| it.slots.end);
        let first = whole.in_slots(whole.slots.start..end.min(whole.slots.end));
        tracing::info!(%from, to = %plan.to, "the directory begins to move {first}");
        plan.pieces.splice(..1, [first.clone()].into_iter().chain(whole.without([&first])));
        plan.open = Some(serial);
    }

    fn close_if_over(
        &self,
        facts: &Facts,
        next: &mut Ledger,
        from: &Name,
        open: Serial,
        serial: Serial,
    ) {
        let Some(mut plan) = next.groups[from].plan.clone() else { return };
        // A gift that has survived a loss may never have been settled.
        let (source, target) = (self.sure_report(from), self.report(&plan.to));
        let has_given = source
            .and_then(|it| it.record.under_way.as_ref())
            .is_some_and(|it| it.progress.serial == open && matches!(it.role, Role::Given(_)));
        let has_moved = target.is_some_and(|it| it.record.gained == open)
            || has_given && self.unanswered(&facts.ledger, &plan.to).is_some();
        if !has_moved && !source.into_iter().chain(target).any(|it| it.record.closed >= open) {
            return;
        }
        // The target may have opened the piece and sold from it, before both forgot.
        let may_have_sold = target.is_some_and(|it| it.awaits_pieces.is_some())
            && source.is_none_or(|it| it.record.closed < open)
            && !(self.carries_on(facts, from) && self.carries_on(facts, &plan.to));
        let (to, piece) = (plan.to.clone(), plan.pieces.remove(0));
        tracing::info!(%from, %to, has_moved, "the directory ends the move of {piece}");
        let youngest = next.groups[from].youngest;
        next.groups.entry(to).and_modify(|target| {
            target.last_move = Some((open, has_moved));
            if has_moved {
                target.gain(piece.clone(), serial);
                target.youngest = target.youngest.max(youngest);
            }
        });
        next.groups.entry(from.clone()).and_modify(|source| {
            source.last_move = Some((open, !has_moved));
            if has_moved {
                source.lose(&piece);
                source.plan = Some(Plan { open: None, ..plan }).filter(|it| !it.pieces.is_empty());
            } else {
                // Routers may have heard of a gift that a loss has undone.
                source.pieces.iter_mut().for_each(|it| it.1 = serial);
                source.failure = plan.cancelled.or(Some("a group has closed the move".into()));
                source.plan = None;
                if may_have_sold {
                    source.needs_refill = Some(serial);
                }
            }
        });
    }

    /// Why a plan should be given up, if it should.
    fn trouble(&mut self, now: Time, from: &Name, plan: &Plan) -> Option<String> {
        let report = |it| self.contacts.get(it)?.report.as_ref();
        let (source, target) = (report(from), report(&plan.to).map(|it| &it.0));
        let refusal = source.filter(|it| it.1).and_then(|it| it.0.failure.as_ref());
        let source = source.map(|it| &it.0);
        let held = || source.iter().flat_map(|it| &it.pieces);
        let of_this_move = |it: &Report| {
            it.record
                .under_way
                .as_ref()
                .map(|it| it.progress)
                .filter(|it| Some(it.serial) == plan.open)
        };
        let attempt = source.and_then(of_this_move).map_or(0, |it| it.attempt);

        let new = || Watch {
            open: plan.open,
            progress: [0; 4],
            progressed_at: now,
            unobstructed_at: now,
            bytes: None,
        };
        let watch = self.watches.entry(from.clone()).or_insert_with(new);
        if watch.open != plan.open {
            *watch = new();
        }
        watch.bytes =
            watch.bytes.or(held().find(|it| it.piece == plan.pieces[0]).map(|it| it.bytes));
        let copied =
            target.iter().flat_map(|it| &it.pieces).filter(|it| it.is_hidden).map(|it| it.bytes);
        let progress = [
            attempt,
            held().count() as u64,
            held().filter_map(|it| it.cut).map(u64::from).sum(),
            copied.sum::<u64>().min(watch.bytes.unwrap_or(0)),
        ];
        if progress > watch.progress {
            (watch.progress, watch.progressed_at) = (progress, now);
        }
        let to = &plan.to;
        let obstacle = match source {
            Some(it) if it.is_halted => Some(format!("{from} is halted")),
            Some(Report { obstacle: Some(why), .. }) => Some(format!("{to} cannot take it: {why}")),
            _ => refusal.map(|why| format!("{from} refuses: {why}")),
        };
        if obstacle.is_none() {
            watch.unobstructed_at = now;
        }
        if now - watch.unobstructed_at >= OBSTRUCTED_AFTER {
            obstacle
        } else if attempt > MOST_ATTEMPTS {
            Some(format!("its copy had to begin again {MOST_ATTEMPTS} times"))
        } else {
            let why = || format!("it made no progress for {} s", STALLED_AFTER.as_secs());
            (now - watch.progressed_at >= STALLED_AFTER).then(why)
        }
    }

    /// What to tell a group now, and how often.
    fn instruction(
        &self,
        facts: &Facts,
        group: &Name,
        holding: &Holding,
    ) -> (Instruction, Duration) {
        let (ledger, question) = (&facts.ledger, Instruction::Report(facts.version));
        let Some(Report { record, awaits_pieces, is_movable, .. }) = self.report(group) else {
            return (question, BUSY_EVERY);
        };
        let has_lost = |it| self.unanswered(ledger, it).is_some();
        let is_due = |(epoch, serial): &(Epoch, Serial)| match awaits_pieces {
            _ if serial.generation < facts.version.generation => false,
            Some(awaited) => epoch == awaited,
            None => holding.needs_refill.is_some_and(|it| it <= *serial && record.gained < it),
        };
        let answer = holding.assigned.filter(is_due);
        let open = ledger.plan_of(group).and_then(|(from, it)| Some((from, it, it.open?)));
        let instruction = match (open, answer, holding.last_move) {
            (_, Some((epoch, serial)), last_move) => {
                let last_move = last_move.filter(|it| it.1).map(|it| it.0);
                let pieces = holding.pieces().cloned().collect();
                let halts = holding.needs_refill.map(|_| true);
                Instruction::Assign(Assignment { epoch, serial, pieces, last_move, halts })
            }
            _ if awaits_pieces.is_some() && !has_lost(group) => question,
            (Some((from, plan, serial)), ..) if from == group => {
                match plan.cancelled.is_some() || has_lost(&plan.to) {
                    true => Instruction::Keep(serial),
                    false => Instruction::Send(serial, plan.pieces[0].clone(), plan.to.clone()),
                }
            }
            (Some((from, _, serial)), ..) if has_lost(from) => Instruction::Close(serial),
            (None, _, Some((serial, false))) if record.closed < serial => {
                Instruction::Close(serial)
            }
            _ if *is_movable && ledger.plan_of(group).is_none() => return (question, IDLE_EVERY),
            _ => question,
        };
        (instruction, BUSY_EVERY)
    }
}
