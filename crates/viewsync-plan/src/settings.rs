//! Reading a group's `app` table.

use anyhow::{Context, anyhow, ensure};
use viewsync::{Configuration, Fleet, Format, GroupSpec};
use viewsync_replica::{GroupSettings, WhenFull};

/// The keys that an operator may set.
pub const KEYS: [&str; 7] =
    ["prefix", "max_memory_mib", "when_full", "on_loss", "answer_at", "deadline_ms", "movable"];

/// What to say of a group's setting in the fleet's own `app` table.
pub fn misplaced(key: &str) -> String {
    format!("a cache does not read `app.{key}` at the top of the file: set it for each group")
}

/// What a fleet asks of one of its groups.
pub fn wanted(fleet: &Fleet, group: &GroupSpec) -> anyhow::Result<GroupSettings> {
    let app = fleet.configuration(&group.name).expect("the group is this fleet's").app;
    // The server fills that one in.
    let unoffered = |error: anyhow::Error| anyhow!(format!("{error:#}").replace(", `share`", ""));
    let settings = from_agreed(&app).map_err(unoffered);
    let names_it = viewsync::app_table(&app).is_ok_and(|it| it.contains_key("when_full"));
    settings
        .and_then(|it| if names_it { check_when_full(it, fleet) } else { Ok(it) })
        .with_context(|| format!("in [groups.{}.app]", group.name))
}

/// Format 7 cannot read the key, whatever its value. A group agrees on its format and its table together.
fn check_when_full(settings: GroupSettings, fleet: &Fleet) -> anyhow::Result<GroupSettings> {
    ensure!(
        settings.when_full == WhenFull::Refuse || settings.evicts(),
        "a group that halts after a loss cannot evict, since a hold must never vanish: keep sessions \
         in a group of their own, with on_loss = \"carry_on\""
    );
    ensure!(
        fleet.format() >= Format::V8,
        "when_full needs `format = 8` at the top of the fleet file, once no server runs 0.3"
    );
    Ok(settings)
}

/// What a group's members have agreed on.
pub fn agreed(configuration: &Configuration) -> anyhow::Result<GroupSettings> {
    from_agreed(&configuration.app).context("the agreed `app` table")
}

/// Whether an agreed `app` table is a cache's. Only its servers fill in a share.
pub fn is_a_caches(app: &[u8]) -> bool {
    viewsync::app_table(app).is_ok_and(|it| it.contains_key("share"))
}

/// What [`agreed`] gives, from the `app` table alone.
pub fn from_agreed(app: &[u8]) -> anyhow::Result<GroupSettings> {
    Ok(viewsync::app_table(app)?.try_into()?)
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
