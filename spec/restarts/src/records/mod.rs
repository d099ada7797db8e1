//! A model of the fleet's records of orders, and of the consent that rests on them.
//!
//! The group is reduced to who has a place in which epoch. `a` and `b` have one in the first, and one server that
//! resumes is enough to run an epoch again, since it vouches for the rest.

mod rules;

use clap::{Parser, ValueEnum};
use stateright::{Checker, Model, Property};

use self::rules::{Fleet, Step};

/// What may happen in a search.
#[derive(Debug, Clone, Parser)]
pub struct Search {
    /// What the search must find. By default it must find nothing.
    #[arg(long)]
    pub finds: Option<Flaw>,
    /// How many orders are given, up to three.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=3))]
    orders: u8,
    /// How many records are lost, so that their servers can tell.
    #[arg(long, default_value_t = 0)]
    losses: u8,
    /// How many disks are rolled back block for block.
    #[arg(long, default_value_t = 0)]
    rollbacks: u8,
    /// How often a server sees the group running, or pools the others' records.
    #[arg(long, default_value_t = 0)]
    looks: u8,
    /// A rule to break.
    #[arg(long)]
    pub mistake: Option<Mistake>,
}

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Flaw {
    /// An epoch runs again although a later one has run.
    GoneResume,
    /// The latest epoch gets no consent although the answers could show that it is the latest.
    NeedlessWait,
}

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Mistake {
    /// A record that is missing has forgotten nothing (W104).
    MissingIsWhole,
    /// Any four records close a gap.
    GapsCloseGaps,
    /// A gap is closed for every epoch once one has been seen running.
    SightClosesGap,
    /// An epoch that is only in a file counts as running.
    FileIsRunning,
    /// An order holds only against those that it passed over.
    OnlySilentAreFenced,
    /// A server always has its own consent.
    OwnRecordIsIgnored,
    /// A server with a gap counts itself towards a quorum.
    OwnGapIsIgnored,
    /// An order holds nobody up once its founder says that it failed.
    FailureRevokes,
    /// Seeing the group run changes no record (P105, P107).
    SightIsIgnored,
    /// What one server knows to be later than an order does not hold for another's record (P37).
    NothingIsShared,
}

impl Search {
    /// The flaw that it finds, the number of states, and a shortest way to that flaw.
    pub fn find_flaw(&self) -> (Option<Flaw>, usize, Vec<String>) {
        let checker = self.clone().checker().spawn_bfs().join();
        let path = checker.discovery(PROPERTY);
        let flaw = path.as_ref().and_then(|it| it.last_state().flaw(self));
        let steps = path.into_iter().flat_map(|it| it.into_actions());
        (flaw, checker.unique_state_count(), steps.map(|it| it.to_string()).collect())
    }

    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }
}

const PROPERTY: &str = "no flaw";

impl Model for Search {
    type State = Fleet;
    type Action = Step;

    fn init_states(&self) -> Vec<Fleet> {
        vec![Fleet::new()]
    }

    fn actions(&self, fleet: &Fleet, steps: &mut Vec<Step>) {
        fleet.offer_steps(self, steps);
    }

    fn next_state(&self, fleet: &Fleet, step: Step) -> Option<Fleet> {
        let mut next = fleet.clone();
        next.take(self, step);
        next.is_within_the_promises().then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY, |search, fleet: &Fleet| fleet.flaw(search).is_none())]
    }
}
