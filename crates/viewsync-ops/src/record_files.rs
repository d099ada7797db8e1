//! Between fleet files and the record, which has no paths or listeners.

use std::collections::{BTreeMap, BTreeSet};

use viewsync::directory::{
    Description, Edit, GroupEntry, REPLACE_AFTER_KEY, Record, Remains, Seen, ServerEntry, Version,
};
use viewsync::toml::{Table, Value};
use viewsync::{Fleet, Name, ServerSpec};

/// The keys that stay in each server's own file.
const LOCAL_KEYS: [&str; 5] = ["cluster", "insecure", "tls", "auth", "users"];
const VERSION_LINE: &str = "# version ";
const REMAINS_LINE: &str = "# for recover: ";

fn table_of(fleet: &Fleet) -> Table {
    fleet.to_toml().parse().expect("it was written from a table")
}

/// What the record would say of this fleet.
pub fn describe(fleet: &Fleet) -> Description {
    let mut description = Description::default();
    let mut set =
        |key: &str, value: Value| description.settings.insert(key.into(), value.to_string());
    let number = |it: u64| Value::Integer(it as i64);
    set("settings.evict_after_ms", number(fleet.settings().evict_after_ms));
    set("settings.group_budget_mib", number(fleet.settings().group_budget_mib));
    set("app", fleet.app().clone().into());
    fleet.named_format().map(|it| set("format", number(it.0.into())));
    fleet.replace_after_s().map(|it| set(REPLACE_AFTER_KEY, number(it)));
    for spec in fleet.servers() {
        let ServerSpec { name, address, client, cluster, http, rack, .. } = spec.clone();
        let rack = rack.as_deref().map(str::to_owned);
        description.servers.insert(name, ServerEntry { address, client, cluster, http, rack });
    }
    let mut file = table_of(fleet);
    for spec in fleet.groups() {
        let table = file["groups"][&*spec.name].as_table_mut().expect("a group is a table");
        table.retain(|key, _| key != "roster" && key != "replicas");
        let group = GroupEntry {
            roster: spec.roster.clone(),
            settings: table.to_string(),
            replicas: spec.replicas,
        };
        description.groups.insert(spec.name.clone(), group);
    }
    description
}

fn file_of(local: &Fleet, description: &Description) -> Result<Table, String> {
    let mut file = table_of(&local.excerpt(&local.servers()[0].name, &[].into()));
    file.retain(|key, _| LOCAL_KEYS.contains(&key));
    for (key, value) in &description.settings {
        merge(
            &mut file,
            viewsync::app_table(format!("{key} = {value}").as_bytes())
                .map_err(|it| format!("{key}: {it}"))?,
        );
    }
    let servers = description.servers.iter().map(
        |(name, ServerEntry { address, client, cluster, http, rack })| {
            let listen = local.server(name).and_then(|it| it.listen.as_ref());
            let keys = [
                ("address", Some(address)),
                ("listen", listen),
                ("client", client.as_ref()),
                ("cluster", cluster.as_ref()),
                ("http", http.as_ref()),
                ("rack", rack.as_ref()),
            ];
            let keys =
                keys.into_iter().filter_map(|(key, it)| Some((key.to_owned(), it?.clone().into())));
            (name.to_string(), Table::from_iter(keys).into())
        },
    );
    let group = |(name, group): (&Name, &GroupEntry)| {
        let mut table = group_table(&group.roster, &group.settings)
            .map_err(|it| format!("groups.{name}: {it}"))?;
        table.extend(group.replicas.map(|it| ("replicas".into(), it.into())));
        Ok::<_, String>((name.to_string(), table.into()))
    };
    let groups: Table = description.groups.iter().map(group).collect::<Result<_, _>>()?;
    file.extend([
        ("managed".into(), true.into()),
        ("servers".into(), Table::from_iter(servers).into()),
        ("groups".into(), groups.into()),
    ]);
    Ok(file)
}

