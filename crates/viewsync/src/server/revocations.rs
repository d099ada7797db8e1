//! Keeping the lists of revoked certificates, and passing them on.
//!
//! A peer is told until it has answered, and it answers once they are on its disk. So a server that was away
//! at a revocation learns of it when it is back. While no certificate has been revoked, nothing is sent or written.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;
use viewsync_proto::Name;

use super::Server;
use super::kept::Kept;
use crate::channel::Channel;
use crate::config::Fleet;
use crate::data_dir::DataDir;
use crate::error::Error;
use crate::state::Hold;
use crate::tls::{Credentials, Revocations};

const FILE: &str = "known-revocations.json";
const CHANNEL: &str = "viewsync: revocations";
/// Besides the peers that it meets, a server tells this many that follow it in the fleet. So one that shares
/// no group with any is told too, and a large fleet does not dial every pair.
const NEIGHBOURS: usize = 16;
/// Further requests wait in the inbox, which has a limit.
const MOST_IN_HAND: usize = 64;
const SHORTEST_REST: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_secs(5);

/// The revocations that a process starts with: those in the fleet's `ca.crl`, and those that a server has kept
/// in this data directory. It is `None` without TLS, and it blocks on the disk.
pub fn read_revocations(
    fleet: &Fleet,
    data_dir: Option<&Path>,
) -> Result<Option<Revocations>, Error> {
    let Some(certificates) = fleet.tls_dir() else { return Ok(None) };
    let known = Revocations::load(certificates, fleet.cluster())?;
    let Some(dir) = data_dir else { return Ok(Some(known)) };
    // The server says what is wrong with a file that cannot be read, as it opens that.
    let kept = std::fs::read(dir.join(FILE)).unwrap_or_default();
    known.learn(serde_json::from_slice::<Vec<Vec<u8>>>(&kept).unwrap_or_default());
    Ok(Some(known))
}

impl Server {
    /// Takes signed lists of revoked certificates, in DER, and returns once they are in its data directory.
    /// They are in force, and are passed on, even if that fails.
    pub async fn revoke(&self, lists: &[impl AsRef<[u8]>]) -> Result<(), String> {
        self.0.revocations.as_ref().ok_or("this server has no TLS")?.take(lists).await
    }
}

#[derive(Clone)]
pub(super) struct RevocationFile {
    kept: Arc<Kept<Vec<Vec<u8>>>>,
    /// What the file is known to have.
    on_disk: Arc<tokio::sync::Mutex<Vec<Vec<u8>>>>,
    credentials: Credentials,
}

impl RevocationFile {
    /// The certificates' own directory may be read-only, so what peers have told it is in its data directory.
    pub fn open(dir: Option<&DataDir>, credentials: Credentials) -> Result<RevocationFile, Error> {
        let kept = Kept::<Vec<Vec<u8>>>::open(dir, FILE)?;
        credentials.revocations().learn(kept.list().iter());
        Ok(RevocationFile { kept, on_disk: Arc::default(), credentials })
    }

    async fn take(&self, lists: &[impl AsRef<[u8]>]) -> Result<(), String> {
        let known = self.credentials.revocations();
        let added = lists.iter().try_for_each(|it| known.add(it.as_ref()).map(drop));
        added.map_err(|error| error.to_string())?;
        self.save().await
    }

    async fn save(&self) -> Result<(), String> {
        let mut on_disk = self.on_disk.lock().await;
        let lists =
            Vec::from_iter(self.credentials.revocations().lists().iter().map(|it| it.to_vec()));
        if std::mem::replace(&mut *self.kept.list(), lists.clone()) == lists && *on_disk == lists {
            return Ok(());
        }
        let kept = self.kept.clone();
        let saving = tokio::task::spawn_blocking(move || kept.save_now());
        saving.await.map_err(|error| error.to_string())??;
        *on_disk = lists;
        Ok(())
    }

