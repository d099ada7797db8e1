//! What groups and their servers do.

use super::Mistake::*;
use super::state::*;
use super::{Flaw, Search};

impl Search {
    /// What groups do by themselves, and `RESUME`.
    pub(super) fn groups(&self, out: &mut Steps) {
        let s = out.state;
        for (g, group) in s.groups.iter().enumerate() {
            let Move { serial, from, to, piece } = group.mv;
            let (h, p, source) =
                (usize::from(to), usize::from(piece), &s.groups[usize::from(from)]);
            let (about, target) = ([0, g, h, p], &s.groups[h]);
            if group.link == Link::Broken {
                // A group also halts if its servers' copy has other settings than its note.
                let mut copies = s.records.iter().filter(|it| it.generation == group.promise);
                let is_asked_to_halt = copies.any(|it| it.groups[g].halts);
                out.add("$g recovers by itself, with a possible loss", about, false, |s| {
                    s.groups[g].link = Link::Up;
                    s.groups[g].is_halted |= group.halts || is_asked_to_halt;
                });
            }
            if !group.is_sure() {
                continue;
            }
            let is_heeded = generation_of(serial) >= target.heeds || self.makes(NoHeed);
            match group.role {
                Role::Sending
                    if target.is_sure()
                        && !target.is_halted
                        && target.is_open_to(serial)
                        && is_heeded =>
                {
                    out.add("$g copies $p to $h", about, false, |s| {
                        s.groups[g].role = Role::Copied;
                        (s.groups[h].role, s.groups[h].mv) = (Role::Receiving, group.mv);
                    })
                }
                Role::Copied => out.add("$g gives $p to $h", about, false, |s| {
                    s.groups[g].role = Role::Given;
                    s.groups[g].held &= !bit(p);
                    if target.role == Role::Receiving
                        && target.mv.serial == serial
                        && !target.is_unsure
                    {
                        s.groups[h].role = Role::Gifted;
                        s.complete[p] |= bit(h);
                    }
                }),
                // Only a source that has lost nothing can be relied on to repeat its word.
                Role::Gifted => out.add(
                    "$g opens $p",
                    about,
                    source.is_sure() && source.is_source_of(serial),
                    |s| {
                        s.groups[g].close(serial);
                        (s.groups[g].held, s.groups[g].gained) = (group.held | bit(p), serial);
                    },
                ),
                _ => {}
            }
            if group.is_halted {
                out.add("the operator refills and resumes $g", about, true, |s| {
                    s.groups[g].is_halted = false;
                    (0..PIECES)
                        .filter(|p| group.held & bit(*p) != 0)
                        .for_each(|p| s.complete[p] = bit(g));
                    // The operator has read that this group carries on, and accepts that for its keys.
                    let is_set_to_halt = s.records[0].groups[g].halts && !s.records[0].is_in_doubt;
                    if !group.halts && !is_set_to_halt && !self.makes(FalseResume) {
                        s.precious &= !group.held;
                    }
                });
            }
        }
    }

