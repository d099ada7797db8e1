//! What a directory does: operators' commands, moves and the roll call.

use super::Mistake::*;
use super::Search;
use super::state::*;

impl Search {
    pub(super) fn commands(&self, out: &mut Steps, d: usize) {
        let s = out.state;
        let record = &s.records[d];
        if let Some(g) = usize::from(s.merging).checked_sub(1).filter(|_| d == 0) {
            out.add("`merge` asks to remove $g", [d, g, 0, 0], false, |s| {
                s.merging = 0;
                if record.has(g) && !record.moves(g) {
                    s.records[d].groups[g].life = Life::Merged;
                }
            });
        }
        if s.commands == 0 {
            return;
        }
        let mut command = |what, about, change: &dyn Fn(&mut State)| {
            out.add(what, about, false, |s| {
                s.commands -= 1;
                change(s)
            })
        };
        let is_sure = !record.is_in_doubt || self.makes(CreateInDoubt);
        let is_ready = |g: usize| {
            let (group, entry) = (&s.groups[g], &record.groups[g]);
            record.has(g) && group.is_sure() && !group.is_halted && entry.refill == Refill::No
        };
        for (g, group) in s.groups.iter().enumerate() {
            let (entry, about) = (&record.groups[g], [d, g, 0, 0]);
            if record.has(g) && !record.moves(g) && !self.moves_only {
                command("the operator asks $d to remove $g", about, &|s| {
                    s.records[d].groups[g].life = Life::Removed
                });
                if !entry.halts && group.role == Role::None {
                    command("the operator asks $d to make $g halt on a loss", about, &|s| {
                        s.records[d].groups[g].halts = true
                    });
                }
                if is_sure
                    && d == 0
                    && s.merging == 0
                    && is_ready(g)
                    && record.pieces_of(g) | group.held == 0
                {
                    command("`merge` sees that $g is empty", about, &|s| s.merging = g as u8 + 1);
                }
            }
            if is_sure
                && entry.life == Life::Unknown
                && !group.has_files
                && group.promise == record.generation
            {
                let create = |s: &mut State, first: u8| {
                    let heeds = record.generation;
                    s.groups[g] =
                        Group { has_files: true, first, held: first, halts: true, heeds, ..*group };
                    s.records[d].groups[g] =
                        Entry { life: Life::Live, first, halts: true, ..Entry::default() };
                };
                command("$d creates $g, with no keys", about, &|s| create(s, 0));
                for p in (0..PIECES).filter(|p| record.holder[*p] == NOBODY) {
                    command("$d creates $g, with $p", [d, g, 0, p], &|s| {
                        create(s, bit(p));
                        s.records[d].holder[p] = g as u8;
                        // `create` is the operator's word for keys that the record has never heard of.
                        if (d == 1 || s.known & bit(p) == 0) && !self.makes(FalseCreate) {
                            s.precious &= !bit(p);
                        }
                        s.known |= if d == 0 { bit(p) } else { 0 };
                    });
                }
            }
            if record.is_in_doubt || record.plan.serial != 0 || !is_ready(g) {
                continue;
            }
            let is_strong = |h: usize| {
                s.groups[h].halts && record.groups[h].halts || !(group.halts || entry.halts)
            };
            for h in (0..GROUPS).filter(|h| *h != g && is_ready(*h) && is_strong(*h)) {
                for p in (0..PIECES).filter(|p| record.holder[*p] == g as u8) {
                    command("$d opens a move of $p from $g to $h", [d, g, h, p], &|s| {
                        let serial = s.next_serial(d);
                        s.records[d].plan =
                            Move { serial, from: g as u8, to: h as u8, piece: p as u8 };
                        // Rule 6: the removal names a version from before this change to its group.
                        if d == 0 && s.merging == h as u8 + 1 && !self.makes(NoVersion) {
                            s.merging = 0;
                        }
                    });
                }
            }
        }
    }

