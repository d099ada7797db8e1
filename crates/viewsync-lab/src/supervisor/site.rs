//! What one machine's share of a run is made of: its servers' addresses, folders and briefs.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use viewsync::Fleet;
use viewsync_conditions::Rig;

use super::network::Network;
use crate::clock::{Clock, Micros, Window};
use crate::plan::derive_seed;
use crate::plan::holdups::Holdup;
use crate::plan::layout::{Layout, group_name};
use crate::plan::scenario::Disk;
use crate::record::diary::Diary;
use crate::server::brief::{Brief, SlotBrief};

const CLUSTER: &str = "lab";

pub struct Site {
    pub layout: Layout,
    pub machine: usize,
    pub network: Network,
    pub rig: Rig,
    pub clock: Clock,
    pub diary: Diary,
    /// Holds each server's data directory.
    pub data: PathBuf,
    pub history: Option<PathBuf>,
    pub certificates: Option<PathBuf>,
    pub log_filter: String,
}

impl Site {
    pub fn brief(&self, server: usize, born: Micros, window: Option<Window>) -> Result<Brief> {
        let (layout, name) = (&self.layout, self.layout.server_name(server));
        let slot = |&group: &usize| SlotBrief {
            group,
            state_seed: derive_seed(layout.scenario.seed, "state", group),
            traffic: layout.traffic(group, server),
            holdup: Holdup::of(layout, group, server),
        };
        fs::create_dir_all(self.data_dir(server))?;
        Ok(Brief {
            clock: self.clock,
            window,
            fleet: self.fleet_for(server)?.to_toml(),
            data_dir: self.data_dir(server),
            history: self
                .history
                .as_ref()
                .map(|folder| folder.join(format!("{name}-{born}.jsonl"))),
            log_filter: self.log_filter.clone(),
            state_kib: layout.scenario.fleet.state_kib,
            slots: layout.groups_of[server].iter().map(slot).collect(),
            name,
        })
    }

    /// A server's configuration names only its own groups, and the servers in them.
    fn fleet_for(&self, server: usize) -> Result<Fleet> {
        let layout = &self.layout;
        let mut fleet = Fleet::builder(CLUSTER)
            .auto_init(true)
            .settings(layout.scenario.settings.clone())
            .listen(layout.server_name(server), self.network.listen(layout, server));
        fleet = match &self.certificates {
            Some(folder) => fleet.tls_dir(folder),
            None => fleet.insecure(true),
        };
        let mut peers = BTreeSet::from([server]);
        for &group in &layout.groups_of[server] {
            let plan = &layout.groups[group];
            let roster: BTreeSet<String> = layout.server_names(&plan.roster).into_iter().collect();
            let name = &group_name(group);
            fleet = fleet
                .group(name, roster)
                .delivery(name, plan.delivery)
                .order(name, plan.order)
                .durable(name, plan.durable);
            if plan.durable {
                // The lab's application never halts, which lets `auto_init` start the group.
                let carries_on = [("on_loss".into(), "carry_on".into())];
                fleet = fleet.group_app(name, carries_on.into_iter().collect());
            }
            peers.extend(&plan.roster);
        }
        for peer in peers {
            let name = layout.server_name(peer);
            fleet = fleet
                .server(&name, self.network.address(layout, server, peer))
                .rack(&name, format!("z{}", layout.zone_of(peer)));
        }
        Ok(fleet.build()?)
    }

    fn data_dir(&self, server: usize) -> PathBuf {
        self.data.join(self.layout.server_name(server))
    }

    /// Copies a server's disk for a later `disk = "old"`, unless that has been done.
    pub fn back_up(&self, server: usize) -> Result<()> {
        let backup = self.data_dir(server).with_extension("old");
        if backup.exists() { Ok(()) } else { copy_folder(&self.data_dir(server), &backup) }
    }

    pub fn swap_disk(&self, server: usize, disk: Disk) -> Result<()> {
        let folder = self.data_dir(server);
        if disk != Disk::Kept && folder.exists() {
            fs::remove_dir_all(&folder)?;
        }
        if disk == Disk::Old {
            copy_folder(&folder.with_extension("old"), &folder)?;
        }
        Ok(())
    }
}

/// Fills a folder with an authority, and a certificate for each of a run's servers.
pub fn issue_certificates(layout: &Layout, folder: &Path) -> Result<()> {
    let fleet = (0..layout.servers()).fold(Fleet::builder(CLUSTER), |fleet, server| {
        fleet.server(layout.server_name(server), format!("localhost:{}", server + 1))
    });
    fs::create_dir_all(folder)?;
    viewsync::tls::issue_missing(&fleet.build()?, folder, Duration::from_secs(30 * 86_400))?;
    Ok(())
}

/// The server may be running, so a file that goes away meanwhile is no error.
fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from).into_iter().flatten() {
        let entry = entry?;
        let (source, target) = (entry.path(), to.join(entry.file_name()));
        if source.is_dir() {
            copy_folder(&source, &target)?;
        } else if let Err(error) = fs::copy(&source, target)
            && error.kind() != std::io::ErrorKind::NotFound
        {
            return Err(error.into());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::load::parse;
    use crate::plan::load::tests::SMALL;
    use crate::supervisor::network::ADDRESSING;

    #[test]
    fn a_server_is_told_every_peers_zone() {
        let two_zones = SMALL.replace("[load]", "zones = 2\n[load]");
        for (text, expected) in [(SMALL, "z0 z1 z2 z0 z1"), (&two_zones, "z0 z1 z0 z1 z0")] {
            let folder = tempfile::tempdir().unwrap();
            let site = Site {
                layout: Layout::deal(parse(text).unwrap(), 1),
                machine: 0,
                network: Network::Isolated,
                rig: Rig::start(Default::default(), ADDRESSING).unwrap(),
                clock: Clock::set_to_date(),
                diary: Diary::open(folder.path()).unwrap(),
                data: folder.path().into(),
                history: None,
                certificates: None,
                log_filter: String::new(),
            };
            let fleet = site.fleet_for(1).unwrap();
            let racks = Vec::from_iter(fleet.servers().iter().filter_map(|it| it.rack.clone()));
            assert_eq!(racks.join(" "), expected);
        }
    }
}
