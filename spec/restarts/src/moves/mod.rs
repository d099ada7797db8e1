//! A model of one piece that passes between two cache groups, and perhaps back.
//!
//! A group is one log, on the strength of the other models. Its owner runs ahead of what is settled, and a new owner
//! keeps or drops that. Messages stay for ever, so they may be lost, late or repeated. The directory never goes back.

mod rules;
mod state;

use clap::{Parser, ValueEnum};
use stateright::{Checker, Model, Property};

use self::rules::Step;
use self::state::Fleet;

/// What may happen in a search.
#[derive(Debug, Clone, Parser)]
pub struct Search {
    /// What the search must find. By default it must find nothing.
    #[arg(long)]
    pub finds: Option<Flaw>,
    /// How many moves begin.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=3))]
    moves: u8,
    /// How many writes are made.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(..=6))]
    writes: u8,
    /// How often a group's owner changes.
    #[arg(long, default_value_t = 0)]
    owners: u8,
    /// How often a group reports a possible loss.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=3))]
    losses: u8,
    /// Those lose nothing that was settled, and the operator resumes without a refill.
    #[arg(long)]
    false_alarm: bool,
    /// A loss may also leave any earlier state.
    #[arg(long)]
    old: bool,
    /// A rule to break.
    #[arg(long)]
    pub mistake: Option<Mistake>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, ValueEnum)]
pub enum Flaw {
    /// Both groups serve the piece.
    TwoSellers,
    /// A group serves it without a confirmed write, or with one that was taken back.
    WrongKeys,
    /// With no loss, the piece has been given, and the target can never open it.
    Stranded,
}

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Mistake {
    /// The source copies before its attempt's number is settled.
    UnsettledAttempt,
    /// The target takes a part of any attempt.
    AnyAttempt,
    /// It keeps the hidden keys of an earlier attempt or move.
    KeepsLeftovers,
    /// It drops a copy that it has acknowledged, as in a flush.
    TargetDropsCopy,
    /// It acknowledges a part before that is settled.
    UnsettledReceipt,
    /// The source gives while it has edits to send.
    GivesWithBacklog,
    /// It tells the target before `Give` is settled.
    TellsUnsettled,
    /// It is told to keep the piece, and takes back a `Give`.
    TakesBack,
    /// A group takes part in a move that it has closed.
    NoSerials,
    /// The source erases its keys as it gives them.
    ErasesAtGive,
    /// The directory cancels without the source's decision.
    CancelsUnasked,
    /// After a loss a group trusts its own pieces.
    TrustsOwnState,
    /// After a loss it repeats a `Give` that it finds.
    TrustsSurvivingGive,
    /// It takes the answer to an earlier loss.
    AnyAnswer,
    /// The directory answers before the move is closed.
    AnswersDuringMove,
    /// A halted group copies and gives.
    HaltedGives,
}

impl Search {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// What it finds, the number of states, and a shortest way there.
    pub fn find_flaw(&self) -> (Option<Flaw>, usize, Vec<String>) {
        let checker = self.clone().checker().spawn_bfs().join();
        let path = checker.discovery(PROPERTY);
        let flaw = path.as_ref().and_then(|it| it.last_state().flaw());
        let steps = path.into_iter().flat_map(|it| it.into_actions());
        (flaw, checker.unique_state_count(), steps.map(|it| format!("{it:?}")).collect())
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
        fleet.offer_steps(steps);
    }

    fn next_state(&self, fleet: &Fleet, step: Step) -> Option<Fleet> {
        let mut next = fleet.clone();
        next.take(self, step)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY, |_, fleet: &Fleet| fleet.flaw().is_none())]
    }
}
