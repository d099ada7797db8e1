//! Changing the fleet under a running server.

use std::collections::BTreeSet;
use std::sync::Arc;

use viewsync_proto::{MAX_MEMBERS, Name};

use super::Server;
use crate::config::{Fleet, Plaintext, ServerSpec};
use crate::error::Error;
use crate::net;
use crate::tls::Credentials;

impl Server {
    /// Takes up a new fleet: its servers and groups, and whatever certificates are now in its TLS
    /// directory. After an error nothing has changed.
    ///
    /// A group's roster and settings are only asked for here. The group moves to them, by view
    /// changes, once its members ask for the same; [`Server::status`] says whom that waits for. A group
    /// that the fleet leaves out keeps running until it is [removed](Server::remove). A new one is not
    /// joined until the application asks: see [`Server::watch_fleet`].
    ///
    /// It blocks while it reads the certificates. So with TLS, call it off the server's runtime, or use
    /// [`Server::reload_with`].
    pub fn reload(&self, fleet: impl Into<Arc<Fleet>>) -> Result<(), Error> {
        let new: Arc<Fleet> = fleet.into();
        self.check_reload(&new)?;
        let read = new.tls_dir().map(|dir| Credentials::load(dir, new.cluster(), self.name()));
        self.reload_with(new, read.transpose()?)
    }

    /// Like [`Server::reload`], but opens no file. Without new credentials, it keeps those that it has.
    ///
    /// # Panics
    ///
    /// If they are another server's.
    pub fn reload_with(
        &self,
        fleet: impl Into<Arc<Fleet>>,
        credentials: Option<Credentials>,
    ) -> Result<(), Error> {
        let new: Arc<Fleet> = fleet.into();
        self.check_reload(&new)?;
        if let Some((ours, read)) = self.credentials().zip(credentials) {
            ours.replace_with(&read);
        }
        self.0.network.learn_addresses(&new);
        self.0.past_files.add(&new);
        self.renew_warrants(&new);
        let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
        for (id, group) in state.joined() {
            // Cannot fail: the fleet has checked its groups.
            state.node.want(self.0.hold.now(), id, new.configuration(&group))?;
            state.node.set_first_start(id, new.first_start(&group));
        }
        self.brief_node(&mut state, &new);
        self.0.fleet.send_replace(new);
        drop(state);
        self.0.news.notify_one();
        // Read afresh, since a later reload may have got here first.
        self.0.published.send_modify(|published| *published = self.fleet());
        Ok(())
    }

    /// Whether [`Server::reload`] would take this fleet, but for its certificates. Nothing changes.
    pub fn check_reload(&self, new: &Fleet) -> Result<(), Error> {
        if self.credentials().is_none() && new.tls_dir().is_some() {
            return Err(Error::TlsNeedsRestarts);
        }
        if let Some(other) = moves_along(&self.fleet(), new, self.name()) {
            return Err(Error::AddressesChangeTogether(other));
        }
        if let Some(key) = fixed_key_that_differs(&self.fleet(), new, self.name()) {
            return Err(Error::NeedsRestart(key));
        }
        super::check_data_dir(new, self.name(), self.0.data_dir.as_ref())?;
        if !net::is_allowed(new, self.local_addr()) {
            return Err(Error::Unprotected(self.local_addr()));
        }
        let mut in_memory = Vec::new();
        for status in self.status().groups {
            let format = status.configuration.as_ref().map(|it| it.format).unwrap_or_default();
            if new.named_format().is_some_and(|it| it < format) {
                return Err(Error::FormatCannotFall(status.group, format));
            }
            let wanted = new.group(&status.group).into_iter().flat_map(|spec| &spec.roster);
            let agreed = status.configuration.iter().flat_map(|it| &it.roster);
            if agreed.chain(wanted).collect::<BTreeSet<_>>().len() > MAX_MEMBERS {
                return Err(Error::MoveTooLarge(status.group));
            }
            if status.configuration.is_some_and(|it| !it.durable) {
                in_memory.push(status.group);
            }
        }
        self.check_room_for_logs(new, in_memory)
    }

    /// The groups would only wait for room. This tells the operator at once, as far as their sizes are known.
    fn check_room_for_logs(&self, new: &Fleet, mut groups: Vec<Name>) -> Result<(), Error> {
        let asks_for_log = |fleet: &Fleet, group: &Name| {
            fleet.groups_of(self.name()).any(|it| it.name == *group && it.durable == Some(true))
        };
        groups.retain(|it| asks_for_log(new, it) && !asks_for_log(&self.fleet(), it));
        let Some((dir, first)) = self.0.data_dir.as_ref().zip(groups.first()) else {
            return Ok(());
        };
        let state = self.0.hold.lock().ok_or(Error::Stopped)?;
        let sizes = groups.iter().map(|it| (it.clone(), state.snapshot_bytes(it))).collect();
        drop(state);
        if dir.lacks_room_for_logs(&sizes) {
            Err(Error::NoRoomForLog(first.clone()))
        } else {
            Ok(())
        }
    }
}

/// Another server whose address changes, if this one would have to be restarted for its own.
fn moves_along(old: &Fleet, new: &Fleet, me: &str) -> Option<Name> {
    let (was, will_be) = (old.server(me)?, new.server(me)?);
    let restarts =
        was.address != will_be.address && was.listen_address() != will_be.listen_address();
    let moves = |it: &&ServerSpec| {
        &*it.name != me && old.server(&it.name).is_some_and(|was| was.address != it.address)
    };
    new.servers().iter().find(moves).filter(|_| restarts).map(|it| it.name.clone())
}

fn fixed_key_that_differs(old: &Fleet, new: &Fleet, me: &str) -> Option<String> {
    let listens = [old, new].map(|fleet| fleet.server(me).map(ServerSpec::listen_address));
    if old.cluster() != new.cluster() {
        Some("`cluster`".to_owned())
    } else if old.settings().group_budget_mib != new.settings().group_budget_mib {
        Some("`settings.group_budget_mib`".to_owned())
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
        None
    }
}
