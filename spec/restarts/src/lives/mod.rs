//! A model of one group name in a managed fleet: its start, moves, `force`, removal and reuse, and of retiring and replacing servers.
//!
//! The record is one published history, on the strength of the directory's model. Each server acts on its own copy, which
//! may lag by any amount. A view change, a move and a restart are each one step, and a fence always holds.
//! The controller may suspect any server at any time, so no brake is needed for what holds here.

mod rules;

use clap::{Parser, ValueEnum};
use stateright::{Checker, Model, Property};

use self::rules::{Fleet, MOST_SERVERS, Step};

/// What may happen in a search.
#[derive(Debug, Clone, Parser)]
pub struct Search {
    /// What the search must find. By default it must find nothing.
    #[arg(long)]
    pub finds: Option<Flaw>,
    /// How many servers there are.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=MOST_SERVERS as i64))]
    servers: u8,
    /// How many are on a roster.
    #[arg(long, default_value_t = 1)]
    replicas: u8,
    /// How many versions are made.
    #[arg(long, default_value_t = 6)]
    versions: u8,
    /// The group is running at first, and is never removed.
    #[arg(long)]
    running: bool,
    /// How often a server crashes. It may come back with an empty disk.
    #[arg(long, default_value_t = 0)]
    crashes: u8,
    /// How many servers die for good.
    #[arg(long, default_value_t = 0)]
    deaths: u8,
    /// How often the operator forces the group.
    #[arg(long, default_value_t = 0)]
    forces: u8,
    /// How many servers the operator retires.
    #[arg(long, default_value_t = 0)]
    retirements: u8,
    /// How often a server's copy goes back. Two primaries are then allowed, since that is a whole roster of old disks.
    #[arg(long, default_value_t = 0)]
    old: u8,
    /// A rule to break.
    #[arg(long)]
    pub mistake: Option<Mistake>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, ValueEnum)]
pub enum Flaw {
    /// One creation leads to two first starts.
    StartedTwice,
    /// The name has two primaries.
    TwoPrimaries,
    /// Files are deleted of a group that has not been removed.
    DataDestroyed,
    /// The group runs with a dead server on its wanted roster, there is a spare, and nothing but an operator can help.
    Stuck,
}

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Mistake {
    /// D4: any process of a listed server may start the group.
    AnyProcess,
    /// D5: a tombstone destroys any group of its name.
    RemoveByName,
    /// D5: the name is free at once.
    ReuseAtOnce,
    /// D5: a site counts as clean before it has the tombstone.
    CleanWithoutTombstone,
    /// D5: a silent server is retired although a tombstone waits for it.
    SilenceEndsTombstone,
    /// D6: a server becomes a site only when the controller hears of its arrival.
    SitesOnArrival,
    /// D6: a server is retired as soon as it is off the wanted roster.
    RetireEarly,
    /// D6: a server has left once the agreed roster is the wanted one, although members may still ask for another.
    LeaveWithoutFollowers,
    /// D7: the controller forces a group that it cannot hear.
    ForceBySilence,
    /// D7: it never calls a move off.
    NoWithdrawal,
}

impl Search {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// What it finds, the number of states, and a shortest way there.
    pub fn find_flaw(&self) -> (Option<Flaw>, usize, Vec<String>) {
        let checker = self.clone().checker().spawn_bfs().join();
        let path = checker.discovery(PROPERTY);
        let flaw = path.as_ref().and_then(|it| it.last_state().flaw(self));
        let steps = path.into_iter().flat_map(|it| it.into_actions());
        (flaw, checker.unique_state_count(), steps.map(|it| format!("{it:?}")).collect())
    }
}

const PROPERTY: &str = "no flaw";

impl Model for Search {
    type State = Fleet;
    type Action = Step;

    fn init_states(&self) -> Vec<Fleet> {
        vec![Fleet::new(self)]
    }

    fn actions(&self, fleet: &Fleet, steps: &mut Vec<Step>) {
        steps.extend(Step::all(self).filter(|it| fleet.allows(self, *it)));
    }

    fn next_state(&self, fleet: &Fleet, step: Step) -> Option<Fleet> {
        let mut next = fleet.clone();
        next.take(self, step);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY, |search, fleet: &Fleet| fleet.flaw(search).is_none())]
    }
}
