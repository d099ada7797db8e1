//! Hands the model to Stateright's breadth-first search.

use stateright::{Checker, Model, Property};

use crate::options::Options;
use crate::safety::Violation;
use crate::state::State;
use crate::steps::Step;

const PROPERTY: &str = "no violation";

pub struct Outcome {
    pub states: usize,
    pub violation: Option<Violation>,
    /// A shortest way to that violation.
    pub trace: Vec<String>,
}

pub fn search(options: &Options) -> Outcome {
    let checker = options.clone().checker().spawn_bfs().join();
    let (mut state, mut trace) = (State::new(options), Vec::new());
    for step in checker.discovery(PROPERTY).into_iter().flat_map(|path| path.into_actions()) {
        state.take(options, step);
        trace.push(state.tell(step));
    }
    let violation = violation(options, &state);
    assert_eq!(violation.is_some(), checker.discovery(PROPERTY).is_some(), "a trace replays");
    Outcome { states: checker.unique_state_count(), violation, trace }
}

fn violation(options: &Options, state: &State) -> Option<Violation> {
    let healing = || options.heals.then(|| state.clone().heal(options))?.err();
    state.safety_violation(options).or_else(healing)
}

impl Model for Options {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        state.offer_steps(self, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        next.take(self, step);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY, |options, state| violation(options, state).is_none())]
    }
}
