//! One member of one group of the seat cache, as a state machine with no I/O and no clock.
//!
//! A group has one owner at a time. Routers give it [`Batch`]es of requests. It runs them on the engine at once, and
//! gathers their edits into *rounds*. A round with edits is one decision, which is broadcast. A round with none is one
//! barrier. Either way its replies are held until it is settled. The other members apply decisions, and
//! answer their own routers' requests that make no edit.
//!
//! ```text
//! replica.rs     the interface: handle_* and submit in, poll, poll_output out
//! owner.rs       the owner's rounds, and expiry
//! batching.rs    how far apart those rounds begin
//! followed.rs    how a connection keeps its order with several batches under way
//! execution.rs   one batch: what may be run, and the replies
//! marks.rs       how another member learns that its state is recent enough to answer from
//! reach.rs       whether a request's keys are this group's
//! handover/      moving a piece to another group, by the instructions in moves.rs
//! reserve.rs     whether every member lets the owner pass the limit on memory
//! state.rs       what is the same on every member, and applying a decision to it
//! reply_cache.rs the replies to each session's latest write, so that a batch happens once
//! format.rs      decisions and snapshots, as they are sent and stored
//! clocks.rs      asking other members the time, for group_time.rs
//! deadlines.rs   postponing deadlines when that time steps
//! ```

mod batch;
mod batching;
mod clocks;
mod deadlines;
mod era;
mod execution;
mod followed;
mod format;
mod group_time;
mod handover;
mod host;
mod interface;
mod lending;
mod long_requests;
mod marks;
mod moves;
mod owner;
mod reach;
pub mod refusal;
mod replica;
mod reply_cache;
pub mod request;
mod reserve;
mod route;
mod settings;
mod share;
mod skipped;
mod state;
#[cfg(test)]
mod tests;
mod touched;

pub use batch::{Answer, Batch, BatchId, Caller, LocalReplies, Process, Replies, Run, RunReplies};
pub use era::{EraAge, KnownEra, Operator, halt_number};
pub use group_time::{Moment, REPORTED_SKEW_SECONDS};
pub use interface::{Changes, Config, Output, Position, Summary, Surroundings, Trouble};
pub use long_requests::SharedLongRequests;
pub use marks::LocalAnswer;
pub use moves::{
    Assignment, Claim, Instruction, Move, MoveRecord, Progress, Report, ReportedPiece, Role, Serial,
};
pub use replica::Replica;
pub use request::Watch;
pub use route::{Placement, Route};
pub use settings::{GroupSettings, OnLoss, WhenFull};
pub use share::Share;
pub use touched::Touched;
pub use viewsync_engine::{Piece, SLOTS, slot};
pub use viewsync_owners::{Stage, Term, likely_owner};
