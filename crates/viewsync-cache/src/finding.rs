//! How a server that is not in a group's view learns who owns its keys, or that nobody does.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout};
use viewsync::owners::Assignment;
use viewsync::{GroupStatus, Name, Need};

use crate::lookup;
use crate::shard::{POLL_EVERY, Shard};
use crate::wire::{Answer, Question, Route};

/// A server with no view may just have been quicker to answer than those that have one.
const BELIEVE_NO_VIEW_AFTER: Duration = Duration::from_secs(1);
/// Long enough for every connection to have been given up on, and made afresh.
pub const BELIEVE_CUT_OFF_AFTER: Duration = Duration::from_secs(2);
const IDLE_AFTER: Duration = Duration::from_secs(3);
/// How long the servers that should have the view get, before others are asked where the group is.
const LOOK_UP_AFTER: Duration = Duration::from_millis(100);

/// While this server is outside, asks others for the route, from when a request is slow or turned back
/// until all are done.
///
/// It also asks while it refuses requests for want of a majority. They are not sent, so none of
/// them would ever show that the majority is back.
pub async fn watch_from_outside(shard: &Shard) {
    for turn in 0.. {
        // Batches in flight each hold a receiver, and may be waiting for a term to end.
        // Those that are slow raise doubts by themselves, ever less often.
        let is_in_use = shard.route.receiver_count() > 0;
        let mut routes = shard.route.subscribe();
        tokio::select! {
            () = shard.doubt.notified() => {}
            _ = routes.wait_for(|route| route.refuses()) => {}
            () = sleep(shard.peers.paced(lookup::REST)), if is_in_use => {}
        }
        drop(routes);
        if shard.is_outside()
            && let Some(heard) = find(shard, turn).await
        {
            shard.hear(&heard);
        }
        sleep(shard.peers.paced(POLL_EVERY)).await;
    }
}

/// Each turn starts with another server, so that one which lags cannot hide a new view. `None` if
/// there is news of whom to ask, or if no request needs the route any more.
async fn find(shard: &Shard, turn: usize) -> Option<Arc<Assignment>> {
    let began = Instant::now();
    let mut fleets = shard.server.watch_fleet();
    let mut servers = shard.likely_members();
    servers.retain(|server| server != shard.server.name());
    let first = turn % servers.len().max(1);
    servers.rotate_left(first);
    let latest = Mutex::new(BTreeMap::new());
    let accept = |server: &Name, answer| {
        let mut latest = latest.lock().expect("nothing panics while holding this lock");
        latest.insert(
            server.clone(),
            match answer {
                Answer::Route(Route::Primary(assignment)) => return Some(assignment),
                Answer::Route(Route::Minority) => Route::Minority,
                Answer::Unreachable | Answer::Lost => Route::CutOff,
                _ => Route::Loading,
            },
        );
        if began.elapsed() > BELIEVE_NO_VIEW_AFTER && shard.is_outside() {
            let count = |route: Route| latest.values().filter(|it| **it == route).count();
            if count(Route::Minority) > 0 {
                shard.set_route(Route::Minority);
            } else if count(Route::CutOff) == servers.len() {
                if began.elapsed() > BELIEVE_CUT_OFF_AFTER {
                    shard.set_route(Route::CutOff);
                }
            } else if latest.len() == servers.len() {
                shard.set_route(Route::Loading);
            }
        }
        None
    };
    let elsewhere = async {
        sleep(LOOK_UP_AFTER.max(2 * shard.peers.paced(POLL_EVERY))).await;
        loop {
            match look_up(shard, Vec::new()).await {
                Some(assignment) => return assignment,
                None => sleep(shard.peers.paced(lookup::REST)).await,
            }
        }
    };
    tokio::select! {
        assignment = shard.canvass(&servers, || Question::Route, accept) => Some(assignment),
        _ = fleets.changed() => None,
        assignment = elsewhere => Some(assignment),
        () = forget_refusal_when_idle(shard) => None,
    }
}

/// Returns when no request has waited or been refused for a while. Nobody is asked from then on,
/// so the next request has to find out afresh whether there is a majority.
async fn forget_refusal_when_idle(shard: &Shard) {
    while shard.is_outside()
        && (timeout(IDLE_AFTER, shard.doubt.notified()).await.is_ok()
            || shard.route.receiver_count() > 0)
    {}
    if shard.route().refuses() && shard.is_outside() {
        shard.set_route(Route::Loading);
    }
}

/// Runs while this server has joined the group. It asks nobody anything unless its file is at odds
/// with the group: a member needs the addresses of the others, and a newcomer is admitted only if
/// it asks for the group's share.
pub async fn learn_what_the_file_lacks(shard: &Shard) -> Infallible {
    let has_no_address = |server: &Name| shard.server.address_of(server).is_none();
    loop {
        let agreed = shard.replica().as_ref().and_then(|it| Some(it.view()?.configuration.clone()));
        if let Some(agreed) = agreed {
            if agreed.roster.iter().any(has_no_address) {
                look_up(shard, Vec::new()).await;
            }
        } else {
            let status = shard.server.status();
            let own = status.groups.iter().find(|it| it.group == shard.name);
            let wants_in =
                |it: &GroupStatus| it.wanted.as_ref().is_some_and(|it| it.lists(&status.server));
            if own.is_some_and(|it| it.needs == Some(Need::Admission) && wants_in(it))
                && let Some(found) =
                    look_up(shard, status.peers.into_iter().map(|it| it.server).collect()).await
            {
                shard.learn(&found.view().configuration);
            }
        }
        sleep(lookup::REST).await;
    }
}

async fn look_up(shard: &Shard, also: Vec<Name>) -> Option<Arc<Assignment>> {
    let servers = [shard.likely_members(), also].concat();
    Some(lookup::locate(&shard.peers, Some(&shard.name), &Bytes::new(), servers).await?.1)
}
