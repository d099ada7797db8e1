//! What a member tells operators about its group. It says `Serving` only if buyers are served.

use viewsync::{AppState, Epoch, Name};
use viewsync_replica::{Moment, REPORTED_SKEW_SECONDS, Replica, Trouble};

pub fn of(group: &Name, replica: &Replica, now: Moment) -> AppState {
    match replica.trouble() {
        Some(Trouble::UnreadableSnapshot(why)) => AppState::Halted(format!(
            "it cannot read a snapshot, which is damaged or is another build's: {why}"
        )),
        Some(Trouble::Stopped) => AppState::Halted(
            "it could not apply a write, so it takes no part until it has another member's data. \
             If that lasts, restart the members that report this, one at a time, and no other"
                .into(),
        ),
        Some(Trouble::JoiningHalted) => AppState::Halted("it is joining a halted group".into()),
        Some(Trouble::Skipped) => AppState::Halted(
            "it has skipped data that it could not read, and not every member says the same, so \
             RESUME will not open it. 1. Stop any member that is faulty, or is another program or \
             build. 2. If only some members then report this, restart those, one at a time"
                .into(),
        ),
        Some(Trouble::Unassigned) => AppState::Halted(
            "it is new or may have lost data, and waits for the directory to say which keys it \
             holds. That needs the directory, and any group that it was moving keys with"
                .into(),
        ),
        Some(Trouble::Halted(epoch)) => AppState::Halted(steps_of_a_refill(group, epoch)),
        Some(Trouble::HaltedByOrder) => AppState::Halted(format!(
            "it waits for a refill: `viewsync status {group}` gives the steps"
        )),
        Some(Trouble::Full) => AppState::Failing(format!(
            "it is full, so writes get OOM. Delete keys, or raise max_memory_mib from {} and reload",
            replica.summary().max_memory_bytes >> 20
        )),
        Some(Trouble::OtherShare) => AppState::Degraded(
            "its settings give it other keys than those that it holds and serves".into(),
        ),
        None => of_clocks(replica, now),
    }
}

fn of_clocks(replica: &Replica, now: Moment) -> AppState {
    let others = replica.skewed(now).take(4).map(|(name, ahead)| format!("{name} ({ahead:+.0} s)"));
    let trouble = match (Vec::from_iter(others).join(", "), replica.own_skew(now)) {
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
