//! Putting each version of this server's copy into effect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use tracing::{info, warn};
use viewsync::Name;
use viewsync::directory::{Key, Record, is_directory_group};

use super::keeper::Keeper;
use super::member::Member;

/// An item may wait for something that no version brings, such as room on the disk.
const RETRY_EVERY: Duration = Duration::from_secs(5);
/// Following a version takes time in proportion to the fleet, and a large fleet that heals makes several a second. So
/// those that only move others' groups are followed together, in one part in so many of the time.
const OTHERS_SHARE: u32 = 100;
const LONGEST_LAG: Duration = Duration::from_secs(3);

pub(super) async fn run(keeper: Arc<Keeper>) {
    let keeper = &keeper;
    let (mut copies, mut members) = (keeper.copy.subscribe(), keeper.member.subscribe());
    while let Some(record) = keeper.record() {
        let began = Instant::now();
        follow(keeper, &record).await;
        let due = began + LONGEST_LAG.min(OTHERS_SHARE * began.elapsed());
        keep_member(keeper, &record).await;
        let mut wake_at = Instant::now() + RETRY_EVERY;
        loop {
            tokio::select! {
                _ = copies.changed() => wake_at = due,
                _ = members.changed() => break,
                () = sleep_until(wake_at) => break,
            }
            if keeper
                .record()
                .is_none_or(|it| !moves_only_others(&record, &it, keeper.server.name()))
            {
                break;
            }
        }
    }
}

/// Whether all that this server would run differently is where others' groups are, and which others are parked.
/// It needs neither soon, since a group's old servers refer it to the new.
fn moves_only_others(old: &Record, new: &Record, me: &Name) -> bool {
    let (before, after) = (old.description(), new.description());
    let is_ours = |group| [old, new].iter().any(|it| it.groups_at(me).any(|it| it == group));
    let are_groups_alike =
        before.groups.iter().zip(&after.groups).all(|((group, was), (other, is))| {
            let is_only_moved = || (&was.settings, was.replicas) == (&is.settings, is.replicas);
            group == other && (was == is || is_only_moved() && !is_ours(group))
        });
    let has_returned = |it: &Name| old.is_parked(it) && !new.is_parked(it);
    old.version().generation == new.version().generation
        && !(old.is_in_doubt() || new.is_in_doubt())
        && (old.lives(), old.custody()) == (new.lives(), new.custody())
        && (&before.settings, &before.servers) == (&after.settings, &after.servers)
        && before.groups.len() == after.groups.len()
        && are_groups_alike
        && !after.servers.keys().any(has_returned)
}

async fn follow(keeper: &Keeper, record: &Arc<Record>) {
    let (version, before) = (record.version(), keeper.progress.borrow().clone());
    if before.followed == Some(version) && before.waiting.is_empty() {
        return;
    }
    let outcome = keeper.reloader.follow_later(record.clone()).await;
    let followed = if outcome.is_ok() { Some(version) } else { before.followed };
    let waiting =
        outcome.unwrap_or_else(|why| BTreeMap::from([(Key::Setting("the record".into()), why)]));
    for (key, why) in waiting.iter().filter(|(key, why)| before.waiting.get(key) != Some(why)) {
        warn!(%version, "{key} waits: {why}");
    }
    if before.followed.map(|it| it.generation) != followed.map(|it| it.generation) {
        info!(%version, "following the fleet's record");
    }
    keeper.progress.send_modify(|it| (it.followed, it.waiting) = (followed, waiting));
}

async fn keep_member(keeper: &Arc<Keeper>, record: &Arc<Record>) {
    let (server, current) = (&keeper.server, record.directory_group());
    let joined = keeper.member.borrow().as_ref().map(|it| it.name().clone());
    let known = server.notes().into_keys().chain(joined.clone());
    for group in Vec::from_iter(known.filter(|it| is_directory_group(it) && *it != current)) {
        if let Err(error) = server.remove(&group).await {
            warn!(%group, %error, "cannot remove a directory that has been replaced");
        }
    }
    if joined.is_some() || !server.all_groups().contains(&current) {
        return;
    }
    let joining = {
        let _home = keeper.home.enter();
        server.join_any(&current)
    };
    let Ok((group, events)) = joining else { return };
    let has_custodian = keeper.reloader.application().custodial().is_some();
    let (member, keeper, record) =
        (Member::new(group, has_custodian), keeper.clone(), record.clone());
    keeper.member.send_replace(Some(member.clone()));
    tokio::spawn(async move {
        member.run(events, record, || keeper.client()).await;
        // A server that is off the roster, and whose note does not say so yet, must not spin.
        tokio::time::sleep(Duration::from_millis(100)).await;
        keeper.member.send_replace(None);
    });
}
