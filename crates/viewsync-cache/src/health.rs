//! What a member tells operators about its group. It says `Serving` only if buyers are served.

use viewsync::{AppState, Epoch, Name};

use crate::group_time::{GroupTime, Moment, REPORTED_SKEW_SECONDS};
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
        AppState::Halted(steps_of_a_refill(group, epoch))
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

pub fn of_clocks(time: &GroupTime, now: Moment) -> AppState {
    let others = time.skewed(now).take(4).map(|(name, ahead)| format!("{name} ({ahead:+.0} s)"));
    let trouble = match (Vec::from_iter(others).join(", "), time.own_skew(now)) {
        (others, _) if !others.is_empty() => format!("its clock disagrees with {others}"),
        (_, own) if own.abs() >= REPORTED_SKEW_SECONDS => {
            format!("its clock is {own:+.0} s from the time that its keys expire by")
        }
        _ => return AppState::Serving,
    };
    AppState::Degraded(format!(
        "{trouble}. Put the wrong clock right: one ends no hold early, but a second could"
    ))
}

fn steps_of_a_refill(group: &Name, epoch: Epoch) -> String {
    format!(
        "data may have been lost. 1. Now export a new FILE: `REFILL {group} {epoch}`, then SET or DEL \
         for every key. 2. redis-cli --user operator --pipe <FILE. \
         3. If it takes all: redis-cli --user operator RESUME {group} EPOCH {epoch}"
    )
}

/// What a halted group tells everyone but the operator.
pub fn halted_error(group: &Name) -> Reply {
    error(format!(
        "HALTED group {group} may have lost data: an operator must first put it back, as the user \
         `operator`, and then send RESUME. `viewsync status {group}` gives the commands"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The library cuts a reason there, and the last step would lose its epoch.
    #[test]
    fn the_steps_fit_in_400_characters_with_the_longest_name() {
        let group = (1..).map_while(|length| "g".repeat(length).parse().ok()).last().unwrap();
        let epoch = Epoch { round: 9_999_999_999_999, nonce: u64::MAX };
        assert!(steps_of_a_refill(&group, epoch).len() <= 400);
    }
}
