//! Lets a connection's next requests leave before its last have been answered, in a batch that *follows* all those
//! under way. The owner keeps their order, by the rules of [`Batch`](viewsync_replica::Batch).
//!
//! That spares a request the wait for the batch before, and costs more batches. After any trouble they end one by one.
//! So it is only for a light load that is being answered smoothly.

use std::time::Duration;

use viewsync_proto::Format;
use viewsync_replica::BatchId;

use super::{Lane, Trip};
use crate::ClientId;
use crate::client::Clients;
use crate::limits::{LIGHT_BYTES, LIGHT_CLIENTS, SMOOTH_BATCHES};
use crate::net::Net;

/// A batch that takes longer has not been answered smoothly.
pub const SMOOTH_TRIP: Duration = Duration::from_millis(50);

impl Lane {
    /// Whether the next batch may follow those that are under way, and be followed.
    pub(super) fn is_light(&self, net: &Net) -> bool {
        let Some(placement) = net.groups[self.id].placement() else { return false };
        let is_smooth = |it: &Trip| {
            it.ticket.is_some() && it.batch.attempt == 0 && it.batch.term == placement.term()
        };
        self.smooth_batches >= SMOOTH_BATCHES
            && !net.clock.is_short_of_cpu
            && placement.view().configuration.format >= Format::V8
            && !self.sessions.iter().any(|it| it.needs_fence)
            && self.trips().all(is_smooth)
            && self.trips().map(|it| it.clients.len()).sum::<usize>() <= LIGHT_CLIENTS
            && self.trips().map(|it| it.bytes).sum::<usize>() <= LIGHT_BYTES
    }

    /// The clients that have a run under way, with how many requests each has for another.
    pub(super) fn followers(&self, net: &Net, clients: &Clients) -> Vec<(ClientId, usize)> {
        if self.trips().any(|it| it.batch.follows.is_none()) {
            return Vec::new();
        }
        let is_member = self.may_try_locally(net);
        let under_way = self.trips().flat_map(|it| &it.clients);
        let counts = under_way.map(|&it| (it, clients.following_run(it, self.id, is_member)));
        let mut followers = Vec::from_iter(counts.filter(|it| it.1 > 0));
        followers.sort_unstable();
        followers.dedup();
        followers
    }

    /// Whether it follows a batch that has yet to end.
    pub(super) fn awaits_earlier(&self, trip: &Trip) -> bool {
        trip.batch.earlier().iter().any(|id| self.trips().any(|it| it.batch.id() == *id))
    }

    pub(super) fn precedes_a_write(&self, trip: &Trip) -> bool {
        self.trips().any(|it| it.has_writes && it.batch.earlier().contains(&trip.batch.id()))
    }

    /// This batch is being sent again, and may now be carried out after the first attempts of those that follow it.
    pub(super) fn recall_followers(&mut self, id: BatchId) {
        for trip in self.trips_mut().filter(|it| it.batch.earlier().contains(&id)) {
            trip.recall();
        }
    }
}
