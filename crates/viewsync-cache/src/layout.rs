//! Reading the cache's settings from a fleet, and from what a group has agreed on.

use anyhow::Context;
use viewsync::{Configuration, Fleet, GroupSpec};
use viewsync_replica::GroupSettings;
use viewsync_router::{FiledGroup, FiledServer, Layout};

/// What a fleet asks for.
pub fn wanted(group: &GroupSpec) -> anyhow::Result<GroupSettings> {
    group.app.clone().try_into().with_context(|| format!("in [groups.{}.app]", group.name))
}

/// What a group's members have agreed on.
pub fn agreed(configuration: &Configuration) -> anyhow::Result<GroupSettings> {
    from_agreed(&configuration.app).context("the agreed `app` table")
}

fn from_agreed(app: &[u8]) -> anyhow::Result<GroupSettings> {
    Ok(viewsync::app_table(app)?.try_into()?)
}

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

#[cfg(test)]
mod tests {
    use super::*;

    /// Any admitted server can put such a table in its answer to a lookup.
    #[test]
    fn an_agreed_table_that_is_nested_too_deeply_for_the_stack_is_refused() {
        let open = format!("{{y{}=", ".y".repeat(70)).repeat(28);
        let app = format!("x={open}1{}", "}".repeat(28));
        assert!(app.len() <= viewsync::MAX_APP_BYTES);
        let error = from_agreed(app.as_bytes()).err().unwrap().to_string();
        assert!(error.contains("nested more than"), "{error}");
    }
}