    /// Until the server has stopped.
    pub fn tend(
        self,
        hold: Hold,
        me: Name,
        fleet: watch::Receiver<Arc<Fleet>>,
    ) -> impl Future<Output = Option<()>> {
        let (channel, mut inbox) = Channel::open(hold.clone(), me.clone(), CHANNEL);
        let known = self.credentials.revocations().clone();
        let mut changes = known.changes();
        let mut tellers = Tellers { channel, known, fleet, news: BTreeMap::new() };
        // A disk that hangs must hold up no telling.
        let (mut saving, mut telling) = (JoinSet::new(), JoinSet::new());
        let mut has_changed = true;
        async move {
            loop {
                let mut peers = BTreeSet::new();
                if std::mem::take(&mut has_changed) {
                    let file = self.clone();
                    saving.spawn(async move { drop(file.save().await) });
                    let met = hold.lock()?.node.peers(hold.now());
                    peers.extend(met.into_iter().filter(|it| it.connected).map(|it| it.server));
                    peers.extend(neighbours(&tellers.fleet.borrow(), &me));
                } else {
                    tokio::select! {
                        request = inbox.next(), if saving.len() < MOST_IN_HAND => {
                            let (request, file) = (request?, self.clone());
                            saving.spawn(async move {
                                // One that no authority here has signed would never be taken.
                                file.credentials.revocations().learn([&request.payload]);
                                if file.save().await.is_ok() {
                                    request.reply("");
                                }
                            });
                        }
                        () = changes.next() => {
                            tracing::warn!("the list of revoked certificates has changed");
                            has_changed = true;
                        }
                        met = self.credentials.next_met() => peers = met,
                        Some(_) = saving.join_next() => {}
                        Some(Ok((peer, news))) = telling.join_next() => {
                            peers.extend(tellers.has_more_for(&peer, &news).then_some(peer));
                        }
                    }
                }
                for teller in peers.into_iter().filter_map(|it| tellers.owe(it)) {
                    telling.spawn(teller);
                }
            }
        }
    }
}

fn neighbours(fleet: &Fleet, me: &Name) -> Vec<Name> {
    let mut names = Vec::from_iter(fleet.servers().iter().map(|it| &it.name));
    names.sort_by_key(|it| (*it <= me, *it));
    names.into_iter().filter(|it| *it != me).take(NEIGHBOURS).cloned().collect()
}

/// One task for each peer that has yet to answer.
struct Tellers {
    channel: Channel,
    known: Revocations,
    fleet: watch::Receiver<Arc<Fleet>>,
    /// Tells a task that its peer has been met again, or that there are more lists.
    news: BTreeMap<Name, watch::Sender<()>>,
}

impl Tellers {
    /// The task that will tell this peer, unless it has one.
    fn owe(
        &mut self,
        peer: Name,
    ) -> Option<impl Future<Output = (Name, watch::Receiver<()>)> + use<>> {
        if self.known.is_empty() || self.news.get(&peer).is_some_and(|it| it.send(()).is_ok()) {
            return None;
        }
        let (sender, mut news) = watch::channel(());
        self.news.insert(peer.clone(), sender);
        let (channel, known, fleet) =
            (self.channel.clone(), self.known.clone(), self.fleet.clone());
        Some(async move {
            let mut rest = SHORTEST_REST;
            while !known.covers_name(&peer) && !tell(&channel, &peer, &known).await {
                // Telling may dial it. That meeting is no reason to hurry.
                news.mark_unchanged();
                if timeout(rest, news.changed()).await.is_ok() {
                    rest = SHORTEST_REST;
                } else if rest < LONGEST_REST || fleet.borrow().server(&peer).is_some() {
                    rest = LONGEST_REST.min(2 * rest);
                } else {
                    break;
                }
            }
            (peer, news)
        })
    }

    /// For a task that has ended. Whether news came while it was waiting for its answer.
    fn has_more_for(&mut self, peer: &Name, news: &watch::Receiver<()>) -> bool {
        let has_more = news.has_changed().is_ok_and(|it| it);
        self.news.remove(peer);
        has_more
    }
}

async fn tell(channel: &Channel, peer: &Name, known: &Revocations) -> bool {
    for list in known.lists() {
        if channel.ask(peer, Bytes::from_owner(list)).await.is_err() {
            return false;
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_server_of_a_large_fleet_has_as_many_that_tell_it() {
        let add =
            |fleet: crate::FleetBuilder, it| fleet.server(format!("s{it}"), format!("a:{it}"));
        let fleet = (1..=100).fold(Fleet::builder("c"), add).build().unwrap();
        let mut tellers = BTreeMap::<Name, usize>::new();
        for told in fleet.servers().iter().flat_map(|it| neighbours(&fleet, &it.name)) {
            *tellers.entry(told).or_default() += 1;
        }
        assert_eq!(Vec::from_iter(tellers.into_values()), [NEIGHBOURS; 100]);
    }
}
