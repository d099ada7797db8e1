//! All that can happen next. Each module offers its own steps, takes them, and words them for a trace.

pub mod asking;
pub mod faults;
pub mod flush;
pub mod forming;
mod proofs;
pub mod retiring;
pub mod sending;
mod telling;

use crate::options::Options;
use crate::set::{ServerId, Set};
use crate::state::{State, ViewId};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Sending(sending::Step),
    Fault(ServerId, faults::Fault),
    Asking(ServerId, asking::Outcome),
    Flush(flush::Step),
    Retiring(ServerId, retiring::Step),
    Forming(forming::Plan),
    Telling(ViewId),
    RollBack(Set),
}

impl State {
    pub fn offer_steps(&self, options: &Options, steps: &mut Vec<Step>) {
        self.offer_sending(options, |it| steps.push(Step::Sending(it)));
        for server in options.fleet().iter() {
            self.offer_faults(options, server, |it| steps.push(Step::Fault(server, it)));
            self.offer_asking(options, server, |it| steps.push(Step::Asking(server, it)));
            self.offer_retiring(options, server, |it| steps.push(Step::Retiring(server, it)));
        }
        self.offer_flush(options, |it| steps.push(Step::Flush(it)));
        self.offer_forming(options, |it| steps.push(Step::Forming(it)));
        self.offer_telling(options, |it| steps.push(Step::Telling(it)));
        self.offer_rollbacks(options, |it| steps.push(Step::RollBack(it)));
    }

    pub fn take(&mut self, options: &Options, step: Step) {
        match step {
            Step::Sending(step) => self.take_sending(options, step),
            Step::Fault(server, fault) => self.suffer(options, server, fault),
            Step::Asking(server, outcome) => self.finish_asking(options, server, outcome),
            Step::Flush(step) => self.take_flush(options, step),
            Step::Retiring(server, step) => self.take_retiring(options, server, step),
            Step::Forming(plan) => self.found(options, plan),
            Step::Telling(view) => self.told = Some(view),
            Step::RollBack(emptied) => self.roll_back(options, emptied),
        }
    }

    /// Words the step that led to this state.
    pub fn tell(&self, step: Step) -> String {
        match step {
            Step::Sending(step) => step.tell(),
            Step::Fault(server, fault) => fault.tell(server),
            Step::Asking(server, outcome) => outcome.tell(server),
            Step::Flush(step) => step.tell(self),
            Step::Retiring(server, step) => step.tell(self, server),
            Step::Forming(plan) => plan.tell(self),
            Step::RollBack(emptied) => {
                format!("the power fails, every image is put back, and [{emptied}] are emptied")
            }
            Step::Telling(view) => format!("the outsider is told of {}", self[view]),
        }
    }
}
