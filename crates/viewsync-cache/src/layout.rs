//! Reading the cache's settings from a fleet, and from what a group has agreed on.

use viewsync::Fleet;
pub use viewsync_plan::settings::{agreed, wanted};
use viewsync_router::{FiledGroup, FiledServer, Layout};

/// The fleet as the router needs it.
pub fn of_fleet(fleet: &Fleet) -> anyhow::Result<Layout> {
    let mut layout = Layout::default();
    for server in fleet.servers() {
        let filed = FiledServer { address: server.address.clone(), client: server.client.clone() };
        layout.servers.insert(server.name.clone(), filed);
    }
    for group in fleet.groups() {
        let mut filed = FiledGroup { roster: group.roster.clone(), settings: wanted(group)? };
        filed.roster.sort();
        layout.groups.insert(group.name.clone(), filed);
    }
    Ok(layout)
}
