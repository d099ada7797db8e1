//! Reading a running server's fleet file again.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use viewsync::{Fleet, Server, Token};

use crate::error::Error;

/// What came of a reload that was not refused.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reloaded {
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

/// The configuration in force, and the means to replace it.
#[derive(Debug)]
pub(crate) struct Reloader {
    server: Server,
    home: Handle,
    file: Option<PathBuf>,
    port: Option<SocketAddr>,
    port_is_from_fleet: bool,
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
            Ok(_) => tracing::info!("reloaded"),
            Err(error) => tracing::error!(%error, "reload refused; the old fleet stays"),
        }
        outcome
    }

    fn try_reload(&mut self) -> Result<Reloaded, Error> {
        let wanted = Fleet::load(self.file.as_ref().ok_or(Error::NoFleetFile)?)?;
        let http = |fleet: &Fleet| fleet.server(self.server.name()).map(|spec| spec.http.clone());
        let moved = http(&wanted).is_some_and(|new| Some(new) != http(&self.server.fleet()));
        if moved && self.port_is_from_fleet {
            return Err(Error::PortMoved);
        }
        let token = operator_token(&wanted, self.port)?;
        wanted.auth().client_token()?;
        let reloaded = Reloaded { fingerprint: fingerprint(&wanted) };
        let _home = self.home.enter();
        self.server.reload(wanted)?;
        self.token = token;
        Ok(reloaded)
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
