//! What the router is told of the fleet.

use viewsync::{Fleet, GroupSpec, Name};
pub use viewsync_plan::settings::{agreed, wanted};
use viewsync_router::{FiledGroup, FiledServer, FiledServers, Layout};

/// The fleet as the router needs it.
pub fn of_fleet(fleet: &Fleet) -> anyhow::Result<Layout> {
    let group = |spec: &GroupSpec| {
        let mut filed = FiledGroup { roster: spec.roster.clone(), settings: wanted(fleet, spec)? };
        filed.roster.sort();
        anyhow::Ok((spec.name.clone(), filed))
    };
    let groups = fleet
        .groups()
        .iter()
        .filter(|it| !viewsync::directory::is_directory_group(&it.name))
        .map(group)
        .collect::<Result<_, _>>()?;
    Ok(Layout { servers: Box::new(ServersOf(fleet.clone())), groups })
}

#[derive(Debug)]
struct ServersOf(Fleet);

impl FiledServers for ServersOf {
    fn names(&self) -> Vec<&Name> {
        self.0.servers().iter().map(|spec| &spec.name).collect()
    }

    fn get(&self, server: &Name) -> Option<FiledServer<'_>> {
        let spec = self.0.server(server)?;
        let (client, cluster) = (spec.client.as_deref(), spec.cluster.as_deref());
        Some(FiledServer { address: &spec.address, client, cluster })
    }
}
