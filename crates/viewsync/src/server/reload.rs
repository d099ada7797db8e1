//! Changing the fleet under a running server.

use std::sync::Arc;

use super::Server;
use crate::config::{Fleet, Plaintext, ServerSpec};
use crate::error::Error;
use crate::net;

impl Server {
    /// Takes up a new fleet: its servers, rosters and groups, and whatever certificates are now in
    /// its TLS directory. After an error nothing has changed.
    ///
    /// A group that no longer lists this server is left. A new one is not joined until the
    /// application asks: see [`Server::watch_fleet`]. A server must be in every roster server's fleet
    /// before it can be admitted, and should stay there until it has left.
    pub fn reload(&self, fleet: impl Into<Arc<Fleet>>) -> Result<(), Error> {
        let new: Arc<Fleet> = fleet.into();
        if self.credentials().is_none() && new.tls_dir().is_some() {
            return Err(Error::TlsNeedsRestarts);
        }
        if let Some(key) = fixed_key_that_differs(&self.fleet(), &new, self.name()) {
            return Err(Error::NeedsRestart(key));
        }
        if !net::is_allowed(&new, self.local_addr()) {
            return Err(Error::Unprotected(self.local_addr()));
        }
        if let (Some(credentials), Some(dir)) = (self.credentials(), new.tls_dir()) {
            credentials.reload(dir)?;
        }

        let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
        let now = self.0.hold.now();
        for (id, group) in state.joined() {
            match new.group(&group).filter(|spec| spec.lists(self.name())) {
                // Cannot fail: the roster lists this server, and the fleet has checked its length.
                Some(spec) => state.node.set_roster(now, id, spec.roster.clone())?,
                None => state.leave(now, id),
            }
        }
        self.0.fleet.send_replace(new);
        Ok(())
    }
}

fn fixed_key_that_differs(old: &Fleet, new: &Fleet, me: &str) -> Option<String> {
    let listens = [old, new].map(|fleet| fleet.server(me).map(ServerSpec::listen_address));
    if old.cluster() != new.cluster() {
        Some("`cluster`".to_owned())
    } else if old.settings() != new.settings() {
        Some("[settings]".to_owned())
    } else if old.tls_dir().is_some() != new.tls_dir().is_some() {
        Some("whether there is a [tls] table".to_owned())
    } else if old.allow_plaintext() == Plaintext::Everyone
        && new.allow_plaintext() != Plaintext::Everyone
    {
        // Only a restart ends every connection that was let in without a certificate.
        Some("`tls.allow_plaintext = \"everyone\"`".to_owned())
    } else if matches!(listens, [Some(old), Some(new)] if old != new) {
        Some(format!("the address that server {me} listens on"))
    } else {
        new.groups_of(me)
            .find(|spec| {
                old.group(&spec.name)
                    .is_some_and(|old| old.lists(me) && old.delivery != spec.delivery)
            })
            .map(|spec| format!("`groups.{}.delivery`", spec.name))
    }
}
