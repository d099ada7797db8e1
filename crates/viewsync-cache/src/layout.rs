//! Reading the cache's settings from a fleet, and from what a group has agreed on.

use viewsync::{Fleet, GroupSpec, ServerSpec};
pub use viewsync_plan::settings::{agreed, wanted};
use viewsync_router::{FiledGroup, FiledServer, Layout};

/// The fleet as the router needs it.
pub fn of_fleet(fleet: &Fleet) -> anyhow::Result<Layout> {
    let server = |spec: &ServerSpec| {
        let filed = FiledServer { address: spec.address.clone(), client: spec.client.clone() };
        (spec.name.clone(), filed)
    };
    let group = |spec: &GroupSpec| {
        let mut filed = FiledGroup { roster: spec.roster.clone(), settings: wanted(spec)? };
        filed.roster.sort();
        anyhow::Ok((spec.name.clone(), filed))
    };
    let groups = fleet.groups().iter().map(group).collect::<Result<_, _>>()?;
    Ok(Layout { servers: fleet.servers().iter().map(server).collect(), groups })
}
