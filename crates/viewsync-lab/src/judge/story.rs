//! One group's story, put together from what each of its members saw.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use viewsync::{Member, ViewId};

use crate::clock::{Micros, NEVER, Window};
use crate::plan::layout::server_of;
use crate::plan::scenario::Kind;
use crate::record::life::{Ending, Installed, Life, Stay, Tally};
use crate::record::timeline::{Fault, Timeline};

/// The times of a run.
#[derive(Clone, Copy)]
pub struct Times {
    pub window: Window,
    pub finished: Micros,
    /// How far two machines' clocks may differ.
    pub skew: Micros,
}

/// A member that left a record.
#[derive(Clone, Copy)]
pub struct Actor<'a> {
    pub life: &'a Life,
    pub stay: &'a Stay,
}

impl Actor<'_> {
    /// Whether its process was running at this time, and it had not been told that it is out.
    pub fn is_in(&self, time: Micros) -> bool {
        time < self.life.died.min(self.stay.excluded_at)
    }

    pub fn view_at(&self, time: Micros) -> Option<&Installed> {
        self.stay.views.iter().rfind(|view| view.at <= time)
    }
}

/// One member's time in one view.
pub struct Visit<'a> {
    pub actor: Actor<'a>,
    pub view: &'a Installed,
    /// It went on to another view, or the run ended with it here in the primary partition.
    pub survived: bool,
}

impl<'a> Visit<'a> {
    /// What it delivered here from each sender, if that is known.
    pub fn tallies(&self) -> impl Iterator<Item = (&'a Member, &'a Tally)> + use<'a> {
        self.view.members.iter().zip(self.view.delivered.iter().flatten())
    }
}

/// One view, and all who installed it.
pub struct Chapter<'a> {
    /// As the first of them saw it.
    pub view: &'a Installed,
    pub visits: Vec<Visit<'a>>,
}

impl<'a> Chapter<'a> {
    pub fn survivors(&self) -> impl Iterator<Item = &Visit<'a>> {
        self.visits.iter().filter(|visit| visit.survived)
    }

    pub fn is_majority(&self, count: usize) -> bool {
        2 * count > self.view.members.len()
    }

    /// Its members that a later view does not list.
    pub fn dropped_by(&self, later: &Chapter<'_>) -> Vec<&'a Member> {
        self.view.members.iter().filter(|member| !later.view.members.contains(member)).collect()
    }
}

impl fmt::Display for Chapter<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "view {}", self.view.id)
    }
}

pub struct Story<'a> {
    pub group: usize,
    pub times: Times,
    pub actors: Vec<Actor<'a>>,
    /// By epoch, the oldest first, and then by number.
    pub chapters: Vec<Chapter<'a>>,
    /// The faults that hit the group's roster.
    pub timeline: Timeline,
    /// Whether a member's place survives a kill.
    pub is_durable: bool,
    /// For each member that any view lists, a time at which its process was running.
    alive_at: HashMap<&'a Member, Micros>,
}

