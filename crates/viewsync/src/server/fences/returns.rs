//! Finding out that a server which an order passed over is back in its group.
//!
//! The order may have failed, or a later one have undone it while this server was down. Its fence would
//! then hold up every restart of that server.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use viewsync_proto::{Fences, Name};

use super::FenceFile;
use crate::config::Fleet;
use crate::server::standings::Standings;
use crate::state::Hold;

const SHORTEST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(2);
/// Every server asks the same few, so those of a large fleet ask less often.
const REST_PER_SERVER: Duration = Duration::from_millis(50);

pub(super) async fn watch(
    file: &FenceFile,
    hold: &Hold,
    me: &Name,
    mut fleet: watch::Receiver<Arc<Fleet>>,
) -> Option<()> {
    let standings = Standings::new(hold.clone(), me.clone());
    let (mut seen, mut rest) = (BTreeSet::new(), SHORTEST_REST);
    loop {
        let present = fleet.borrow_and_update().clone();
        let awaited = &fenced(file, &file.record()?, &present) - &seen;
        tokio::select! {
            () = sleep(rest + REST_PER_SERVER * present.servers().len() as u32), if !awaited.is_empty() => {}
            () = file.news.notified() => {
                (seen, rest) = (BTreeSet::new(), SHORTEST_REST);
                continue;
            }
            news = fleet.changed() => {
                news.ok()?;
                continue;
            }
        }
        rest = LONGEST_REST.min(2 * rest);
        for (group, server) in awaited {
            let before = file.record()?;
            let answer = standings.ask(&server, &group).await;
            let mut contents = file.kept.list();
            if let Some(it) = answer.filter(|it| it.is_running() && contents.orders == before) {
                let is_news = contents.orders.welcome(&group, &it, &file.are_rivals);
                drop(contents);
                if is_news {
                    file.publish(hold)?;
                }
                seen.insert((group, server));
            }
        }
    }
}

/// Each with its group.
fn fenced(file: &FenceFile, record: &Fences, fleet: &Fleet) -> BTreeSet<(Name, Name)> {
    let groups =
        fleet.groups().iter().filter_map(|it| Some((&it.name, fleet.configuration(&it.name)?)));
    let of_each =
        groups.map(|(group, its)| (group, record.fenced_on(group, &its, &file.are_rivals)));
    of_each.flat_map(|(group, servers)| servers.into_iter().map(|it| (group.clone(), it))).collect()
}