/// The described fleet, with the paths and listeners of the `local` one.
pub fn fleet_of(local: &Fleet, description: &Description) -> Result<Fleet, String> {
    checked(file_of(local, description)?)
}

/// What the text of a fleet file says that no record does, with its paths as they are written.
pub fn local_settings(text: &str) -> Result<Table, String> {
    let mut file = viewsync::app_table(text.as_bytes()).map_err(|it| it.to_string())?;
    file.retain(|key, _| LOCAL_KEYS.contains(&key));
    Ok(file)
}

/// A fleet file for this record, with these [`local_settings`]. Its version and each group's [`Remains`] are in
/// comments, so that every release can read it.
pub fn to_text(local: &Fleet, settings: Table, record: &Record) -> Result<String, String> {
    let mut description = record.description().clone();
    description.servers.retain(|it, _| !record.is_retired(it));
    let mut file = file_of(local, &description)?;
    file.retain(|key, _| !LOCAL_KEYS.contains(&key));
    file.extend(settings);
    // A roster that the controller has chosen would be out of date at its next move.
    let text = checked(file)?.to_toml();
    let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
    for at in 1..lines.len() {
        if lines[at].starts_with("replicas = ") && lines[at - 1].starts_with("roster = ") {
            lines[at - 1].insert_str(0, "# ");
        }
    }
    for line in &mut lines {
        let header = line.strip_prefix("[groups.").and_then(|it| it.strip_suffix(']'));
        let group = header.and_then(|it| it.trim_matches('"').parse::<Name>().ok());
        if let Some((remains, group)) = group.and_then(|it| Some((record.remains_of(&it)?, it))) {
            *line += &format!("\n{REMAINS_LINE}{group} {remains}");
        }
    }
    Ok(format!("{VERSION_LINE}{}\n{}\n", record.version(), lines.join("\n")))
}

fn version_in(text: &str) -> Result<Option<Version>, String> {
    let mut lines = text.trim_start_matches('\u{feff}').lines();
    lines.find_map(|it| it.strip_prefix(VERSION_LINE)).map(|it| it.trim().parse()).transpose()
}

/// What the text of a fleet file shows of the record's past.
pub(crate) fn seen_in(text: &str) -> Result<Seen, String> {
    let file = viewsync::app_table(text.as_bytes()).map_err(|it| it.to_string())?;
    let names = |key: &str| {
        let names = file.get(key).and_then(Value::as_table).into_iter().flat_map(Table::keys);
        let names = names.map(|it| it.parse().map_err(|why| format!("{key}.{it}: {why}")));
        names.collect::<Result<_, _>>()
    };
    let (servers, groups) = (names("servers")?, names("groups")?);
    let has_remains = remains_lines(text).next().is_some();
    Ok(Seen { version: version_in(text)?, servers, groups, has_remains, ..Seen::default() })
}

pub(crate) fn cluster_in(text: &str) -> Result<String, String> {
    let file = viewsync::app_table(text.as_bytes()).map_err(|it| it.to_string())?;
    Ok(file.get("cluster").and_then(Value::as_str).unwrap_or_default().to_owned())
}

fn remains_lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().filter_map(|it| it.trim().strip_prefix(REMAINS_LINE))
}

/// What the text of a saved fleet file keeps of each group, besides its settings.
pub fn remains_in(text: &str) -> Result<BTreeMap<Name, Remains>, String> {
    let parse = |line: &str| {
        let (group, remains) = line.split_once(' ').unwrap_or((line, ""));
        let damaged = |why: &str| format!("the line `{REMAINS_LINE}{group} ...` is damaged: {why}");
        let name = group.parse().map_err(|_| damaged("that is no group's name"))?;
        Ok((name, remains.parse().map_err(damaged)?))
    };
    remains_lines(text).map(parse).collect()
}

