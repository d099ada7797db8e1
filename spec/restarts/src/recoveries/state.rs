//! Three groups, two pieces, and a record that can go back or branch. Each group has servers of
//! its own, its *site*. A group that serves a piece is taken to sell from it all the time.

use super::Flaw;

pub const GROUPS: usize = 3;
pub const PIECES: usize = 2;
pub const NOBODY: u8 = 3;
/// A serial is its generation times this, plus its rank in that generation. 0 is none.
const PER_GENERATION: u8 = 32;

#[derive(Clone, Copy, Default, PartialEq, Hash)]
#[repr(u8)]
pub enum Link {
    #[default]
    Up,
    Stopped,
    /// It serves its own clients, and hears nothing else.
    CutOff,
    /// Its servers answer, but it can only start with a possible loss.
    Broken,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
#[repr(u8)]
pub enum Role {
    #[default]
    None,
    Sending,
    /// A source with a receipt.
    Copied,
    Given,
    Receiving,
    /// A target to which word of the gift is on its way.
    Gifted,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Group {
    pub has_files: bool,
    pub link: Link,
    /// The generation that its site has promised.
    pub promise: u8,
    /// Sets of pieces: what it began with, and what it holds or, if unsure, remembers.
    pub first: u8,
    pub held: u8,
    pub is_unsure: bool,
    pub is_halted: bool,
    /// Its agreed `on_loss`.
    pub halts: bool,
    pub heeds: u8,
    pub role: Role,
    pub mv: Move,
    pub closed: u8,
    pub gained: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Move {
    pub serial: u8,
    pub from: u8,
    pub to: u8,
    pub piece: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
#[repr(u8)]
pub enum Life {
    #[default]
    Unknown,
    Live,
    Removed,
    Merged,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
#[repr(u8)]
pub enum Refill {
    #[default]
    No,
    Owed,
    Assigned,
}

/// A final answer in a roll call.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Answer {
    pub is_given: bool,
    pub is_sure: bool,
    pub is_halted: bool,
    pub halts: bool,
    pub held: u8,
}

/// What the record says of one group.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Entry {
    pub life: Life,
    pub first: u8,
    pub halts: bool,
    pub refill: Refill,
    /// An assignment that names the group's present epoch, and that it has yet to take.
    pub assigned: u8,
    pub answer: Answer,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Record {
    /// 0 if there is no such record.
    pub generation: u8,
    pub is_in_doubt: bool,
    pub groups: [Entry; GROUPS],
    pub holder: [u8; PIECES],
    pub plan: Move,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct State {
    pub groups: [Group; GROUPS],
    /// The newest directory's, and that of the one which it replaced, which may run on.
    pub records: [Record; 2],
    /// A copy at a server that is down, or on an old disk.
    pub stale: Record,
    /// The group that a `merge` has seen empty, plus one.
    pub merging: u8,
    /// For each piece, the groups that have all its sales.
    pub complete: [u8; PIECES],
    /// The pieces with sales that must not be lost.
    pub precious: u8,
    /// The groups of which a record that was not in doubt has said that they halt.
    pub vowed: u8,
    /// The pieces that the newest record has heard of.
    pub known: u8,
    pub commands: u8,
    pub losses: u8,
    pub adoptions: u8,
    pub absences: u8,
    pub flaw: Option<Flaw>,
}

pub struct Step {
    pub what: &'static str,
    pub about: [usize; 4],
    /// A truthful operator, or the newest directory, takes it to mend the fleet. None destroys data.
    pub helps: bool,
    pub next: State,
}

impl Step {
    pub fn describe(&self) -> String {
        let [record, g, h, p] = self.about;
        let name = |it: usize| ["A", "B", "C", "nobody"][it];
        let holders = self.next.records[0].holder.map(|it| name(it.into()));
        (self.what.replace("$d", ["the directory", "the old directory"][record]))
            .replace("$g", name(g))
            .replace("$h", name(h))
            .replace("$p", ["p", "q"][p])
            .replace("$l", &format!("p at {} and q at {}", holders[0], holders[1]))
    }
}

pub fn bit(it: usize) -> u8 {
    1 << it
}

pub fn generation_of(serial: u8) -> u8 {
    serial / PER_GENERATION
}

impl Group {
    pub fn answers(&self) -> bool {
        matches!(self.link, Link::Up | Link::Broken)
    }

    pub fn runs(&self) -> bool {
        self.has_files && self.link == Link::Up
    }

    pub fn is_sure(&self) -> bool {
        self.runs() && !self.is_unsure
    }

    pub fn served(&self) -> u8 {
        let is_on = self.has_files && matches!(self.link, Link::Up | Link::CutOff);
        if is_on && !self.is_unsure && !self.is_halted { self.held } else { 0 }
    }

    pub fn is_open_to(&self, serial: u8) -> bool {
        serial > self.closed && serial >= self.mv.serial
    }

    pub fn is_source_of(&self, serial: u8) -> bool {
        self.mv.serial == serial && matches!(self.role, Role::Sending | Role::Copied | Role::Given)
    }

    pub fn is_moving(&self) -> bool {
        !matches!(self.role, Role::None | Role::Given)
    }

    pub fn close(&mut self, serial: u8) {
        (self.closed, self.role, self.mv) = (self.closed.max(serial), Role::None, Move::default());
    }

    pub fn delete(&mut self) {
        *self = Group { promise: self.promise, ..Group::default() };
    }
}

impl Record {
    pub fn pieces_of(&self, g: usize) -> u8 {
        (0..PIECES).filter(|p| self.holder[*p] == g as u8).map(bit).sum()
    }

    pub fn moves(&self, g: usize) -> bool {
        self.plan.serial != 0 && [self.plan.from, self.plan.to].contains(&(g as u8))
    }

    pub fn has(&self, g: usize) -> bool {
        self.groups[g].life == Life::Live
    }
}

impl State {
    pub fn serials(&mut self, mut each: impl FnMut(&mut u8)) {
        for it in &mut self.groups {
            [&mut it.mv.serial, &mut it.closed, &mut it.gained].into_iter().for_each(&mut each);
        }
        for it in self.records.iter_mut().chain([&mut self.stale]) {
            it.groups.iter_mut().for_each(|it| each(&mut it.assigned));
            each(&mut it.plan.serial);
        }
    }

    /// Above every other of that generation. `tidy` then gives it its rank.
    pub fn next_serial(&self, d: usize) -> u8 {
        self.records[d].generation * PER_GENERATION + PER_GENERATION - 1
    }

    /// A replaced directory may publish until every site has promised a later one.
    pub fn can_publish(&self, d: usize) -> bool {
        d == 0 || self.groups.iter().any(|it| it.promise <= self.records[1].generation)
    }

    pub fn lose_data(&mut self, g: usize) {
        self.complete.iter_mut().for_each(|it| *it &= !bit(g));
        self.records.iter_mut().for_each(|it| it.groups[g].assigned = 0);
    }

    pub fn sell(&mut self) {
        for record in self.records.iter().filter(|it| !it.is_in_doubt) {
            self.vowed |= (0..GROUPS).filter(|g| record.groups[*g].halts).map(bit).sum::<u8>();
        }
        for p in 0..PIECES {
            let mut sellers = (0..GROUPS).filter(|g| self.groups[*g].served() & bit(p) != 0);
            let (Some(g), other) = (sellers.next(), sellers.next()) else { continue };
            if other.is_some() {
                self.flaw = Some(Flaw::TwoServe);
            } else if self.complete[p] & bit(g) == 0 && self.precious & bit(p) != 0 {
                self.flaw = Some(Flaw::SoldTwice);
            }
            self.complete[p] = bit(g);
            self.precious |=
                if self.groups[g].halts && self.vowed & bit(g) != 0 { bit(p) } else { 0 };
        }
    }

    /// Forgets what can no longer matter, so that more states are equal.
    pub fn tidy(&mut self) {
        if !self.can_publish(1) {
            // Only its last instructions are left, which may arrive at any time.
            let old = &mut self.records[1];
            let is_silent = old.groups.iter().all(|it| it.assigned == 0);
            if is_silent {
                let generation = if old.plan.serial == 0 { 0 } else { old.generation };
                *old = Record { generation, plan: old.plan, ..Record::default() };
            }
        }
        if self.adoptions == 0 {
            self.stale = Record::default();
        }
        let mut used = [0u32; 8];
        let place = |it: u8| (usize::from(generation_of(it)), it % PER_GENERATION);
        self.serials(|it| used[place(*it).0] |= 1 << place(*it).1);
        self.serials(|it| {
            let (generation, rank) = place(*it);
            *it = *it - rank + (used[generation] & ((1 << rank) - 1)).count_ones() as u8;
        });
    }
}

pub struct Steps<'a> {
    pub state: &'a State,
    pub all: &'a mut Vec<Step>,
}

impl Steps<'_> {
    pub fn add(
        &mut self,
        what: &'static str,
        about: [usize; 4],
        helps: bool,
        change: impl FnOnce(&mut State),
    ) {
        let mut next = *self.state;
        change(&mut next);
        next.sell();
        next.tidy();
        if next != *self.state {
            self.all.push(Step { what, about, helps: helps && about[0] == 0, next });
        }
    }
}
