//! Keeping the lists of revoked certificates, and passing them to every peer that this server meets.
//!
//! So a server that was away at a revocation learns of it from the first peer that knows. While no
//! certificate has been revoked, nothing is sent or written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::Instant;
use viewsync_proto::Name;

use super::kept::Kept;
use crate::channel::Channel;
use crate::data_dir::DataDir;
use crate::error::Error;
use crate::state::Hold;
use crate::tls::Credentials;

const CHANNEL: &str = "viewsync: revocations";
/// Telling a peer may dial it, which is another meeting. So after this many failures in a row it is left alone for a while.
const MOST_FAILURES: u8 = 3;
const LEFT_ALONE_FOR: Duration = Duration::from_secs(30);

pub(super) struct RevocationFile {
    kept: Arc<Kept<Vec<Vec<u8>>>>,
    credentials: Credentials,
}

impl RevocationFile {
    /// The certificates' own directory may be read-only, so what peers have told it is in its data directory.
    pub fn open(dir: Option<&DataDir>, credentials: Credentials) -> Result<RevocationFile, Error> {
        let kept = Kept::<Vec<Vec<u8>>>::open(dir, "known-revocations.json")?;
        // One that no authority has signed is from before a change of authority.
        kept.list().iter().for_each(|it| _ = credentials.revocations().add(it));
        Ok(RevocationFile { kept, credentials })
    }

    /// Until the server has stopped.
    pub fn tend(self, hold: Hold, me: Name) -> impl Future<Output = Option<()>> {
        let (channel, mut inbox) = Channel::open(hold.clone(), me, CHANNEL);
        let mut changes = self.credentials.revocations().changes();
        let (mut telling, mut failures) = (JoinSet::new(), BTreeMap::<Name, (u8, Instant)>::new());
        async move {
            self.save();
            loop {
                let mut peers = BTreeSet::new();
                tokio::select! {
                    request = inbox.next() => {
                        let request = request?;
                        let _ = self.credentials.revocations().add(&request.payload);
                        request.reply("");
                    }
                    () = changes.next() => {
                        tracing::warn!("the list of revoked certificates has changed");
                        self.save();
                        let known = hold.lock()?.node.peers(hold.now());
                        peers.extend(known.into_iter().filter(|it| it.connected).map(|it| it.server));
                    }
                    met = self.credentials.next_met() => peers = met,
                    Some(Ok((peer, is_told))) = telling.join_next() => match is_told {
                        true => drop(failures.remove(&peer)),
                        false => {
                            let count = failures.get(&peer).map_or(0, |it| it.0).saturating_add(1);
                            failures.insert(peer, (count, Instant::now()));
                        }
                    },
                }
                failures.retain(|_, (_, at)| at.elapsed() < LEFT_ALONE_FOR);
                let revocations = self.credentials.revocations();
                peers.retain(|it| {
                    !revocations.covers_name(it)
                        && failures.get(it).is_none_or(|it| it.0 < MOST_FAILURES)
                });
                for peer in peers {
                    telling.spawn(tell(channel.clone(), peer, revocations.lists()));
                }
            }
        }
    }

    fn save(&self) {
        let lists =
            Vec::from_iter(self.credentials.revocations().lists().iter().map(|it| it.to_vec()));
        if std::mem::replace(&mut *self.kept.list(), lists.clone()) != lists {
            self.kept.save_soon();
        }
    }
}

async fn tell(channel: Channel, peer: Name, lists: Vec<Arc<[u8]>>) -> (Name, bool) {
    let mut is_told = true;
    for list in lists {
        is_told &= channel.ask(&peer, Bytes::from_owner(list)).await.is_ok();
    }
    (peer, is_told)
}
