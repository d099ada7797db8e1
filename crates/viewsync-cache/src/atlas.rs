//! What this server knows of which groups exist, which keys they hold, and where they are.
//!
//! Each server reports only the groups that it is in itself, so a group that has been removed is
//! forgotten. The last report of a server that has gone silent is kept.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use viewsync::{Fleet, Identity, Name};

use crate::layout::Share;

/// A group that has started, according to a server of its roster.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    /// Two groups of one name are as much rivals as any others.
    pub identity: Identity,
    pub share: Share,
    /// False if the server only remembers the group from before a restart.
    pub has_keys: bool,
    /// Whether it has begun to serve its keys: see [`crate::opening`].
    pub is_open: bool,
    /// Why it has not, if that is known.
    pub obstacle: Option<String>,
}

/// What one server says of itself.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub holdings: BTreeMap<Name, Holding>,
    /// The `client` addresses in its fleet file, if the asker's file has other servers.
    pub addresses: BTreeMap<Name, String>,
}

/// A group's holding, and the server that it was heard from.
#[derive(Clone)]
pub struct Sighting {
    pub server: Name,
    pub holding: Holding,
}

#[derive(Default)]
pub struct Atlas {
    /// By server, this one included.
    reports: watch::Sender<BTreeMap<Name, Report>>,
}

impl Atlas {
    pub fn watch(&self) -> watch::Receiver<impl Sized + Send + Sync + use<>> {
        self.reports.subscribe()
    }

    pub fn record(&self, server: &Name, report: Report) {
        self.reports.send_if_modified(|reports| {
            reports.insert(server.clone(), report.clone()).is_none_or(|old| old != report)
        });
    }

    /// Records what one server holds of one group.
    pub fn record_holding(&self, server: &Name, group: &Name, holding: Option<Holding>) {
        let mut report = self.report_of(server);
        match holding {
            Some(holding) => report.holdings.insert(group.clone(), holding),
            None => report.holdings.remove(group),
        };
        self.record(server, report);
    }

    pub fn forget_all_but(&self, is_kept: impl Fn(&Name) -> bool) {
        self.reports.send_if_modified(|reports| {
            let before = reports.len();
            reports.retain(|server, _| is_kept(server));
            reports.len() < before
        });
    }

    pub fn report_of(&self, server: &Name) -> Report {
        self.reports.borrow().get(server).cloned().unwrap_or_default()
    }

    /// Every group that is known to have started. Word that one is open counts for most, and then
    /// the word of the server `me`.
    pub fn groups(&self, me: &Name) -> BTreeMap<Name, Sighting> {
        let weight = |server: &Name, holding: &Holding| (holding.is_open, server == me);
        let mut groups = BTreeMap::<Name, Sighting>::new();
        for (server, report) in &*self.reports.borrow() {
            for (group, holding) in &report.holdings {
                let best = groups.get(group).map(|it| weight(&it.server, &it.holding));
                if best < Some(weight(server, holding)) {
                    let sighting = Sighting { server: server.clone(), holding: holding.clone() };
                    groups.insert(group.clone(), sighting);
                }
            }
        }
        groups
    }

    /// The groups that hold some of these keys, other than the one with this name and, if it has one
    /// yet, this identity. Open ones come first.
    pub fn rivals(
        &self,
        group: &Name,
        identity: Option<Identity>,
        share: &Share,
    ) -> Vec<(Name, Sighting)> {
        let mut rivals = Vec::new();
        for (server, report) in &*self.reports.borrow() {
            for (name, holding) in &report.holdings {
                let is_other = name != group || identity.is_some_and(|it| it != holding.identity);
                if is_other && holding.share.overlaps(share) {
                    let sighting = Sighting { server: server.clone(), holding: holding.clone() };
                    rivals.push((name.clone(), sighting));
                }
            }
        }
        rivals.sort_by_key(|(_, it)| !it.holding.is_open);
        rivals
    }

    /// The servers that say that they are in this group.
    pub fn holders(&self, group: &Name) -> Vec<Name> {
        let reports = self.reports.borrow();
        let holders = reports.iter().filter(|(_, report)| report.holdings.contains_key(group));
        holders.map(|(server, _)| server.clone()).collect()
    }

    /// The `client` addresses in this fleet, and in the files of its servers. So a server with an old
    /// file can follow a group to new servers.
    pub fn addresses(&self, fleet: &Fleet) -> BTreeMap<Name, String> {
        let reports = self.reports.borrow();
        let listed = fleet.servers().iter().filter_map(|spec| reports.get(&spec.name));
        listed.flat_map(|report| report.addresses.clone()).chain(addresses_in(fleet)).collect()
    }
}

pub fn addresses_in(fleet: &Fleet) -> impl Iterator<Item = (Name, String)> {
    fleet.servers().iter().filter_map(|spec| Some((spec.name.clone(), spec.client.clone()?)))
}
