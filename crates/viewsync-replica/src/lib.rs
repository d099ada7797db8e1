//! One member of one group of the seat cache, as a state machine with no I/O and no clock.
#![allow(dead_code)]

mod batch;
mod era;
mod interface;
pub mod refusal;
mod replica;
pub mod request;
mod route;
mod settings;
mod share;

pub use batch::{Answer, Batch, Caller, Operator, Replies, Run, RunReplies};
pub use era::{EraAge, KnownEra};
pub use interface::{Changes, Config, Output, Position, Summary, Surroundings};
pub use replica::Replica;
pub use request::Watch;
pub use route::{Placement, Route};
pub use settings::{GroupSettings, OnLoss};
pub use share::Share;
pub use viewsync_owners::{Stage, Term, likely_owner};
