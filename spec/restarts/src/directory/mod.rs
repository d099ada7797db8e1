//! A model of the fleet directory's record, its copies and adoption.
//!
//! The directory's own group is one step, on the strength of the other models. Any version that was ever made can
//! arrive at any server at any time. Every act stands for one that cannot be undone, such as assigning keys.

mod rules;
mod state;

use clap::{Parser, ValueEnum};
use stateright::{Checker, Model, Property};

use self::rules::Step;
use self::state::{Fleet, MOST_SERVERS, MOST_VERSIONS};

/// What may happen in a search.
#[derive(Debug, Clone, Parser)]
pub struct Search {
    /// What the search must find. By default it must find nothing.
    #[arg(long)]
    pub finds: Option<Flaw>,
    /// How many servers there are.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=MOST_SERVERS as i64))]
    servers: u8,
    /// How many of them are voters at first. By default all are.
    #[arg(long)]
    voters: Option<u8>,
    /// How many versions are made, the first included.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=MOST_VERSIONS as i64))]
    versions: u8,
    /// How often the directory reports a possible loss.
    #[arg(long, default_value_t = 0)]
    losses: u8,
    /// How often it goes back in silence.
    #[arg(long, default_value_t = 0)]
    rollbacks: u8,
    /// How many adoptions begin beside a running directory, or beside another adoption.
    #[arg(long, default_value_t = 0)]
    rivals: u8,
    /// How many disks are emptied.
    #[arg(long, default_value_t = 0)]
    empty: u8,
    /// How many disks are put back to an earlier copy.
    #[arg(long, default_value_t = 0)]
    old: u8,
    /// How often the voters are replaced by any others.
    #[arg(long, default_value_t = 0)]
    changes: u8,
    /// How many servers are scaled in.
    #[arg(long, default_value_t = 0)]
    stops: u8,
    /// How many die for good, and take the directory with them. The operator then names them to `adopt`.
    #[arg(long, default_value_t = 0)]
    deaths: u8,
    /// An adoption trusts a bare majority, which is enough if no disk is old.
    #[arg(long)]
    bare_majority: bool,
    /// Also demand that the running servers can always publish the directory's newest version.
    #[arg(long)]
    heals: bool,
    /// A rule to break.
    #[arg(long)]
    pub mistake: Option<Mistake>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, ValueEnum)]
pub enum Flaw {
    /// A version is acted on that knows nothing of an earlier act.
    EditLost,
    /// An act's serial is not above those before it.
    SerialFalls,
    /// Copies of one generation have branched, although no directory went back.
    Branched,
    /// The directory runs, and can never publish again, although no server has a later promise to report.
    Stuck,
}

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Mistake {
    /// A server takes any version with a higher count.
    AnyHigherCount,
    /// A server with no copy takes one that it did not ask for.
    BlankTakesLateCopy,
    /// A server refuses a version that has a setting which needs a restart.
    AllOrNothing,
    /// The controller acts before a majority has the edit.
    ActAtCommit,
    /// Only the new voters are counted.
    NewVotersOnly,
    /// The former voters are dropped before the change is published.
    DropFormerEarly,
    /// A server that is scaled in stops while it is still a voter.
    StopUnparked,
    /// The directory carries on after a loss.
    CarryOnAfterLoss,
    /// Those who answer an adoption still take the old directory's edits.
    NoPromise,
    /// An adoption counts empty disks.
    BlankCounts,
    /// It chooses between branches by itself.
    LongestBranch,
    /// It drops the silent from the voters at once, although those who answered are a majority.
    SilentNeverCount,
    /// It keeps the voters, although those who answered are no majority.
    GoneStillCount,
    /// Two adoptions may have the same generation.
    NoTiebreak,
    /// After an adoption short of its quorum, the controller acts before the groups have reported.
    TrustShortAdoption,
    /// A later adoption with its quorum forgets that they have yet to.
    DoubtIsForgotten,
    /// A serial has no generation.
    SerialIsCount,
    /// The doubt ends although a group has obeyed a later generation.
    TrustLowGeneration,
}

impl Search {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// What it finds, the number of states, and a shortest way there. Servers are renumbered after each step.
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
        fleet.offer_steps(self, steps);
    }

    fn next_state(&self, fleet: &Fleet, step: Step) -> Option<Fleet> {
        let mut next = fleet.clone();
        next.take(self, step);
        next.servers.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY, |search, fleet: &Fleet| fleet.flaw(search).is_none())]
    }
}