    /// Closing moves, and answering losses, with a record that is not in doubt.
    pub(super) fn mover(&self, out: &mut Steps, d: usize) {
        let s = out.state;
        let (record, plan) = (&s.records[d], s.records[d].plan);
        let (g, h, p) = (usize::from(plan.from), usize::from(plan.to), usize::from(plan.piece));
        let (source, target) = (&s.groups[g], &s.groups[h]);
        if plan.serial != 0 {
            let has_given =
                source.is_sure() && source.role == Role::Given && source.mv.serial == plan.serial;
            let is_kept = source.is_sure() && source.closed >= plan.serial;
            if target.runs() && (target.gained == plan.serial || has_given && target.is_unsure) {
                out.add("$d records $p as moved to $h", [d, g, h, p], true, |s| {
                    (s.records[d].plan, s.records[d].holder[p]) = (Move::default(), plan.to);
                });
            } else if is_kept || target.runs() && target.closed >= plan.serial {
                out.add("$d records $p as still at $g", [d, g, h, p], true, |s| {
                    s.records[d].plan = Move::default();
                    if !is_kept && target.is_unsure && !self.makes(TwoLosses) {
                        s.records[d].groups[g].refill = Refill::Owed;
                    }
                });
            }
        }
        for (g, group) in
            s.groups.iter().enumerate().filter(|(g, it)| it.runs() && !record.moves(*g))
        {
            let (entry, about) = (&record.groups[g], [d, g, 0, 0]);
            if group.is_sure()
                && group.role != Role::None
                && generation_of(group.mv.serial) <= record.generation
            {
                out.add("$g is told by $d to close its last move", about, true, |s| {
                    s.groups[g].close(group.mv.serial)
                });
            }
            let is_outdated =
                entry.assigned != 0 && generation_of(entry.assigned) < record.generation;
            let is_owed = entry.refill == Refill::Owed && !self.makes(SureIgnores);
            let is_due = is_outdated && !self.makes(OldAssignment)
                || entry.assigned == 0 && (group.is_unsure || is_owed);
            let has_settings = group.halts || !entry.halts || self.makes(WeakSettings);
            if is_due && has_settings && record.has(g) {
                out.add("$d records an assignment for $g", about, true, |s| {
                    let (serial, next) = (s.next_serial(d), &mut s.records[d].groups[g]);
                    next.assigned = serial;
                    next.refill =
                        if next.refill == Refill::No { Refill::No } else { Refill::Assigned };
                });
            }
            let has_taken =
                entry.refill == Refill::Assigned && entry.assigned == 0 && group.is_sure();
            if has_taken && (!group.is_halted || self.makes(ForgetsHalt)) {
                out.add("$d notes that $g needs no refill", about, true, |s| {
                    s.records[d].groups[g].refill = Refill::No
                });
            }
        }
    }

    /// Rules 3 and 4. Each answer is a step of its own, and may be old by the time of the last.
    pub(super) fn roll_call(&self, out: &mut Steps, d: usize) {
        let s = out.state;
        let record = &s.records[d];
        let is_skipped = |it: &Group| {
            self.makes(NoRoll) && !it.answers()
                || self.makes(GoneReturn) && it.link == Link::Stopped
        };
        let have_promised =
            s.groups.iter().all(|it| it.promise == record.generation || is_skipped(it));
        for (g, group) in s.groups.iter().enumerate() {
            let (entry, about) = (&record.groups[g], [d, g, 0, 0]);
            let may_ask =
                have_promised || self.makes(AsksEarly) && group.promise == record.generation;
            if !may_ask || entry.answer.is_given {
                continue;
            }
            let none = Answer { is_given: true, ..Answer::default() };
            if entry.life == Life::Unknown && (!group.has_files || is_skipped(group)) {
                out.add("$d finds no group $g", about, true, |s| {
                    s.records[d].groups[g].answer = none
                });
            }
            let is_listed = record.has(g) || self.makes(NotTakenIn) && entry.life == Life::Unknown;
            if !is_listed || !group.runs() || group.heeds != record.generation {
                continue;
            }
            if group.is_unsure || !group.is_moving() || self.makes(AnswersInMove) {
                let Group { held, halts, is_halted, .. } = *group;
                let answer = Answer { is_sure: !group.is_unsure, held, halts, is_halted, ..none };
                out.add("$g answers the roll call of $d", about, true, |s| {
                    s.records[d].groups[g].answer = answer
                });
            } else if can_end_move(s, g) {
                out.add("$d ends the move that it finds at $g", about, true, |s| {
                    s.groups[g].close(group.mv.serial)
                });
            }
        }
        if !record.groups.iter().all(|it| it.answer.is_given) {
            return;
        }
        let what = ["the roll call ends, with $l", "the old directory ends its roll call"][d];
        out.add(what, [d, 0, 0, 0], true, |s| {
            let next = &mut s.records[d];
            for p in 0..PIECES {
                let reports = |is_sure| {
                    let has_it =
                        |it: &Entry| it.answer.is_sure == is_sure && it.answer.held & bit(p) != 0;
                    record.groups.iter().position(has_it)
                };
                let listed = Some(usize::from(record.holder[p])).filter(|it| *it < GROUPS);
                let sure = reports(true);
                let holder = if self.makes(HintFirst) { listed.or(sure) } else { sure.or(listed) };
                let Some(g) = holder.or(reports(false)) else { continue };
                next.holder[p] = g as u8;
                if sure != Some(g) {
                    next.groups[g].refill = Refill::Owed;
                }
                s.known |= if d == 0 { bit(p) } else { 0 };
            }
            for entry in &mut next.groups {
                let answer = std::mem::take(&mut entry.answer);
                entry.halts |= answer.halts && !self.makes(WeakRecord);
                if answer.is_halted && !self.makes(ForgetsHalt) {
                    entry.refill = Refill::Owed;
                }
            }
            next.is_in_doubt = false;
        });
    }
}

/// A source that has not given may always keep. A target is closed only if no sure group is its source.
fn can_end_move(s: &State, g: usize) -> bool {
    let (group, source) = (&s.groups[g], &s.groups[usize::from(s.groups[g].mv.from)]);
    matches!(group.role, Role::Sending | Role::Copied)
        || source.answers() && !(source.is_sure() && source.is_source_of(group.mv.serial))
}
