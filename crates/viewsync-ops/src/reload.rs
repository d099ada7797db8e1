//! Changing a running server's fleet, safely.
//!
//! The protocol assumes that a server stays on everybody's roster until it has left: otherwise the
//! rest could form a group anew while the ones they no longer ask are carrying on. An operator's
//! file does not reach every server at one instant, so a server that the file drops is kept on the
//! roster here for as long as it may still be a member.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use viewsync::toml::{self, Table};
use viewsync::{Fleet, GroupStatus, Name, Phase, Server, Token, Why};

use crate::error::Error;

/// What came of a reload that was not refused.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reloaded {
    /// For each group, the servers that the file takes off its roster but that have not left yet.
    /// Each comes off by itself once it has.
    pub lingering: BTreeMap<Name, Vec<Name>>,
    /// Of the servers and rosters in the file that was read.
    fingerprint: u32,
}

impl Reloaded {
    /// Whether the file that the server read has the same servers and rosters as this fleet. If
    /// not, the usual reason is that the new file has not reached its machine.
    pub fn agrees_with(&self, fleet: &Fleet) -> bool {
        self.fingerprint == fingerprint(fleet)
    }
}

/// FNV-1a, because unlike the standard library's hash it is the same in every build.
fn fingerprint(fleet: &Fleet) -> u32 {
    let servers = fleet.servers().iter().map(|spec| format!("{} {};", spec.name, spec.address));
    let groups =
        fleet.groups().iter().map(|spec| format!("{} {};", spec.name, spec.roster.join(" ")));
    (servers.chain(groups).flat_map(String::into_bytes))
        .fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

type Lingering = BTreeMap<Name, Vec<Name>>;

/// The configuration in force, and the means to replace it.
#[derive(Debug)]
pub(crate) struct Reloader {
    server: Server,
    home: Handle,
    file: Option<PathBuf>,
    port: Option<SocketAddr>,
    port_is_from_fleet: bool,
    /// The fleet as the file has it, while the server runs one with lingering servers put back.
    wanted: Option<(Arc<Fleet>, Lingering)>,
    token: Option<Token>,
    refused: bool,
}

impl Reloader {
    pub(crate) fn new(
        server: &Server,
        home: &Handle,
        file: Option<PathBuf>,
        port: Option<SocketAddr>,
        port_is_from_fleet: bool,
    ) -> Result<Reloader, Error> {
        Ok(Reloader {
            token: operator_token(&server.fleet(), port)?,
            server: server.clone(),
            home: home.clone(),
            file,
            port,
            port_is_from_fleet,
            wanted: None,
            refused: false,
        })
    }

    /// What operators must present, if anything.
    pub(crate) fn token(&self) -> Option<Token> {
        self.token.clone()
    }

    /// Whether the latest reload was refused.
    pub(crate) fn refused(&self) -> bool {
        self.refused
    }

    /// Reads the fleet file, tokens and certificates again. After an error nothing has changed.
    pub(crate) fn reload(&mut self) -> Result<Reloaded, Error> {
        let outcome = self.try_reload();
        self.refused = outcome.is_err();
        match &outcome {
            Ok(Reloaded { lingering, .. }) if lingering.is_empty() => tracing::info!("reloaded"),
            Ok(Reloaded { lingering, .. }) => {
                tracing::info!(?lingering, "reloaded; some stay on rosters until they have left");
            }
            Err(error) => tracing::error!(%error, "reload refused; the old fleet stays"),
        }
        outcome
    }

    fn try_reload(&mut self) -> Result<Reloaded, Error> {
        let wanted = Arc::new(Fleet::load(self.file.as_ref().ok_or(Error::NoFleetFile)?)?);
        let http = |fleet: &Fleet| fleet.server(self.server.name()).map(|spec| spec.http.clone());
        let moved = http(&wanted).is_some_and(|new| Some(new) != http(&self.server.fleet()));
        if moved && self.port_is_from_fleet {
            return Err(Error::PortMoved);
        }
        let token = operator_token(&wanted, self.port)?;
        wanted.auth().client_token()?;
        let lingering = lingering(&wanted, self.server.name(), &self.server.status().groups);
        let reloaded = Reloaded { lingering, fingerprint: fingerprint(&wanted) };
        self.apply(wanted, &reloaded.lingering)?;
        self.token = token;
        Ok(reloaded)
    }

    /// Takes lingering servers off the rosters once they have left.
    pub(crate) fn trim_rosters(&mut self, groups: &[GroupStatus]) {
        let Some((wanted, before)) = &self.wanted else { return };
        let now = lingering(wanted, self.server.name(), groups);
        if now == *before {
            return;
        }
        match self.apply(wanted.clone(), &now) {
            Ok(()) => tracing::info!(lingering = ?now, "rosters trimmed"),
            Err(error) => {
                tracing::error!(%error, "rosters could not be trimmed; reload to try again");
                (self.wanted, self.refused) = (None, true);
            }
        }
    }

    fn apply(&mut self, wanted: Arc<Fleet>, lingering: &Lingering) -> Result<(), Error> {
        let _home = self.home.enter();
        if lingering.is_empty() {
            self.server.reload(wanted)?;
            self.wanted = None;
        } else {
            self.server.reload(put_back(&wanted, &self.server.fleet(), lingering)?)?;
            self.wanted = Some((wanted, lingering.clone()));
        }
        Ok(())
    }
}

/// Reads the operators' token, and checks that the fleet guards a port at this address well enough.
fn operator_token(fleet: &Fleet, port: Option<SocketAddr>) -> Result<Option<Token>, Error> {
    let Some(port) = port else { return Ok(None) };
    let token = fleet.auth().operator_token()?;
    let guarded = token.is_some() && fleet.tls_dir().is_some();
    if guarded || fleet.insecure() || port.ip().to_canonical().is_loopback() {
        Ok(token)
    } else {
        Err(Error::Exposed(port))
    }
}

/// The servers that `wanted` drops from groups which `me` stays in, and that may yet be members.
fn lingering(wanted: &Fleet, me: &str, groups: &[GroupStatus]) -> Lingering {
    let of_group = |status: &GroupStatus| {
        let spec = wanted.group(&status.group).filter(|spec| spec.lists(me))?;
        let dropped = status.roster.iter().filter(|server| !spec.lists(server));
        let kept: Vec<_> =
            dropped.filter(|server| may_be_member(status, server)).cloned().collect();
        (!kept.is_empty()).then(|| (status.group.clone(), kept))
    };
    groups.iter().filter_map(of_group).collect()
}

fn may_be_member(status: &GroupStatus, server: &Name) -> bool {
    let why = status.waiting_for.iter().find(|wait| wait.server == *server).map(|wait| wait.why);
    let in_view = status.view.iter().flat_map(|view| &view.members).any(|m| m.server == *server);
    match (why, status.phase) {
        (Some(Why::Crashed), _) | (_, Phase::Left) => false,
        // Without a primary to go by, a silent server may be in one that cannot be seen from here.
        (Some(Why::Silent), Phase::Seeking | Phase::Minority) => true,
        _ => in_view,
    }
}

/// `wanted`, with the lingering servers as `running` describes them.
fn put_back(wanted: &Fleet, running: &Fleet, lingering: &Lingering) -> Result<Fleet, Error> {
    const WELL_FORMED: &str = "a fleet writes itself as TOML, with its servers and rosters";
    let table = |fleet: &Fleet| toml::from_str::<Table>(&fleet.to_toml()).expect(WELL_FORMED);
    let (mut merged, running) = (table(wanted), table(running));
    for (group, servers) in lingering {
        for server in servers.iter().map(|server| &**server) {
            let Some(entry) = running["servers"].get(server) else { continue };
            let listed = merged["servers"].as_table_mut().expect(WELL_FORMED);
            listed.entry(server).or_insert_with(|| entry.clone());
            let roster = merged["groups"][&**group]["roster"].as_array_mut().expect(WELL_FORMED);
            roster.push(server.into());
        }
    }
    Ok(Fleet::from_toml(&merged.to_string())?)
}
