//! A server has one slot in each of its groups. One connection at a time holds it, and every
//! connection may send from it.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use tokio::sync::OwnedMutexGuard;
use viewsync::{Events, Group, Name, Server};
use viewsync_resp::{Limits, Reserve};

use super::calls::Unanswered;
use super::snapshots::Snapshots;
use super::waiting::Waiting;

pub struct MemberSlots {
    pub server: Server,
    pub waiting: Waiting,
    limits: Limits,
    slots: Mutex<HashMap<Name, MemberSlot>>,
}

struct MemberSlot {
    /// Every send waits for the connection in the slot, so that has memory which no send can take.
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

/// The right to a slot, until this is dropped.
pub struct SlotGuard {
    group: Name,
    taken: OwnedMutexGuard<Reserve>,
}

impl SlotGuard {
    pub fn reserve(&self) -> Reserve {
        self.taken.clone()
    }
}

impl MemberSlots {
    pub fn new(server: Server, limits: Limits) -> MemberSlots {
        MemberSlots { server, waiting: Waiting::default(), limits, slots: Mutex::default() }
    }

    /// Whether the group's roster lists this server, in its file or as agreed.
    pub fn exists(&self, group: &Name) -> bool {
        self.server.groups().contains(group)
    }

    pub fn membership(&self, group: &Name) -> Option<Arc<Membership>> {
        self.slots.lock().unwrap().get(group)?.latest.clone()
    }

    /// Waits until nobody has the slot.
    pub async fn claim(&self, group: &Name) -> SlotGuard {
        let vacant =
            || MemberSlot { taken: Arc::new(Reserve::new(&self.limits).into()), latest: None };
        let taken =
            self.slots.lock().unwrap().entry(group.clone()).or_insert_with(vacant).taken.clone();
        SlotGuard { group: group.clone(), taken: taken.lock_owned().await }
    }

    /// Joins as a new member, once the last one in this slot has finished leaving.
    pub async fn join(
        &self,
        claim: &SlotGuard,
    ) -> Result<(Arc<Membership>, Events), viewsync::Error> {
        if let Some(previous) = self.membership(&claim.group) {
            previous.group.leave().await;
        }
        let (group, events) = self.server.join(&claim.group)?;
        let (snapshots, requests) = Default::default();
        let membership = Arc::new(Membership { group, snapshots, requests });
        let mut slots = self.slots.lock().unwrap();
        slots.entry(claim.group.clone()).and_modify(|slot| slot.latest = Some(membership.clone()));
        Ok((membership, events))
    }
}