/// The edit that the text of a file asks for. Each key that it omits keeps the record's value.
pub fn edit_of(local: &Fleet, record: &Record, text: &str) -> Result<Edit, String> {
    let mut file = file_of(local, record.description())?;
    let edit = viewsync::app_table(text.as_bytes()).map_err(|it| it.to_string())?;
    if edit.get("managed") == Some(&false.into()) {
        return Err("a managed fleet cannot go back to files".into());
    }
    let with_rosters = groups_with(&edit, "roster");
    // A roster without `replicas` is the operator's own.
    for group in &with_rosters {
        let table = file["groups"].get_mut(group).and_then(Value::as_table_mut);
        table.map(|it| it.remove("replicas"));
    }
    merge(&mut file, edit);
    let fleet = checked(file)?;
    if fleet.cluster() != record.cluster() {
        return Err("a managed fleet cannot change its `cluster`".into());
    }
    let listens_elsewhere = |it: &&ServerSpec| {
        it.listen.is_some() && local.server(&it.name).is_none_or(|was| was.listen != it.listen)
    };
    if let Some(it) = fleet.servers().iter().find(listens_elsewhere) {
        return Err(format!(
            "servers.{}.listen is not in the record: put it in that server's own file, and restart it",
            it.name
        ));
    }
    let mut items = Description::default();
    describe(&fleet).beyond(record.description()).for_each(|it| items.set(it));
    let is_placed = |(name, group): &(&Name, &mut GroupEntry)| {
        group.replicas.is_some()
            && !with_rosters.contains(&***name)
            && record.description().groups.contains_key(*name)
    };
    items.groups.iter_mut().filter(is_placed).for_each(|(_, it)| it.roster.clear());
    Ok(Edit { based_on: version_in(text)?, items })
}

fn groups_with(file: &Table, key: &str) -> BTreeSet<String> {
    let groups = file.get("groups").and_then(Value::as_table).into_iter().flatten();
    groups.filter(|(_, it)| it.get(key).is_some()).map(|(it, _)| it.clone()).collect()
}

/// A group's table in a fleet file, from its roster and the text of the rest.
pub fn group_table(roster: &[Name], settings: &str) -> Result<Table, String> {
    let mut table = viewsync::app_table(settings.as_bytes()).map_err(|it| it.to_string())?;
    match table.insert("roster".into(), Vec::from_iter(roster.iter().map(|it| &**it)).into()) {
        Some(_) => Err("the roster is given apart from the settings".into()),
        None => Ok(table),
    }
}

/// The record's entries for these tables of groups.
pub(crate) fn new_groups(
    local: &Fleet,
    record: &Record,
    tables: Table,
) -> Result<BTreeMap<Name, GroupEntry>, String> {
    let servers = record.description().servers.clone();
    let mut file = file_of(local, &Description { servers, ..Description::default() })?;
    let has_roster =
        |it: &Value| it.get("roster").and_then(Value::as_array).is_some_and(|it| !it.is_empty());
    let placed = BTreeSet::from_iter(
        tables.iter().filter(|(_, it)| !has_roster(it)).map(|(it, _)| it.clone()),
    );
    file.insert("groups".into(), tables.into());
    let mut groups = describe(&checked(file)?).groups;
    // The controller places those, since it knows the other groups, and which servers are running.
    groups
        .iter_mut()
        .filter(|(it, _)| placed.contains(&***it))
        .for_each(|(_, it)| it.roster.clear());
    Ok(groups)
}

/// Its errors have no line numbers, which would be of a text that nobody has seen.
fn checked(file: Table) -> Result<Fleet, String> {
    Fleet::from_table(file).map_err(|it| it.to_string())
}

fn merge(into: &mut Table, from: Table) {
    for (key, value) in from {
        match (into.get_mut(&key), value) {
            (Some(Value::Table(into)), Value::Table(from)) => merge(into, from),
            (_, value) => _ = into.insert(key, value),
        }
    }
}
