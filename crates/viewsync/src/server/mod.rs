//! One process's part in a fleet.

mod reload;
mod start;

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;
use viewsync_proto::{ForceError, GroupConfig, GroupStatus, Name, PeerStatus, Phase};

use crate::answer::Answer;
use crate::app_state::AppState;
use crate::config::{Fleet, Plaintext};
use crate::data_dir::DataDir;
use crate::error::Error;
use crate::events::Events;
use crate::group::Group;
use crate::net::Network;
use crate::state::Hold;
use crate::tls::Credentials;
pub use start::ServerBuilder;

/// How long the node honours a `force`.
const FORCE_LIMIT: Duration = Duration::from_secs(10);
const FORCE_CHECK_EVERY: Duration = Duration::from_millis(20);

/// A running server, which takes part in any number of groups over one connection to each peer.
///
/// Clones share it. It shuts down when they, and every [`Group`] and [`Events`], have been dropped.
#[derive(Clone)]
pub struct Server(Arc<Inner>);

struct Inner {
    name: Name,
    local_addr: SocketAddr,
    hold: Hold,
    fleet: watch::Sender<Arc<Fleet>>,
    network: Arc<Network>,
    data_dir: Option<DataDir>,
    stopped: Answer<()>,
}

/// Everything that one server knows of how its groups are doing.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// The cluster's name.
    pub cluster: Name,
    /// The server's name.
    pub server: Name,
    /// The groups that it has joined.
    pub groups: Vec<GroupStatus>,
    /// The servers that it shares them with.
    pub peers: Vec<PeerStatus>,
    /// Who may use plain text at its ports, or `None` if it has no TLS.
    pub tls: Option<Plaintext>,
    /// What the application has [reported](Group::report), for each group where it is not just serving.
    #[serde(default)]
    pub app_states: BTreeMap<Name, AppState>,
}

impl Server {
    /// Starts to take part in a group. The server finds the others, fetches the state, and joins
    /// again whenever it is excluded; [`Events`] tells the story.
    pub fn join(&self, group: &str) -> Result<(Group, Events), Error> {
        let unknown = || Error::UnknownGroup(group.to_owned());
        let name = self.fleet().group(group).ok_or_else(unknown)?.name.clone();
        let remembered = self.0.data_dir.as_ref().and_then(|dir| dir.recall(&name));
        let spill = self.0.data_dir.as_ref().map(DataDir::spill);

        let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
        // Read again under the lock, so that a reload cannot pass this group by.
        let fleet = self.fleet();
        let spec = fleet.group(group).ok_or_else(unknown)?;
        let (roster, delivery) = (spec.roster.clone(), spec.delivery);
        let config = GroupConfig { name: name.clone(), roster, delivery, remembered, spill };
        let (id, signals) = state.join(self.0.hold.now(), config)?;
        let group = Group::new(self.0.hold.clone(), id, name, signals);
        Ok((group.clone(), Events::new(group)))
    }

    /// This server's name.
    pub fn name(&self) -> &Name {
        &self.0.name
    }

    /// Where it listens for peers.
    pub fn local_addr(&self) -> SocketAddr {
        self.0.local_addr
    }

    /// The fleet, as last loaded.
    pub fn fleet(&self) -> Arc<Fleet> {
        self.0.fleet.borrow().clone()
    }

    /// Changes with each [`Server::reload`], so that the application can join new groups.
    pub fn watch_fleet(&self) -> watch::Receiver<Arc<Fleet>> {
        self.0.fleet.subscribe()
    }

    /// This server's certificate, for its other ports. `None` if the fleet does not use TLS.
    pub fn credentials(&self) -> Option<&Credentials> {
        self.0.network.credentials.as_ref()
    }

    /// How each group is doing, and whom it is waiting for.
    pub fn status(&self) -> ServerStatus {
        let (groups, mut peers, app_states) =
            self.0.hold.lock().map_or_else(Default::default, |mut state| {
                let now = self.0.hold.now();
                (state.node.status(now), state.node.peers(now), state.app_states())
            });
        for peer in peers.iter_mut().filter(|peer| !peer.connected) {
            peer.problem = self.0.network.problems.of(&peer.server).or(peer.problem.take());
        }
        let fleet = self.fleet();
        let (cluster, tls) =
            (fleet.cluster().clone(), fleet.tls_dir().map(|_| fleet.allow_plaintext()));
        ServerStatus { cluster, server: self.0.name.clone(), groups, peers, tls, app_states }
    }

    /// Forms a group anew without servers that are gone for good, and waits until this server is
    /// in the new primary. Every other server of the roster must answer, and the group's [`Events`]
    /// must be read meanwhile.
    ///
    /// Whatever only the gone servers held is lost. If one of them is in fact alive and merely cut
    /// off, there can be two primaries.
    pub async fn force(&self, group: &str, gone: &[Name]) -> Result<(), Error> {
        {
            let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
            let joined = state.joined().into_iter().find(|(_, name)| &**name == group);
            let (id, _) = joined.ok_or(ForceError::NotJoined)?;
            state.node.force(self.0.hold.now(), id, gone.to_vec())?;
        }
        let deadline = Instant::now() + FORCE_LIMIT;
        loop {
            tokio::time::sleep(FORCE_CHECK_EVERY).await;
            let status = self.status().groups.into_iter().find(|status| &*status.group == group);
            match status.ok_or(ForceError::NotJoined)? {
                status if status.phase == Phase::Primary => return Ok(()),
                status if Instant::now() >= deadline => {
                    return Err(Error::NotFormed(status.waiting_for));
                }
                _ => {}
            }
        }
    }

    /// [Leaves](Group::leave) every group, and then closes the server's sockets. Keep reading each
    /// group's [`Events`] meanwhile.
    pub async fn shutdown(&self) {
        if let Some(mut state) = self.0.hold.lock() {
            state.close(self.0.hold.now());
        }
        self.0.stopped.clone().await;
    }
}

impl fmt::Debug for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Server").field("name", &self.0.name).finish_non_exhaustive()
    }
}
