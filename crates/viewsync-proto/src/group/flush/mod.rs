//! The view change: single-decree Paxos among the members of a view, on its successor and its cut.
//!
//! There is no special case for a crash in a flush. It is just a higher ballot.

mod acceptor;
mod branches;
mod closed;
mod coordinator;
mod long_fetches;
mod proposal;
mod repair;
#[cfg(test)]
mod tests;

pub(crate) use acceptor::Acceptor;
pub(crate) use branches::pass_on;
pub(crate) use closed::ClosedView;
pub(crate) use coordinator::{Coordinator, Step};
pub(crate) use long_fetches::LongFetches;
pub(crate) use repair::{Repair, offer, serve_fetch, take_fetched, take_offer};
