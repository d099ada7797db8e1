//! What the router is told of the fleet.

use viewsync::tls::Revocations;
use viewsync::{Fleet, GroupSpec, Name};
pub use viewsync_plan::settings::{agreed, wanted};
use viewsync_router::{FiledGroup, FiledServer, FiledServers, Layout};

/// The fleet as the router needs it.
pub fn of_fleet(
    fleet: &Fleet,
    revocations: Option<Revocations>,
    is_recorded: bool,
) -> anyhow::Result<Layout> {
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
    Ok(Layout {
        servers: Box::new(ServersOf { fleet: fleet.clone(), revocations, is_recorded }),
        groups,
    })
}

#[derive(Debug)]
struct ServersOf {
    fleet: Fleet,
    revocations: Option<Revocations>,
    is_recorded: bool,
}

impl FiledServers for ServersOf {
    fn names(&self) -> Vec<&Name> {
        self.fleet.servers().iter().map(|spec| &spec.name).collect()
    }

    fn get(&self, server: &Name) -> Option<FiledServer<'_>> {
        let spec = self.fleet.server(server)?;
        // A client sends its token to whichever server it is told of.
        let is_trusted = !self.revocations.as_ref().is_some_and(|it| it.covers_name(server));
        let [client, cluster] =
            [&spec.client, &spec.cluster].map(|it| it.as_deref().filter(|_| is_trusted));
        Some(FiledServer { address: &spec.address, client, cluster, rack: spec.rack.as_deref() })
    }

    fn are_recorded(&self) -> bool {
        self.is_recorded
    }
}
