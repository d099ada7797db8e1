//! Stops, losses and adoptions.

use super::Mistake::*;
use super::Search;
use super::state::*;

impl Search {
    pub(super) fn faults(&self, out: &mut Steps) {
        let s = out.state;
        for (g, group) in s.groups.iter().enumerate().filter(|it| it.1.has_files) {
            let about = [0, g, 0, 0];
            if group.link == Link::Up && s.absences > 0 {
                for (what, link) in [("$g stops", Link::Stopped), ("$g is cut off", Link::CutOff)] {
                    out.add(what, about, false, |s| {
                        (s.groups[g].link, s.absences) = (link, s.absences - 1)
                    });
                }
            } else if !group.answers() {
                out.add("$g returns", about, true, |s| s.groups[g].link = Link::Up);
            }
            if s.losses == 0 || group.link == Link::Broken {
                continue;
            }
            let began = Group {
                has_files: true,
                promise: group.promise,
                first: group.first,
                held: group.first,
                halts: self.first_groups()[g].halts || !self.first_groups()[g].has_files,
                ..Group::default()
            };
            for (what, left) in [
                (
                    "$g loses its last writes",
                    Group { is_unsure: true, link: Link::Broken, ..*group },
                ),
                (
                    "$g falls back to its first state",
                    Group { is_unsure: !self.makes(FirstShare), link: Link::Broken, ..began },
                ),
                (
                    "$g loses every disk, or is named gone and erased",
                    Group { promise: group.promise, ..Group::default() },
                ),
            ] {
                out.add(what, about, false, |s| {
                    (s.groups[g], s.losses) = (left, s.losses - 1);
                    s.lose_data(g);
                });
            }
        }
    }

    /// What an adoption in doubt keeps of a copy (rule 2).
    pub(super) fn copy_of(&self, record: &Record) -> Record {
        let mut copy = Record { generation: 1, holder: record.holder, ..Record::default() };
        for (g, it) in record.groups.iter().enumerate() {
            if it.life == Life::Live || it.life != Life::Unknown && self.makes(OldTombstone) {
                copy.groups[g] =
                    Entry { life: it.life, first: it.first, halts: it.halts, ..Entry::default() };
            } else {
                copy.holder = copy.holder.map(|it| if it == g as u8 { NOBODY } else { it });
            }
        }
        copy
    }

    pub(super) fn adoptions(&self, out: &mut Steps) {
        let (s, about) = (out.state, [0; 4]);
        let (now, generation) = (s.records[0], s.records[0].generation + 1);
        if s.adoptions == 0 {
            return;
        }
        let begin = |s: &mut State| {
            (s.adoptions, s.records[0].generation) = (s.adoptions - 1, generation);
            s.merging *= u8::from(self.makes(NoVersion));
        };
        if !now.is_in_doubt {
            out.add("an adoption has a quorum", about, false, |s| {
                begin(s);
                s.groups.iter_mut().for_each(|it| it.promise = generation);
            });
        }
        let mut adopt = |mut copy: Record, stale: Record| {
            copy.is_in_doubt = true;
            out.add("an adoption in doubt takes a copy with $l", about, false, |s| {
                (s.records, s.stale) = ([copy, now], stale);
                s.known = (0..PIECES).filter(|p| copy.holder[*p] != NOBODY).map(bit).sum();
                begin(s);
            })
        };
        if self.any_record {
            for code in 0..256usize {
                let holder = [code as u8 & 3, code as u8 >> 2 & 3];
                let mut copy = Record { holder, ..Record::default() };
                for g in (0..GROUPS).filter(|g| code >> 4 & 1 << g != 0) {
                    let halts = g != 0 || code >> 7 != 0;
                    copy.groups[g] = Entry { life: Life::Live, halts, ..Entry::default() };
                }
                if holder.iter().all(|it| *it == NOBODY || copy.has((*it).into())) {
                    adopt(copy, s.stale);
                }
            }
            return;
        }
        // The copy that is left behind is a branch, which a later adoption may take.
        let newest = self.copy_of(&now);
        adopt(newest, s.stale);
        adopt(s.stale, s.stale);
        adopt(s.stale, newest);
        out.add("a server goes down with a copy of the record", about, false, |s| s.stale = newest);
    }
}
