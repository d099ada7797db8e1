//! Between SIGTERM and the leave, a member of a view of three goes on serving until the others can do without it.
//!
//! A leave's flush evicts a member that is stalled. The library then keeps the leaver in a view of two until
//! that member is back, but a leaver can send nothing, so nobody would serve its keys. The same wait is made
//! here first, with much the same limits, while this server can still decide.

use std::time::Duration;

use futures_util::future::OptionFuture;
use tokio::time::{Instant, sleep, timeout};
use viewsync::{Change, GroupStatus, Name, Outcome, Phase, View};

use crate::replica::Replica;
use crate::shard::{POLL_EVERY, Shard};

/// How long it waits with no sign that a missing member is on its way back.
const WITHOUT_NEWS: Duration = Duration::from_secs(3);
/// No less than the library would wait, which is 20 s from the first sign and 3 s more.
const AT_MOST: Duration = Duration::from_secs(25);

/// Returns when this server may leave the group.
pub async fn linger(shard: &Shard) {
    let view = shard.replica().as_ref().and_then(Replica::view).cloned();
    if let Some(view) = view.filter(|view| view.members.len() == 3) {
        let _ = timeout(AT_MOST, until_whole(shard, &view)).await;
    }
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
