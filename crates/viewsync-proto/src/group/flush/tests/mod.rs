//! Each part of the view change on its own. The simulator's stories play them together.

mod acceptor;
mod closed;
mod coordinator;
mod proposal;
mod repair;

use crate::group::stream::Streams;
use crate::ranks::Rank;
use crate::wire::{Ballot, Promise};

fn ballot(round: u64, coordinator: Rank) -> Ballot {
    Ballot { round, coordinator, incarnation: 0 }
}

/// The promise of a member that holds this much, and has nothing else to say.
fn promise(held: &[u64]) -> Promise {
    Promise {
        resumed_as: None,
        held: held.to_vec(),
        discarded: vec![Streams::VIEW_CHUNK; held.len()],
        accepted: None,
        learners: Vec::new(),
        leaving: false,
        has_taken_view: true,
        delivered_before: None,
        synced: None,
        has_short_queue: None,
        desired: None,
        window_bytes: 1 << 20,
    }
}
