//! A server has one seat in each of its groups. One connection at a time sits in it, and every
//! connection may send from it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use tokio::sync::OwnedMutexGuard;
use viewsync::{Events, Group, Name, Server};

use super::snapshots::Snapshots;

pub struct Seats {
    pub server: Server,
    seats: Mutex<HashMap<Name, Seat>>,
}

#[derive(Default)]
struct Seat {
    taken: Arc<tokio::sync::Mutex<()>>,
    /// Stays after it has left, when its group refuses whatever is asked of it.
    latest: Option<Arc<Membership>>,
}

/// The part of a membership that all connections share.
pub struct Membership {
    pub group: Group,
    pub snapshots: Snapshots,
}

/// The right to a seat, until this is dropped.
pub struct Claim {
    group: Name,
    _taken: OwnedMutexGuard<()>,
}

impl Seats {
    pub fn new(server: Server) -> Seats {
        Seats { server, seats: Mutex::default() }
    }

    /// Whether the group's roster lists this server, in its file or as agreed.
    pub fn exists(&self, group: &Name) -> bool {
        self.server.groups().contains(group)
    }

    pub fn membership(&self, group: &Name) -> Option<Arc<Membership>> {
        self.seats.lock().unwrap().get(group)?.latest.clone()
    }

    /// Waits until nobody has the seat.
    pub async fn claim(&self, group: &Name) -> Claim {
        let taken = self.seats.lock().unwrap().entry(group.clone()).or_default().taken.clone();
        Claim { group: group.clone(), _taken: taken.lock_owned().await }
    }

    /// Joins as a new member, once the last one in this seat has finished leaving.
    pub async fn join(&self, claim: &Claim) -> Result<(Arc<Membership>, Events), viewsync::Error> {
        if let Some(previous) = self.membership(&claim.group) {
            previous.group.leave().await;
        }
        let (group, events) = self.server.join(&claim.group)?;
        let membership = Arc::new(Membership { group, snapshots: Snapshots::default() });
        let mut seats = self.seats.lock().unwrap();
        seats.entry(claim.group.clone()).or_default().latest = Some(membership.clone());
        Ok((membership, events))
    }
}
