//! Reading a scenario file, and saying exactly what is wrong with a bad one.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use toml::de::DeTable;
use viewsync::{MAX_MEMBERS, MAX_MESSAGE_BYTES};
use viewsync_conditions::{BadKey, MAX_ZONES, between, require};

use super::scenario::{FaultSpec, Kind, Pick, Scenario};

/// Each server needs a port of its own below the range that the kernel hands out.
const MAX_SERVERS: usize = 20_000;
/// Keeps every time well inside its integer.
const MAX_SECONDS: f64 = 1e6;

/// Reads a scenario, with `overrides` of the form `key=value` applied.
pub fn load(path: &Path, overrides: &[String]) -> Result<Scenario> {
    let about = || format!("scenario {}", path.display());
    let text = std::fs::read_to_string(path).with_context(about)?;
    let scenario = parse(&text).with_context(about)?;
    if overrides.is_empty() {
        return Ok(scenario);
    }
    let mut tree = toml::Value::Table(text.parse()?);
    for setting in overrides {
        apply(&mut tree, setting).with_context(|| format!("--set {setting}"))?;
    }
    let scenario = tree.try_into().context("--set")?;
    check(&scenario).map_err(|bad| anyhow!("after --set, `{}` {}", bad.key, bad.problem))?;
    Ok(scenario)
}

pub fn parse(text: &str) -> Result<Scenario> {
    let scenario = toml::from_str(text)?;
    check(&scenario).map_err(|bad| {
        anyhow!("line {}: `{}` {}", line_of(text, &bad.key), bad.key, bad.problem)
    })?;
    Ok(scenario)
}

/// A key is a dotted path, such as `fault.0.for_s`. One that is alone, and is not at the top of a
/// scenario, is a setting.
fn apply(tree: &mut toml::Value, setting: &str) -> Result<()> {
    let (key, value) = setting.split_once('=').context("write it as key=value")?;
    let at_top =
        key.contains('.') || ["name", "seed", "warmup_s", "duration_s", "fault"].contains(&key);
    let mut place = tree;
    for step in (!at_top).then_some("settings").into_iter().chain(key.split('.')) {
        place = match place {
            toml::Value::Table(table) => table.entry(step).or_insert(toml::Table::new().into()),
            other => (step.parse().ok().and_then(|index: usize| other.get_mut(index)))
                .with_context(|| format!("the scenario has no `{step}` there"))?,
        };
    }
    *place = value.parse().unwrap_or_else(|_| value.into());
    Ok(())
}

/// The line of a key or, if it is missing, of the table that should hold it.
fn line_of(text: &str, key: &str) -> usize {
    let Ok(root) = DeTable::parse(text) else { return 1 };
    let mut steps = key.split('.');
    let mut place = steps.next().and_then(|step| root.get_ref().get(step));
    for step in steps {
        let inner = place.and_then(|outer| match step.parse::<usize>() {
            Ok(index) => outer.get_ref().get(index),
            Err(_) => outer.get_ref().get(step),
        });
        place = inner.or(place);
    }
    1 + text[..place.map_or(0, |place| place.span().start)].matches('\n').count()
}

