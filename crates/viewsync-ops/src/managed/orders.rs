//! Carrying out the record's published orders: starting a group (D4), and deleting a removed one's files (D5).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use viewsync::directory::{Life, Stage};
use viewsync::{Name, Server};

use super::keeper::{Keeper, OrderId, id_of};

const SHORTEST_REST: Duration = Duration::from_millis(10);
const LONGEST_REST: Duration = Duration::from_millis(500);

pub(super) async fn run(keeper: Arc<Keeper>) {
    let keeper = &keeper;
    let (mut published, mut progress) = (keeper.published.subscribe(), keeper.progress.subscribe());
    // No group has two tasks, so that a deletion never runs beside a start.
    let (mut tasks, mut busy) = (JoinSet::new(), BTreeSet::new());
    loop {
        for (group, id, life) in due(keeper) {
            if busy.insert(group.clone()) {
                tasks.spawn_on(obey(keeper.clone(), group, id, life), &keeper.home);
            }
        }
        tokio::select! {
            _ = published.changed() => {}
            _ = progress.changed() => {}
            Some(Ok(group)) = tasks.join_next() => { busy.remove(&group); }
        }
    }
}

/// The orders that are published and in this server's fleet, and that it has not carried out.
fn due(keeper: &Keeper) -> Vec<(Name, OrderId, Life)> {
    let Some((record, published)) = keeper.record().zip(*keeper.published.borrow()) else {
        return Vec::new();
    };
    let progress = keeper.progress.borrow();
    let followed = progress.followed.filter(|it| it.generation == published.generation);
    let orders = record.orders_for(keeper.server.name(), keeper.process, published);
    let orders = orders.filter(|(_, life)| followed.is_some_and(|it| it.count >= life.ordered_at));
    let orders = orders.map(|(group, life)| (group, id_of(&record, life), life));
    let undone =
        orders.filter(|(group, id, _)| progress.orders.get(*group) != Some(&(*id, Ok(()))));
    undone.map(|(group, id, life)| (group.clone(), id, life.clone())).collect()
}

/// Tries until it succeeds, or the record no longer has the order.
async fn obey(keeper: Arc<Keeper>, group: Name, id: OrderId, life: Life) -> Name {
    let stands = || {
        let Some(record) = keeper.record() else { return false };
        record
            .lives()
            .get(&group)
            .is_some_and(|it| id_of(&record, it) == id && it.stage != Stage::Started)
    };
    let mut rest = SHORTEST_REST;
    while stands() {
        let outcome = attempt(&keeper.server, &group, &life).await;
        // What ends within moments is no news.
        let state = (id, outcome.map_err(|why| why.filter(|_| rest == LONGEST_REST)));
        let is_done = state.1.is_ok();
        keeper
            .progress
            .send_if_modified(|it| it.orders.insert(group.clone(), state.clone()) != Some(state));
        if is_done {
            break;
        }
        tokio::time::sleep(rest).await;
        rest = LONGEST_REST.min(rest * 3 / 2);
    }
    let record = keeper.record();
    keeper.progress.send_if_modified(|progress| {
        let is_ordered = |it: &Name| {
            record.as_ref()?.lives().get(it).filter(|it| it.stage != Stage::Started).map(drop)
        };
        progress.orders.retain(|it, _| is_ordered(it).is_some());
        false
    });
    group
}

async fn attempt(server: &Server, group: &Name, life: &Life) -> Result<(), Option<String>> {
    if let Stage::Starting(processes) = &life.stage {
        let runs = server.start_ordered(group, life.mark, processes).await;
        return runs.map_err(|it| it.to_string())?.then_some(()).ok_or(None);
    }
    let standing = server.standing(group).map_err(|it| it.to_string())?;
    if !standing.notes().all(|it| life.covers(Some(it.identity))) {
        return Err(Some(format!(
            "its files may be of another group of that name: to delete them too, run `viewsync remove {group}`"
        )));
    }
    server.remove(group).await.map_err(|it| it.to_string())?;
    tracing::warn!(%group, "the group has been removed from the fleet, and its files are deleted");
    Ok(())
}
