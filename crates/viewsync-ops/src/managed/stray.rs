//! A server that no controller will hear: it asks its peers for a newer copy, and stops if that has retired it.

use std::sync::Arc;

use viewsync::directory::{Offer, REPORT_EVERY};

use super::keeper::Keeper;
use super::remote::ManagedFleet;

/// An empty disk's fleet file may be from long ago, and a directory that is down cannot tell it so.
pub(super) async fn borrow_a_copy(keeper: Arc<Keeper>) {
    let me = keeper.server.name();
    while keeper.record().is_none() {
        if keeper.server.fleet().is_managed()
            && let Some(found) = ManagedFleet::copied(&keeper.client(), &[]).await
            && let record = found.record()
            && (record.description().servers.contains_key(me) || record.is_retired(me))
        {
            let _ = keeper.take(&Offer::lending(record.clone())).await;
        }
        tokio::time::sleep(REPORT_EVERY).await;
    }
}

pub(super) async fn run(keeper: Arc<Keeper>) {
    let me = keeper.server.name();
    loop {
        keeper.unheard.notified().await;
        let Some(own) = keeper.record() else { return };
        let newest = ManagedFleet::newest_copy(keeper.client(), own).await;
        // The copy keeps a retired server from starting again. It stops whether or not that could be synced.
        let _ = keeper.take(&Offer::lending(newest.clone())).await;
        if newest.is_retired(me) {
            break;
        }
        tokio::time::sleep(REPORT_EVERY).await;
    }
    // Its groups' keys may have gone to others, on the operator's word that it was erased.
    tracing::error!("{me} has been retired, so it stops: erase it, and join under another name");
    keeper.is_retired.send_replace(true);
    let server = keeper.server.clone();
    keeper.home.spawn(async move { server.shutdown().await });
}
