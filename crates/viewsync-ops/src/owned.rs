//! The groups that this server owns, for `/owner/GROUP`.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use viewsync::Name;

/// The groups for which `GET /owner/GROUP` answers 200, so that a load balancer can send clients to an owner.
#[derive(Debug, Clone, Default)]
pub struct OwnedGroups(Arc<Mutex<BTreeSet<Name>>>);

impl OwnedGroups {
    /// Says whether this server is now the one that serves the group.
    pub fn set(&self, group: &Name, is_owned: bool) {
        match is_owned {
            true => self.lock().insert(group.clone()),
            false => self.lock().remove(group),
        };
    }

    pub(crate) fn all(&self) -> BTreeSet<Name> {
        self.lock().clone()
    }

    pub(crate) fn contains(&self, group: &str) -> bool {
        self.lock().contains(group)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeSet<Name>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
