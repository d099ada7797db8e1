//! A server has one seat in each of its groups. One connection at a time sits in it, and every
//! connection may send from it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use tokio::sync::OwnedMutexGuard;
use viewsync::{Events, Group, Name, Server};
use viewsync_resp::{Limits, Reserve};

use super::calls::Unanswered;
use super::snapshots::Snapshots;
use super::waiting::Waiting;

pub struct Seats {
    pub server: Server,
    pub waiting: Waiting,
    limits: Limits,
    seats: Mutex<HashMap<Name, Seat>>,
}

struct Seat {
    /// Every send waits for the connection in the seat, so that has memory which no send can take.
    taken: Arc<tokio::sync::Mutex<Reserve>>,
    /// Stays after it has left, when its group refuses whatever is asked of it.
    latest: Option<Arc<Membership>>,
}

/// The part of a membership that all connections share.
pub struct Membership {
    pub group: Group,
    pub snapshots: Snapshots,
    pub requests: Unanswered,
}

/// The right to a seat, until this is dropped.
pub struct Claim {
    group: Name,
    taken: OwnedMutexGuard<Reserve>,
}

impl Claim {
    pub fn reserve(&self) -> Reserve {
        self.taken.clone()
    }
}

impl Seats {
    pub fn new(server: Server, limits: Limits) -> Seats {
        Seats { server, waiting: Waiting::default(), limits, seats: Mutex::default() }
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
        let vacant = || Seat { taken: Arc::new(Reserve::new(&self.limits).into()), latest: None };
        let taken =
            self.seats.lock().unwrap().entry(group.clone()).or_insert_with(vacant).taken.clone();
        Claim { group: group.clone(), taken: taken.lock_owned().await }
    }

    /// Joins as a new member, once the last one in this seat has finished leaving.
    pub async fn join(&self, claim: &Claim) -> Result<(Arc<Membership>, Events), viewsync::Error> {
        if let Some(previous) = self.membership(&claim.group) {
            previous.group.leave().await;
        }
        let (group, events) = self.server.join(&claim.group)?;
        let (snapshots, requests) = Default::default();
        let membership = Arc::new(Membership { group, snapshots, requests });
        let mut seats = self.seats.lock().unwrap();
        seats.entry(claim.group.clone()).and_modify(|seat| seat.latest = Some(membership.clone()));
        Ok((membership, events))
    }
}
