//! The faults as they really fired, and what they mean for each server at each moment.

use serde::{Deserialize, Serialize};

use super::life::{Life, Stay};
use crate::clock::{Micros, NEVER, SECOND};
use crate::plan::scenario::{Direction, Kind};

/// The time in which a group promises to recover. It is also how long after a fault is undone
/// an eviction is still put down to it.
pub const DEADLINE: Micros = 5 * SECOND;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fault {
    pub id: usize,
    pub kind: Kind,
    pub servers: Vec<usize>,
    /// The far side of a cut, if that is not everybody else.
    pub far: Option<Vec<usize>>,
    pub direction: Direction,
    pub at: Micros,
    /// When it was undone.
    pub until: Micros,
    /// How much later than `at` it may have taken effect.
    pub slack: Micros,
    /// How much later than `until` it may have ended. A machine knows when it undid its own
    /// faults, so its records and its part leave this out.
    #[serde(skip)]
    pub undo_slack: Micros,
    /// The group, and the number of the view, in whose flush its victims stopped themselves.
    pub trapped_in: Option<(usize, u64)>,
    /// Whether its servers come back with an empty or an old disk.
    #[serde(default)]
    pub swaps_disk: bool,
}

impl Fault {
    pub fn new(id: usize, kind: Kind, servers: Vec<usize>, at: Micros) -> Fault {
        let direction = Direction::Both;
        Fault {
            id,
            kind,
            servers,
            far: None,
            direction,
            at,
            until: NEVER,
            slack: 0,
            undo_slack: 0,
            trapped_in: None,
            swaps_disk: false,
        }
    }

    pub fn hits(&self, server: usize) -> bool {
        self.servers.contains(&server)
    }

    /// The last moment at which it can have ended.
    pub fn undone_by(&self) -> Micros {
        self.until + self.undo_slack
    }

    pub fn in_force(&self, time: Micros) -> bool {
        (self.at..self.undone_by()).contains(&time)
    }

    pub fn is_far(&self, server: usize) -> bool {
        self.far.as_ref().map_or_else(|| !self.hits(server), |far| far.contains(&server))
    }

    fn drops(&self, from: usize, to: usize) -> bool {
        self.kind == Kind::Cut
            && (self.direction != Direction::In && self.hits(from) && self.is_far(to)
                || self.direction != Direction::Out && self.hits(to) && self.is_far(from))
    }
}

/// A time during which a fault held a server in one group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Hold {
    pub from: Micros,
    pub undone: Micros,
    /// When the server could send again.
    pub until: Micros,
}

/// Faults in the order in which they fired.
#[derive(Debug, Clone, Default)]
pub struct Timeline(pub Vec<Fault>);

impl Timeline {
    /// Only the faults that hit one of these servers.
    pub fn among(&self, servers: &[usize]) -> Timeline {
        let hits_any = |fault: &&Fault| servers.iter().any(|&server| fault.hits(server));
        Timeline(self.0.iter().filter(hits_any).cloned().collect())
    }

    /// Each fault, cut down to the time in which it was certainly in force.
    pub fn certain(&self) -> Timeline {
        let narrow = |fault: &Fault| Fault {
            at: fault.at + fault.slack,
            slack: 0,
            undo_slack: 0,
            ..fault.clone()
        };
        Timeline(self.0.iter().map(narrow).collect())
    }

    pub fn on(&self, server: usize) -> impl Iterator<Item = &Fault> {
        self.0.iter().filter(move |fault| fault.hits(server))
    }

    /// The fault that ended a process which was running at `alive`.
    pub fn death(&self, server: usize, alive: Micros) -> Option<&Fault> {
        self.on(server).find(|fault| fault.kind.is_deadly() && fault.at + fault.slack >= alive)
    }

    pub fn suffers(&self, server: usize, kind: Kind, time: Micros) -> bool {
        self.on(server).any(|fault| fault.kind == kind && fault.in_force(time))
    }

    /// Whether packets pass both ways between two servers.
    pub fn linked(&self, a: usize, b: usize, time: Micros) -> bool {
        !self.0.iter().any(|cut| cut.in_force(time) && (cut.drops(a, b) || cut.drops(b, a)))
    }

    /// Those of `among` that a server can both reach and hear, if only through others of them.
    pub fn side_of(&self, server: usize, among: &[usize], time: Micros) -> Vec<usize> {
        let cuts = self.0.iter().filter(|fault| fault.kind == Kind::Cut && fault.in_force(time));
        let cuts: Vec<&Fault> = cuts.collect();
        let carries = |from, to| !cuts.iter().any(|cut| cut.drops(from, to));
        let spread = |step: &dyn Fn(usize, usize) -> bool| {
            let (mut found, mut rest, mut next) = (vec![server], among.to_vec(), 0);
            while let Some(&here) = found.get(next) {
                found.extend(rest.extract_if(.., |there| step(here, *there)));
                next += 1;
            }
            found
        };
        let (reached, heard) = (spread(&carries), spread(&|here, there| carries(there, here)));
        among.iter().copied().filter(|s| reached.contains(s) && heard.contains(s)).collect()
    }

    /// When faults held a server in a group, given all of that server's lives, oldest first.
    pub fn holds(&self, server: usize, group: usize, lives: &[&Life]) -> Vec<Hold> {
        let hold = |fault: &Fault| {
            let undone = fault.undone_by();
            // From there on, the server is another fault's to answer for.
            let others = self.on(server).filter(|other| other.undone_by() > undone);
            let next_fault = others.map(|other| other.at.max(undone)).min().unwrap_or(NEVER);
            let back =
                (lives.iter().filter(|life| !fault.kind.is_deadly() || life.born > fault.at))
                    .flat_map(|life| life.stays.iter().map(move |stay| (life, stay)))
                    .filter(|(_, stay)| stay.group == group)
                    .find_map(|(life, stay)| ready_at(life, stay, undone, next_fault));
            Hold {
                from: fault.at,
                undone: fault.until,
                until: back.unwrap_or(NEVER).min(next_fault),
            }
        };
        self.on(server).map(hold).collect()
    }
}

/// When a member could send after a fault was undone, if it ever could.
fn ready_at(life: &Life, stay: &Stay, undone: Micros, next_fault: Micros) -> Option<Micros> {
    // One that wakes up takes itself for a member until it is told otherwise.
    let told_by = (undone + DEADLINE).min(next_fault);
    if stay.joined_at() < undone && stay.excluded_at < told_by {
        return None;
    }
    let since = stay.joined_at().max(undone);
    let spell =
        stay.spells.iter().find(|spell| spell.until > since && spell.from < since + SECOND / 2);
    let ready = spell.filter(|spell| spell.from < next_fault).map_or(since, |spell| spell.until);
    (ready < stay.excluded_at.min(life.died)).then_some(ready)
}
