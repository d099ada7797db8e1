//! Between SIGTERM and the leave, a member of a view of three goes on serving until the others can do without it.
//!
//! A leave's flush evicts a member that is stalled. The library then keeps the leaver in a view of two until
//! that member is back, but a leaver can send nothing, so nobody would serve its keys. The same wait is made
//! here first, with much the same limits, while this server can still decide.
//!
//! It serves only while another member says that it stays. Two that are stopped together would otherwise evict
//! the third, go on selling, and exit with the only copies.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{OptionFuture, join_all};
use tokio::time::{Instant, sleep, timeout};
use viewsync::{Change, GroupStatus, Name, Outcome, Phase, View};

use crate::shard::{POLL_EVERY, Shard};
use crate::wire::{Answer, Question};

/// How long it waits with no sign that a missing member is on its way back.
const WITHOUT_NEWS: Duration = Duration::from_secs(3);
/// No less than the library would wait, which is 20 s from the first sign and 3 s more.
const AT_MOST: Duration = Duration::from_secs(25);

/// Returns when this server may leave all these groups.
pub async fn linger(shards: impl Iterator<Item = &Shard>) {
    let (mut of_three, mut polls) = (Vec::new(), Vec::new());
    for shard in shards {
        let Some(replica) = &mut *shard.replica() else { continue };
        replica.stayers = Some(BTreeSet::new());
        let view = replica.view().filter(|view| view.members.len() == 3);
        of_three.extend(view.map(|view| (shard, view.clone())));
        let others = shard.likely_members().into_iter().filter(|it| it != shard.server.name());
        polls.extend(others.map(|other| ask_whether_it_stays(shard, other)));
    }
    tokio::select! {
        _ = timeout(AT_MOST, until_all_are_whole(of_three)) => {}
        _ = join_all(polls), if !polls.is_empty() => {}
    }
}

/// Goes on for ever, since that server may be told to stop at any time.
async fn ask_whether_it_stays(shard: &Shard, other: Name) {
    loop {
        let stays = matches!(shard.ask(&other, Question::Stays).await, Answer::Stays);
        if let Some(stayers) = shard.replica().as_mut().and_then(|own| own.stayers.as_mut()) {
            stayers.remove(&other);
            stayers.extend(stays.then(|| other.clone()));
        }
        sleep(POLL_EVERY).await;
    }
}

/// One group can lose a member during the wait for another. One that is given up on is not waited for again.
async fn until_all_are_whole(mut groups: Vec<(&Shard, View)>) {
    loop {
        let ends = join_all(groups.iter().map(|(shard, first)| until_whole(shard, first))).await;
        groups =
            groups.into_iter().zip(ends).filter_map(|(group, end)| end.map(|()| group)).collect();
        if groups.iter().all(|(shard, first)| is_whole(shard, first)) {
            return;
        }
    }
}

fn is_whole(shard: &Shard, first: &View) -> bool {
    let mut groups = shard.server.status().groups.into_iter();
    groups.find(|it| it.group == shard.name).is_none_or(|group| {
        group.phase == Phase::Primary && missing_members(first, &group).is_empty()
    })
}

/// Ends early, with `None`, if there is nothing to wait for.
async fn until_whole(shard: &Shard, first: &View) -> Option<()> {
    let (mut give_up_at, mut missing) = (Instant::now() + WITHOUT_NEWS, Vec::new());
    while Instant::now() < give_up_at {
        let is_answered = missing.is_empty() && all_answer(shard).await;
        let status = shard.server.status();
        let group = status.groups.iter().find(|it| it.group == shard.name)?;
        let is_left_behind = group.view.is_some() && !is_member(&status.server, group);
        if is_left_behind || is_excused(&status.server, first, group) {
            return None;
        }
        let was_whole = missing.is_empty();
        missing = missing_members(first, group);
        if is_answered && missing.is_empty() && group.phase == Phase::Primary {
            return Some(());
        }
        let is_heard = status.peers.iter().any(|it| it.connected && missing.contains(&it.server));
        if is_answered || is_heard || was_whole && !missing.is_empty() {
            give_up_at = Instant::now() + WITHOUT_NEWS;
        }
        sleep(POLL_EVERY).await;
    }
    None
}

/// Whether a marker becomes stable. A member that stalls holds it up until it wakes or is evicted.
async fn all_answer(shard: &Shard) -> bool {
    let sent = shard.replica().as_ref().and_then(|own| own.send_marker(own.view()?.id));
    OptionFuture::from(sent).await == Some(Outcome::Stable)
}

fn missing_members(first: &View, group: &GroupStatus) -> Vec<Name> {
    let servers = first.members.iter().map(|it| &it.server);
    servers.filter(|it| !is_member(it, group) && !is_excused(it, first, group)).cloned().collect()
}

fn is_member(server: &Name, group: &GroupStatus) -> bool {
    group.view.iter().flat_map(|view| &view.members).any(|it| it.server == *server)
}

/// A leaver waits for none that has left, crashed or been evicted for lagging, or that is off the roster.
fn is_excused(server: &Name, first: &View, group: &GroupStatus) -> bool {
    let since = group.recent_views.iter().filter(|view| view.id > first.id);
    let latest = since.flat_map(|view| &view.changes).rfind(|(it, _)| it == server);
    !group.roster().contains(server)
        || matches!(latest, Some((_, Change::Left | Change::Crashed | Change::Lagging)))
}
