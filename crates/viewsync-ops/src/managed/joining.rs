//! Joining a managed fleet by a seed address.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use viewsync::directory::{Record, ServerEntry};
use viewsync::tls::{Credentials, Revocations};
use viewsync::{Fleet, Name};

use super::remote::{ManagedFleet, PATIENCE};
use crate::client::Client;
use crate::client::directory::Command;
use crate::error::Error;
use crate::files::{self, Secrets};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// What a start gives its peers to answer. Its own copy may have an address that has since been corrected.
const GLANCE: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// The flags with which a server joins a managed fleet that does not list it yet.
#[derive(Debug, Clone, Default, clap::Args)]
#[command(next_help_heading = "Joining a managed fleet")]
pub struct JoinArgs {
    /// The operator port of any of its servers. The fleet file then needs only `cluster`, [tls] and [auth]
    #[arg(long = "seed", value_delimiter = ',', value_name = "HOST:PORT")]
    seeds: Vec<String>,
    /// What this server's peers will dial
    #[arg(long, requires_all = ["seeds", "http"], value_name = "HOST:PORT")]
    address: Option<String>,
    /// Where it will serve operators
    #[arg(long, requires = "address", value_name = "HOST:PORT")]
    http: Option<String>,
    /// Where it will serve clients
    #[arg(long, requires = "address", value_name = "HOST:PORT")]
    client: Option<String>,
    /// Where a cache will serve Redis Cluster clients
    #[arg(long, requires = "address", value_name = "HOST:PORT")]
    cluster: Option<String>,
    /// What it fails together with
    #[arg(long, requires = "address")]
    rack: Option<String>,
}

impl JoinArgs {
    pub(crate) fn has_seeds(&self) -> bool {
        !self.seeds.is_empty()
    }

    fn entry(&self) -> Option<ServerEntry> {
        let JoinArgs { seeds: _, address, http, client, cluster, rack } = self.clone();
        Some(ServerEntry { address: address?, http, client, cluster, rack })
    }

    /// The revocations that a server starts with: those in its own files, and those of the others that answer at once.
    pub(crate) async fn revocations(
        &self,
        local: &Fleet,
        own: Option<&Arc<Record>>,
        data_dir: Option<PathBuf>,
    ) -> Result<Option<Revocations>, Error> {
        let local = local.clone();
        let asking = files::read(Secrets::FILES, move || {
            let known = viewsync::read_revocations(&local, data_dir.as_deref())?;
            Ok((Client::knowing(local.into(), None, known.clone(), GLANCE)?, known))
        });
        let (client, known) = asking.await?;
        client.with_seeds(&self.ports(own)).learn_revocations().await;
        Ok(known)
    }

    /// The operator ports that it knows of, but for those in its file.
    fn ports(&self, own: Option<&Arc<Record>>) -> Vec<String> {
        let listed = own.iter().flat_map(|it| it.description().servers.values());
        let all = listed.filter_map(|it| it.http.as_ref()).chain(&self.seeds);
        BTreeSet::from_iter(all).into_iter().cloned().collect()
    }

    /// A record to start from in place of its own, if it needs one or a seed or a peer has a newer.
    ///
    /// A server that the record lists never needs the directory, and needs no seed if it has a copy.
    pub(crate) async fn record(
        &self,
        local: &Fleet,
        me: &Name,
        own: Option<&Arc<Record>>,
        known: Option<Revocations>,
    ) -> Result<Option<Arc<Record>>, Error> {
        let entry = self.entry();
        // The rack is the operator's to change afterwards.
        let lists_me = |record: &Record| {
            let listed = record.description().servers.get(me).filter(|_| !record.is_retired(me));
            listed.is_some_and(|it| {
                entry
                    .as_ref()
                    .is_none_or(|ours| *it == ServerEntry { rack: it.rack.clone(), ..ours.clone() })
            })
        };
        let can_start = own.is_some_and(|it| lists_me(it));
        let asks_peers = !self.has_seeds() || can_start && entry.is_some();
        let (local, name) = (local.clone(), me.clone());
        let client = files::read(Secrets::FILES, move || {
            // A server that could never talk to its peers must not be added.
            local
                .tls_dir()
                .map(|dir| Credentials::load(dir, local.cluster(), &name))
                .transpose()?;
            let token = local.auth().operator_token()?;
            let timeout = if asks_peers { GLANCE } else { REQUEST_TIMEOUT };
            Client::knowing(local.into(), token, known, timeout)
        });
        let (client, deadline) =
            (client.await?.with_seeds(&self.ports(own)), Instant::now() + PATIENCE);
        // One that has lost this server takes it back once it runs.
        let is_usable = |it: &Arc<Record>| !it.lacks(me);
        if let Some(own) = own.filter(|_| asks_peers) {
            let newest = timeout(3 * GLANCE, ManagedFleet::newest_copy(client, own.clone())).await;
            return Ok(newest.ok().filter(|it| it.version() != own.version()).filter(is_usable));
        }
        let mut fleet = loop {
            match ManagedFleet::copied(&client, &self.seeds).await {
                Some(fleet) => break fleet,
                None if can_start => return Ok(None),
                None if Instant::now() < deadline => sleep(RETRY_AFTER).await,
                None => return Err(ManagedFleet::why_not_found(&client, &self.seeds).await),
            }
        };
        if own.is_some_and(is_usable) && !is_usable(fleet.record()) {
            if can_start {
                return Ok(None);
            } else if let Some(entry) = &entry {
                fleet.take_back(me, entry).await?;
            }
        }
        if !lists_me(fleet.record()) {
            let unlisted = || {
                Error::Directory(format!(
                    "the fleet has no server {me}: give its --address and --http"
                ))
            };
            fleet.change(Command::Join(me.clone(), entry.clone().ok_or_else(unlisted)?)).await?;
        }
        Ok(Some(fleet.record().clone())
            .filter(|it| own.is_none_or(|own| own.version() < it.version())))
    }
}