fn check(scenario: &Scenario) -> Result<(), BadKey> {
    let Scenario { fleet, load, .. } = scenario;
    between(scenario.warmup_s, 0.0, MAX_SECONDS, "warmup_s")?;
    between(scenario.duration_s, 0.001, MAX_SECONDS, "duration_s")?;
    between(fleet.servers as f64, 1.0, MAX_SERVERS as f64, "fleet.servers")?;
    between(fleet.copies as f64, 1.0, (MAX_SERVERS / fleet.servers) as f64, "fleet.copies")?;
    between(fleet.zones as f64, 1.0, MAX_ZONES as f64, "fleet.zones")?;
    require(!fleet.groups.is_empty(), "fleet.groups", "must not be empty")?;
    for (index, shape) in fleet.groups.iter().enumerate() {
        let largest = fleet.servers.min(MAX_MEMBERS) as f64;
        between(shape.count as f64, 1.0, 1e5, format!("fleet.groups.{index}.count"))?;
        between(shape.size as f64, 1.0, largest, format!("fleet.groups.{index}.size"))?;
    }
    between(load.rate.unwrap_or_default(), 0.0, 1e9, "load.rate")?;
    between(load.group_skew, 0.0, 100.0, "load.group_skew")?;
    between(load.sender_skew, 0.0, 100.0, "load.sender_skew")?;
    for (index, size) in load.payload.iter().enumerate() {
        let key = |name| format!("load.payload.{index}.{name}");
        between(size.bytes as f64, 0.0, MAX_MESSAGE_BYTES as f64, key("bytes"))?;
        between(size.share, 0.0, 1e9, key("share"))?;
    }
    let some_share = load.payload.iter().any(|size| size.share > 0.0);
    require(some_share, "load.payload", "needs a size with a share above 0")?;
    let open_loop = load.rate.is_some();
    require(
        open_loop || load.bursts.is_empty(),
        "load.bursts",
        "cannot multiply a rate of \"max\"",
    )?;
    for (index, burst) in load.bursts.iter().enumerate() {
        for (name, value) in
            [("at_s", burst.at_s), ("for_s", burst.for_s), ("factor", burst.factor)]
        {
            between(value, 0.0, MAX_SECONDS, format!("load.bursts.{index}.{name}"))?;
        }
    }
    scenario.conditions().check()?;
    scenario.faults.iter().enumerate().try_for_each(|(index, fault)| {
        check_fault(scenario, fault)
            .map_err(|bad| BadKey { key: format!("fault.{index}.{}", bad.key), ..bad })
    })
}

fn check_fault(scenario: &Scenario, fault: &FaultSpec) -> Result<(), BadKey> {
    let fleet = &scenario.fleet;
    between(fault.at_s, 0.0, MAX_SECONDS, "at_s")?;
    between(fault.every_s.unwrap_or(1.0), 0.01, MAX_SECONDS, "every_s")?;
    between(fault.for_s.unwrap_or(0.0), 0.0, MAX_SECONDS, "for_s")?;
    let mut sizes =
        fleet.groups.iter().flat_map(|shape| std::iter::repeat_n(shape.size, shape.count));
    let among = match fault.group {
        Some(group) => sizes.nth(group).ok_or_else(|| BadKey {
            key: "group".into(),
            problem: format!("must be from 0 to {}", fleet.groups_per_copy() - 1),
        })?,
        None => fleet.servers,
    };
    between(fault.count as f64, 1.0, among as f64, "count")?;
    let needs_group = fault.pick == Pick::Coordinator;
    require(fault.group.is_some() || !needs_group, "pick", "needs a `group` to be coordinator of")?;
    if let Some(zone) = fault.zone {
        between(zone as f64, 0.0, (fleet.zones.min(fleet.servers) - 1) as f64, "zone")?;
        let is_alone = fault.count == 1 && fault.pick == Pick::Random;
        require(is_alone, "zone", "hits all of its servers, so it takes no `pick` or `count`")?;
    }
    for (key, given, fits) in [
        ("disk", fault.disk.is_some(), fault.kind.is_deadly()),
        ("deliveries_per_s", fault.deliveries_per_s.is_some(), fault.kind == Kind::Slow),
        ("blocking", fault.blocking.is_some(), fault.kind == Kind::Slow),
        ("direction", fault.direction.is_some(), matches!(fault.kind, Kind::Cut | Kind::Lose)),
        ("percent", fault.percent.is_some(), fault.kind == Kind::Lose),
        ("from_count", fault.from_count.is_some(), fault.kind == Kind::Cut),
    ] {
        require(fits || !given, key, format!("means nothing with do = \"{}\"", fault.kind))?;
    }
    if fault.kind == Kind::Slow {
        require(fault.deliveries_per_s.is_some(), "deliveries_per_s", "is needed")?;
        // A process that never gets its thread back could not write its last notes. That is a pause.
        let least = if fault.blocking == Some(true) { 1.0 } else { 0.0 };
        between(fault.deliveries_per_s.unwrap_or_default(), least, 1e9, "deliveries_per_s")?;
    }
    if fault.kind == Kind::Lose {
        require(fault.percent.is_some(), "percent", "is needed")?;
        between(fault.percent.unwrap_or_default(), 0.0, 100.0, "percent")?;
    }
    let peers = (among - fault.count) as f64;
    fault.from_count.map_or(Ok(()), |count| between(count as f64, 1.0, peers, "from_count"))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) const SMALL: &str = r#"name = "small"