impl<'a> Story<'a> {
    pub fn new(group: usize, lives: &[&'a Life], timeline: Timeline, times: Times) -> Story<'a> {
        let stays =
            lives.iter().flat_map(|&life| life.stays.iter().map(move |stay| Actor { life, stay }));
        let actors: Vec<Actor<'a>> = stays.filter(|actor| actor.stay.group == group).collect();
        let mut visits: BTreeMap<ViewId, Vec<Visit<'a>>> = BTreeMap::new();
        for &actor in &actors {
            for (index, view) in actor.stay.views.iter().enumerate() {
                let survived = index + 1 < actor.stay.views.len();
                visits.entry(view.id).or_default().push(Visit { actor, view, survived });
            }
        }
        let chapter = |mut visits: Vec<Visit<'a>>| {
            visits.sort_by_key(|visit| visit.view.at);
            Chapter { view: visits[0].view, visits }
        };
        let mut chapters: Vec<Chapter<'a>> = visits.into_values().map(chapter).collect();
        let mut began = HashMap::new();
        for Chapter { view, .. } in &chapters {
            began.entry(view.id.epoch).or_insert(view.at);
        }
        chapters.sort_by_key(|chapter| (began[&chapter.view.id.epoch], chapter.view.id));
        for visit in chapters.last_mut().into_iter().flat_map(|last| &mut last.visits) {
            let Actor { life, stay } = visit.actor;
            visit.survived |= life.ending == Ending::Finished && stay.is_primary();
        }

        let mut alive_at = HashMap::new();
        for (view, member) in
            chapters.iter().flat_map(|c| c.view.members.iter().map(|m| (c.view, m)))
        {
            // One that left no record can have died just before it was first listed.
            let of_its_server = lives.iter().filter(|life| life.server == server_of(member));
            let born = || of_its_server.map(|life| life.born).filter(|&born| born <= view.at).max();
            alive_at.entry(member).or_insert_with(|| born().unwrap_or(view.at));
        }
        alive_at.extend(actors.iter().map(|actor| (&actor.stay.me, actor.life.born)));
        Story { group, times, actors, chapters, timeline, is_durable: false, alive_at }
    }

    /// Each view with the next one on record in its epoch.
    pub fn successions(&self) -> impl Iterator<Item = (&Chapter<'a>, &Chapter<'a>)> {
        self.pairs().filter(|(old, new)| old.view.id.epoch == new.view.id.epoch)
    }

    /// Each epoch's last view with the first of the next epoch.
    pub fn new_epochs(&self) -> impl Iterator<Item = (&Chapter<'a>, &Chapter<'a>)> {
        self.pairs().filter(|(old, new)| old.view.id.epoch != new.view.id.epoch)
    }

    fn pairs(&self) -> impl Iterator<Item = (&Chapter<'a>, &Chapter<'a>)> {
        self.chapters.iter().zip(self.chapters.iter().skip(1))
    }

    pub fn newest_at(&self, time: Micros) -> Option<&Chapter<'a>> {
        self.chapters.iter().rfind(|chapter| chapter.view.at <= time)
    }

    /// When a fault ended a member's process.
    pub fn killed_at(&self, member: &Member) -> Micros {
        self.death_of(member).map_or(NEVER, |fault| fault.at)
    }

    /// Whether a member kept its disk, and either has a log or was given SIGTERM and the time to stop.
    pub fn has_saved(&self, member: &Member) -> bool {
        if self.is_durable {
            return self.death_of(member).is_some_and(|fault| !fault.swaps_disk);
        }
        self.death_of(member).is_some_and(|fault| fault.kind == Kind::Stop && !fault.swaps_disk)
            && self
                .actors
                .iter()
                .all(|it| it.stay.me != *member || it.life.ending == Ending::Stopped)
    }

    /// From when a fault had certainly silenced it. One that is told to stop talks until it has left.
    pub fn silent_from(&self, member: &Member) -> Micros {
        let Some(death) = self.death_of(member) else { return NEVER };
        let leaver = (death.kind == Kind::Stop)
            .then(|| self.actors.iter().find(|actor| actor.stay.me == *member));
        leaver.flatten().map_or(Micros::MIN, |actor| actor.life.died).max(death.at + death.slack)
    }

    fn death_of(&self, member: &Member) -> Option<&Fault> {
        self.timeline.death(server_of(member), *self.alive_at.get(member)?)
    }

    /// Whether a member is dead or paused.
    pub fn is_down(&self, member: &Member, time: Micros) -> bool {
        self.killed_at(member) <= time
            || self.timeline.suffers(server_of(member), Kind::Pause, time)
    }

    /// The servers of these members that are up, and that a server can talk with.
    pub fn side_of(&self, server: usize, members: &[Member], time: Micros) -> Vec<usize> {
        let up = members.iter().filter(|member| !self.is_down(member, time));
        self.timeline.side_of(server, &up.map(server_of).collect::<Vec<_>>(), time)
    }

    pub fn has_majority(&self, server: usize, members: &[Member], time: Micros) -> bool {
        2 * self.side_of(server, members, time).len() > members.len()
    }

    pub fn when(&self, time: Micros) -> String {
        format!("{:.3} s", self.times.window.at_s(time))
    }
}
