//! A server that no controller will hear: it asks its peers for a newer copy, and stops if that has retired it.
//! If that has lost it, it keeps its own, and asks to be taken back (D11).

use std::sync::Arc;
use std::time::Duration;

use viewsync::directory::{Offer, REPORT_EVERY};

use super::keeper::{Hearing, Keeper};
use super::remote::ManagedFleet;

/// When a controller fails, every server is unheard at once, and each search is a dozen TLS handshakes.
const WAIT_PER_SERVER: Duration = Duration::from_millis(30);

/// An empty disk's fleet file may be from long ago, and a directory that is down cannot tell it so.
pub(super) async fn borrow_a_copy(keeper: Arc<Keeper>) {
    let me = keeper.server.name();
    while keeper.record().is_none() {
        if keeper.server.fleet().is_managed()
            && let Some(found) = ManagedFleet::copied(&keeper.client(), &[]).await
            && let record = found.record()
            && !record.lacks(me)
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
        let servers = keeper.server.fleet().servers().len();
        tokio::time::sleep(WAIT_PER_SERVER.mul_f64(servers as f64 * fastrand::f64())).await;
        if *keeper.hearing.borrow() == Hearing::Heard {
            continue;
        }
        let Some(own) = keeper.record() else { return };
        let mut newest = ManagedFleet::newest_copy(keeper.client(), own.clone()).await;
        if let Some(entry) = own.description().servers.get(me).filter(|_| newest.lacks(me)) {
            let mut fleet = ManagedFleet::at(keeper.client(), newest);
            if let Err(why) = fleet.take_back(me, entry).await {
                tracing::warn!(
                    "the fleet's record has lost this server, and cannot take it back: {why}"
                );
                tokio::time::sleep(REPORT_EVERY).await;
                continue;
            }
            newest = fleet.record().clone();
        }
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
