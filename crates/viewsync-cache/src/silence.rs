//! Notices that a whole group has fallen silent, at a time when other servers have been slow.
//!
//! The [search for a route](crate::finding) then gives each member seconds, so it would take too long
//! to have tried them all. This asks a few side by side, and only once the owner has said nothing.
//! Under overload it dials nobody, and so can tell only if it has connections to enough of them.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};
use viewsync::Name;
use viewsync::owners::Assignment;

use crate::contact::SLOW_PROOF_LASTS;
use crate::finding::BELIEVE_CUT_OFF_AFTER;
use crate::shard::{POLL_EVERY, Shard};
use crate::wire::{Answer, Question, Route};

/// A request that has waited this long makes its owner [suspect](Shard::suspect).
pub const SUSPECT_AFTER: Duration = Duration::from_millis(250);
/// The least that the owner has to answer in, before others are asked.
const OWNER_GETS: Duration = Duration::from_millis(500);
/// With the owner, they are a majority of any view of up to nine. Each may need a dial.
const OTHERS_ASKED: usize = 4;
/// A dial takes three round trips, and its question one.
const ROUND_TRIPS_TO_ANSWER: u32 = 5;
/// The same margin for a question alone, and more, since round trips vary under overload.
const ROUND_TRIPS_WITH_NO_DIAL: u32 = 3;
const TICK: Duration = Duration::from_millis(50);

pub async fn watch(shard: &Shard) -> Infallible {
    let mut suspects = shard.suspect.subscribe();
    loop {
        let _ = suspects.changed().await;
        let (suspect, route) = (suspects.borrow().clone(), shard.route());
        if let Some((owner, assignment)) = suspect.zip(route.assignment())
            && is_needed(shard)
            && match may_dial(shard) {
                true => is_silent(shard, assignment, &owner).await,
                false => are_connections_silent(shard, assignment).await,
            }
            && shard.is_outside()
            && shard.route() == route
        {
            shard.set_route(Route::CutOff);
        }
        sleep(SUSPECT_AFTER).await;
        suspects.mark_unchanged();
    }
}

/// A search that is not slowed down is quick enough.
fn is_needed(shard: &Shard) -> bool {
    shard.is_outside() && shard.peers.paced(POLL_EVERY) > POLL_EVERY
}

/// More dials would only add to an overload.
fn may_dial(shard: &Shard) -> bool {
    !shard.peers.is_too_slow() && !shard.peers.is_overloaded()
}

async fn are_connections_silent(shard: &Shard, assignment: &Assignment) -> bool {
    let (began, peers) = (Instant::now(), &shard.peers);
    let members = || assignment.view().members.iter().map(|member| &member.server);
    let is_heard = || members().any(|it| peers.has_answered_since(it, began));
    let Some(lately) = began.checked_sub(SLOW_PROOF_LASTS) else { return false };
    let connected = members().filter(|it| peers.has_answered_since(it, lately));
    let chosen = fastrand::choose_multiple(connected, OTHERS_ASKED + 1);
    if chosen.len() < members().len().min(OTHERS_ASKED + 1) {
        return false;
    }
    run_for(OWNER_GETS).await;
    if is_heard() {
        return false;
    }
    let mut asked = FuturesUnordered::from_iter(chosen.iter().map(|it| until_answered(shard, it)));
    let to_answer = ROUND_TRIPS_WITH_NO_DIAL * peers.usual_round_trip();
    let rest = BELIEVE_CUT_OFF_AFTER.saturating_sub(SUSPECT_AFTER + OWNER_GETS).max(to_answer);
    tokio::select! {
        biased;
        _ = asked.next() => false,
        () = run_for(rest) => !is_heard(),
    }
}

async fn is_silent(shard: &Shard, assignment: &Assignment, owner: &Name) -> bool {
    let (began, peers) = (Instant::now(), &shard.peers);
    let members = || assignment.view().members.iter().map(|member| &member.server);
    let is_heard = || members().any(|it| peers.has_answered_since(it, began));
    let to_answer = ROUND_TRIPS_TO_ANSWER * peers.usual_round_trip();
    let owner_gets = if peers.is_connected(owner) { OWNER_GETS } else { OWNER_GETS.max(to_answer) };
    let mut asked = FuturesUnordered::from_iter([until_answered(shard, owner)]);
    tokio::select! {
        _ = asked.next() => return false,
        () = run_for(owner_gets) => if is_heard() || !is_needed(shard) || !may_dial(shard) {
            return false;
        },
    }
    let others = members().filter(|it| *it != owner && *it != shard.server.name());
    let others = fastrand::choose_multiple(others, OTHERS_ASKED);
    asked.extend(others.into_iter().map(|it| until_answered(shard, it)));
    let rest = BELIEVE_CUT_OFF_AFTER.saturating_sub(SUSPECT_AFTER + owner_gets).max(to_answer);
    tokio::select! {
        biased;
        _ = asked.next() => false,
        () = run_for(rest) => !is_heard(),
    }
}

async fn until_answered(shard: &Shard, server: &Name) {
    let ask = || shard.peers.ask(server, Some(&shard.name), &Question::Route);
    while matches!(ask().await, Answer::Unreachable | Answer::Lost) {
        sleep(2 * TICK).await;
    }
}

/// Time for which this server is paused does not count, since answers may be waiting for it.
async fn run_for(duration: Duration) {
    for _ in 0..duration.div_duration_f32(TICK).ceil() as u32 {
        sleep(TICK).await;
    }
}
