//! What a replica does with messages and parts of snapshots that it cannot read, or has no room for.

use serde::de::DeserializeOwned;

use super::Replica;
use crate::ceiling::OVERFLOW;
use crate::state::State;

impl Replica {
    /// Reads what a peer has sent. After an error it counts as [skipped](crate::skipped).
    pub(super) fn take_in<T: DeserializeOwned>(
        &mut self,
        bytes: &[u8],
        has_room: fn(&State, &T, usize) -> bool,
    ) -> anyhow::Result<T> {
        let read = postcard::from_bytes(bytes).inspect_err(|_| self.state.skipped.add(bytes))?;
        if has_room(&self.state, &read, self.ceiling.bytes(self.settings.max_memory_mib)) {
            return Ok(read);
        }
        self.state.skipped.add(bytes);
        // The others may have had room, so it starts again from the state of one of them. If none had, the
        // group is formed anew from a state like this, and must then stay together to be repaired.
        if !std::mem::replace(&mut self.state.has_overflowed, true) {
            self.owners.resign();
        }
        anyhow::bail!(OVERFLOW)
    }

    /// The limit of its last view may have been raised since.
    pub(super) fn use_own_limit_outside_views(&mut self) {
        if self.view().is_none() {
            self.settings.max_memory_mib = self.ceiling.own_limit_mib();
        }
    }
}
