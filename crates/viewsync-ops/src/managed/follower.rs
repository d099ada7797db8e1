//! Putting each version of this server's copy into effect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tracing::{info, warn};
use viewsync::directory::{Key, Record, is_directory_group};

use super::keeper::Keeper;
use super::member::Member;

/// An item may wait for something that no version brings, such as room on the disk.
const RETRY_EVERY: Duration = Duration::from_secs(5);

pub(super) async fn run(keeper: Arc<Keeper>) {
    let keeper = &keeper;
    let (mut copies, mut members) = (keeper.copy.subscribe(), keeper.member.subscribe());
    while let Some(record) = keeper.record() {
        follow(keeper, &record).await;
        keep_member(keeper, &record).await;
        tokio::select! {
            _ = copies.changed() => {}
            _ = members.changed() => {}
            () = tokio::time::sleep(RETRY_EVERY) => {}
        }
    }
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