duration_s = 10
[fleet]
servers = 5
groups = [{ count = 1, size = 5 }]
[load]
rate = 1000
payload = [{ bytes = 64, share = 1.0 }]
"#;

    #[test]
    fn an_error_names_the_key_and_the_line() {
        let fault = |keys| format!("{SMALL}[[fault]]\nat_s = 1\n{keys}\n");
        let link = |keys| format!("{SMALL}[[network.links]]\n{keys}\n");
        let disk = |keys| format!("{SMALL}[disk]\nsync_ms = 1\n{keys}\n");
        for (text, key, line) in [
            (SMALL.replace("servers", "serfers"), "serfers", 4),
            (SMALL.replace("size = 5", "size = 6"), "fleet.groups.0.size", 5),
            (SMALL.replace("1000", "\"lots\""), "rate", 7),
            (format!("{SMALL}[settings]\nevict = 1"), "evict", 10),
            (fault("do = \"kill\"\ngroup = 1"), "fault.0.group", 12),
            (fault("do = \"pause\"\ndisk = \"old\""), "fault.0.disk", 12),
            (fault("do = \"pause\"\nblocking = true"), "fault.0.blocking", 12),
            (fault("do = \"slow\""), "fault.0.deliveries_per_s", 9),
            (fault("do = \"lose\""), "fault.0.percent", 9),
            (fault("do = \"kill\"\nzone = 3"), "fault.0.zone", 12),
            (fault("do = \"kill\"\nzone = 1\ncount = 2"), "fault.0.zone", 12),
            (link("between = 'east'"), "`between` must be", 10),
            (link("between = 's5:*'"), "network.links.0.between", 10),
            (link("between = 'all'\nloss = 1"), "loss", 11),
            (link("between = 'all'\nrtt_ms = nan"), "network.links.0.rtt_ms", 11),
            (link("between = 'all'\nfor_s = 1"), "network.links.0.for_s", 11),
            (disk("iops = 0"), "disk.iops", 11),
            (disk("slow = [{ server = 5, times = 2 }]"), "disk.slow.0.server", 11),
            (disk("stalls_in_turn = { every_ms = 5, for_ms = 6 }"), "in_turn.for_ms", 11),
        ] {
            let error = parse(&text).unwrap_err().to_string();
            assert!(error.contains(key) && error.contains(&format!("line {line}")), "{error}");
        }
    }

    #[test]
    fn overrides_reach_the_seed_the_settings_and_nested_keys() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, SMALL).unwrap();
        let overrides = ["seed=7", "evict_after_ms=90", "fleet.groups.0.delivery=safe"];
        let scenario = load(file.path(), &overrides.map(String::from)).unwrap();
        assert_eq!((scenario.seed, scenario.settings.evict_after_ms), (7, 90));
        assert_eq!(scenario.fleet.groups[0].delivery, viewsync::Delivery::Safe);
        assert!(load(file.path(), &["typo=1".into()]).is_err());
    }

    #[test]
    fn every_shipped_scenario_loads() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
        let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let scenarios =
            paths.filter(|path| path.extension().is_some_and(|ending| ending == "toml"));
        let loaded: Vec<Scenario> = scenarios.map(|path| load(&path, &[]).unwrap()).collect();
        assert!(loaded.len() > 10);
    }
}
