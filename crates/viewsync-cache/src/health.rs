//! What a member tells operators about its group. It says `Serving` only if buyers are served.

use viewsync::{AppState, Epoch, Name};

use crate::layout::GroupSettings;
use crate::op::{Reply, error};
use crate::state::State;
use crate::store::LARGEST_COST;

/// It depends only on replicated state, so members that could read the same say the same, whichever keys they own.
pub fn of(group: &Name, epoch: Epoch, state: &State, settings: &GroupSettings) -> AppState {
    let limit_mib = settings.max_memory_mib;
    if state.halted && state.skipped.may_differ_from_others() {
        AppState::Halted(
            "it has skipped data that it could not read, and not every member says the same, so \
             RESUME will not open it. 1. Stop any member that is faulty, or is another program or \
             build. 2. If only some members then report this, restart those, one at a time"
                .into(),
        )
    } else if state.halted {
        AppState::Halted(format!(
            "data may have been lost, so only the operator is served. \
             1. With no other refill running, export a new FILE: SET or DEL for every key with its \
             prefix. 2. redis-cli --user operator --pipe <FILE must report no error but NOTHALTED. \
             3. Let clients in: redis-cli --user operator RESUME {group} EPOCH {epoch}"
        ))
    } else if state.store.bytes() + LARGEST_COST > limit_mib.saturating_mul(1 << 20) {
        AppState::Failing(format!(
            "it is full, so writes get OOM. Delete keys, or raise max_memory_mib from {limit_mib} \
             and reload"
        ))
    } else if state.share.as_ref().is_some_and(|held| *held != settings.share) {
        AppState::Degraded(
            "its settings give it other keys than those that it holds and serves".into(),
        )
    } else {
        AppState::Serving
    }
}

/// What a halted group tells everyone but the operator.
pub fn halted_error(group: &Name) -> Reply {
    error(format!(
        "HALTED group {group} may have lost data: an operator must first put it back, as the user \
         `operator`, and then send RESUME. `viewsync status {group}` gives the commands"
    ))
}