    /// These need no new version, so a dead directory's may still arrive.
    pub(super) fn instructions(&self, out: &mut Steps, d: usize) {
        let s = out.state;
        let (record, plan) = (&s.records[d], s.records[d].plan);
        for (g, group) in s.groups.iter().enumerate().filter(|it| it.1.runs()) {
            let (entry, about) = (&record.groups[g], [d, g, plan.to.into(), plan.piece.into()]);
            let is_heeded = |serial| generation_of(serial) >= group.heeds || self.makes(NoHeed);
            if d == 0 || record.is_in_doubt {
                out.add("$g heeds $d", about, true, |s| {
                    s.groups[g].heeds = group.heeds.max(record.generation)
                });
            }
            let has_halt = entry.refill != Refill::No && !self.makes(NoHalt);
            let takes_it =
                group.is_unsure || entry.refill != Refill::No && entry.assigned > group.closed;
            if entry.assigned != 0 && is_heeded(entry.assigned) && takes_it {
                out.add("$g takes the assignment of $d", about, true, |s| {
                    let (next, held) = (&mut s.groups[g], record.pieces_of(g));
                    next.close(entry.assigned);
                    (next.held, next.is_unsure, next.gained) = (held, false, entry.assigned);
                    next.is_halted |= has_halt || entry.halts;
                    if !group.is_unsure && group.held & !held != 0 {
                        s.flaw = Some(Flaw::HealthyErased);
                    }
                    s.records[d].groups[g].assigned = 0;
                });
            }
            if plan.serial == 0 || !group.is_open_to(plan.serial) {
                continue;
            }
            let is_about_it = group.mv.serial == plan.serial;
            if g == usize::from(plan.from) && !group.is_unsure {
                if !is_about_it
                    && is_heeded(plan.serial)
                    && !group.is_halted
                    && group.held & bit(plan.piece.into()) != 0
                {
                    out.add("$g is told by $d to send $p to $h", about, false, |s| {
                        (s.groups[g].role, s.groups[g].mv) = (Role::Sending, plan)
                    });
                }
                if !(is_about_it && group.role == Role::Given) {
                    out.add("$g is told by $d to keep $p", about, true, |s| {
                        s.groups[g].close(plan.serial)
                    });
                }
            } else if g == usize::from(plan.to) && s.groups[usize::from(plan.from)].is_unsure {
                out.add("$g is told by $d never to open $p", about, true, |s| {
                    s.groups[g].close(plan.serial)
                });
            }
        }
    }

    /// What a directory has a group's servers do: promise, follow, be forced, and delete files.
    pub(super) fn sites(&self, out: &mut Steps, d: usize) {
        let s = out.state;
        let record = &s.records[d];
        for (g, group) in s.groups.iter().enumerate().filter(|it| it.1.answers()) {
            let (entry, about) = (&record.groups[g], [d, g, 0, 0]);
            if group.promise < record.generation {
                out.add("the servers of $g promise $d", about, true, |s| {
                    s.groups[g].promise = record.generation
                });
            }
            if group.promise != record.generation {
                continue;
            }
            match entry.life {
                Life::Live if group.runs() => {
                    let stays = group.halts && record.is_in_doubt && !self.makes(HintWeakens);
                    out.add("$g takes its settings from $d", about, true, |s| {
                        s.groups[g].halts = entry.halts || stays
                    });
                }
                Life::Live => out.add("the operator forces $g, by $d", about, true, |s| {
                    let next = &mut s.groups[g];
                    if !group.has_files {
                        (next.first, next.held, next.is_unsure) =
                            (entry.first, entry.first, !self.makes(FirstShare));
                    }
                    (next.has_files, next.link) = (true, Link::Up);
                    next.halts |= entry.halts;
                    next.is_halted |= next.halts;
                }),
                Life::Removed | Life::Merged if group.has_files => {
                    out.add("the servers of $g obey the tombstone of $d", about, true, |s| {
                        if entry.life == Life::Merged && !group.is_unsure && group.held != 0 {
                            s.flaw = Some(Flaw::HealthyErased);
                        }
                        s.groups[g].delete();
                        s.lose_data(g);
                    })
                }
                Life::Removed | Life::Merged => {
                    out.add("$d frees the name and keys of $g", about, true, |s| {
                        let (next, freed) = (&mut s.records[d], record.pieces_of(g));
                        next.groups[g] = Entry::default();
                        next.holder = next.holder.map(|it| if it == g as u8 { NOBODY } else { it });
                        if entry.life == Life::Removed {
                            s.precious &= !freed;
                            s.known &= if d == 0 { !freed } else { 3 };
                        }
                    })
                }
                Life::Unknown
                    if group.has_files && record.is_in_doubt && !self.makes(NotTakenIn) =>
                {
                    out.add("$d enters $g in its record", about, true, |s| {
                        let (first, halts) = (group.first, group.halts);
                        s.records[d].groups[g] =
                            Entry { life: Life::Live, first, halts, ..Entry::default() };
                    })
                }
                _ => {}
            }
        }
    }
}
