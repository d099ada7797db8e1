//! What makes a fleet valid, beyond its syntax.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use viewsync_proto::{Format, MAX_APP_BYTES, MAX_MEMBERS};

use super::error::ConfigError;
use super::file::FleetFile;
use super::spec::{Settings, host_of};
use super::users::Permission;

const EVICT_AFTER_MS: RangeInclusive<u64> = 10..=3_600_000;
/// At the least, a few of the largest messages must fit.
const GROUP_BUDGET_MIB: RangeInclusive<u64> = 1..=1 << 20;
/// The directory takes ten seconds to call a server silent, and its brakes must come first.
const REPLACE_AFTER_S: RangeInclusive<u64> = 10..=31_536_000;
/// A move has one server more.
const REPLICAS: RangeInclusive<u64> = 1..=MAX_MEMBERS as u64 - 1;
/// A user's patterns go to a group's owner with each of its scripts.
const MAX_PATTERNS: usize = 32;
const MAX_PATTERN_BYTES: usize = 255;

pub(super) fn check(file: &FleetFile) -> Result<(), ConfigError> {
    file.format.map_or(Ok(()), check_format)?;
    check_settings(file)?;
    check_managed(file)?;
    check_paths(file)?;
    check_users(file)?;
    check_servers(file)?;
    check_groups(file)
}

fn check_format(format: Format) -> Result<(), ConfigError> {
    let problem = if format.is_beyond_this_build() {
        format!(
            "this build's newest is {}: upgrade every server before you set {format}",
            Format::NEWEST
        )
    } else if format < Format::V6 {
        format!("the first is {}, so there is no {format}", Format::V6)
    } else {
        return Ok(());
    };
    Err(ConfigError::at(&["format"], problem))
}

fn check_settings(file: &FleetFile) -> Result<(), ConfigError> {
    let Settings { evict_after_ms, group_budget_mib } = file.settings;
    check_range(&["settings", "evict_after_ms"], evict_after_ms, EVICT_AFTER_MS)?;
    check_range(&["settings", "group_budget_mib"], group_budget_mib, GROUP_BUDGET_MIB)
}

fn check_managed(file: &FleetFile) -> Result<(), ConfigError> {
    if file.managed && file.auto_init {
        return Err(ConfigError::at(
            &["auto_init"],
            "a managed fleet starts no group by itself: remove this key",
        ));
    }
    let replicas = file
        .groups
        .iter()
        .map(|(name, it)| (vec!["groups", name, "replicas"], it.replicas.map(u64::from), REPLICAS));
    for (key, value, range) in
        replicas.chain([(vec!["replace_after_s"], file.replace_after_s, REPLACE_AFTER_S)])
    {
        match value {
            Some(_) if !file.managed => {
                return Err(ConfigError::at(&key, "needs `managed = true` at the top of the file"));
            }
            Some(value) => check_range(&key, value, range)?,
            None => {}
        }
    }
    Ok(())
}

fn check_range(key: &[&str], value: u64, range: RangeInclusive<u64>) -> Result<(), ConfigError> {
    if range.contains(&value) {
        return Ok(());
    }
    let problem = format!("must be from {} to {}, not {value}", range.start(), range.end());
    Err(ConfigError::at(key, problem))
}

fn check_paths(file: &FleetFile) -> Result<(), ConfigError> {
    for (key, path) in [
        (["tls", "dir"], file.tls.as_ref().map(|tls| &tls.dir)),
        (["auth", "client_token_file"], file.auth.client_token_file.as_ref()),
        (["auth", "operator_token_file"], file.auth.operator_token_file.as_ref()),
    ] {
        if path.is_some_and(|path| path.to_str().is_none_or(str::is_empty)) {
            return Err(ConfigError::at(&key, "must be a path in UTF-8, and not empty"));
        }
    }
    Ok(())
}

fn check_users(file: &FleetFile) -> Result<(), ConfigError> {
    for (name, user) in &file.users {
        let allows = |it| user.allow.contains(&it);
        let is_unfit = |patterns: &[String]| {
            patterns.len() > MAX_PATTERNS
                || patterns.iter().any(|it| !(1..=MAX_PATTERN_BYTES).contains(&it.len()))
        };
        let unfit =
            format!("can have {MAX_PATTERNS} patterns, each of 1 to {MAX_PATTERN_BYTES} bytes");
        let (key, problem) = if matches!(&**name, "default" | "operator") {
            (None, "that is the name for a token under [auth]: choose another")
        } else if file.auth.operator_token_file.is_none() {
            (None, "without `auth.operator_token_file`, any user could act as the operator: set it")
        } else if user.is_client() && file.format.is_some_and(|it| it < Format::V8) {
            (None, "a group holds scripts to a user's rules only from format 8: set `format = 8`")
        } else if user.token_file.as_os_str().is_empty() {
            (Some("token_file"), "must be a path, and not empty")
        } else if user.allow.is_empty() {
            (Some("allow"), "is empty: list what the user may do, or remove the user")
        } else if user.keys.is_empty() && (allows(Permission::Read) || allows(Permission::Write)) {
            (None, "has no keys to read or write: add `keys`, such as [\"seat:*\"] or [\"*\"]")
        } else if allows(Permission::Flush) && !user.keys.iter().any(|it| it == "*") {
            (Some("allow"), "a flush removes every key, so it needs `keys = [\"*\"]`")
        } else if is_unfit(&user.keys) {
            (Some("keys"), &unfit[..])
        } else if is_unfit(&user.channels) {
            (Some("channels"), &unfit[..])
        } else {
            continue;
        };
        return Err(ConfigError::at(
            &Vec::from_iter(["users", name].into_iter().chain(key)),
            problem,
        ));
    }
    Ok(())
}

fn check_servers(file: &FleetFile) -> Result<(), ConfigError> {
    if file.servers.is_empty() {
        let problem = "there are none: add a [servers.NAME] table with an `address`";
        return Err(ConfigError::at(&["servers"], problem));
    }
    let mut owners = BTreeMap::new();
    for (name, server) in &file.servers {
        for (key, address) in [
            ("address", Some(&server.address)),
            ("listen", server.listen.as_ref()),
            ("client", server.client.as_ref()),
            ("cluster", server.cluster.as_ref()),
            ("http", server.http.as_ref()),
        ] {
            if let Some(address) = address.filter(|address| host_of(address).is_none()) {
                let problem = format!(
                    "{address:?} is not host:port, as in \"a.example:7001\" or \"[::1]:7001\""
                );
                return Err(ConfigError::at(&["servers", name, key], problem));
            }
        }
        if let Some(owner) = owners.insert(&server.address, name) {
            let problem = format!("server {owner} has it too: give each server its own");
            return Err(ConfigError::at(&["servers", name, "address"], problem));
        }
        let is_bad =
            |it: &str| !(1..=63).contains(&it.trim().len()) || it.contains(char::is_control);
        if server.rack.as_deref().is_some_and(is_bad) {
            let problem = "must be one line of 1 to 63 bytes: name the rack, or leave this out";
            return Err(ConfigError::at(&["servers", name, "rack"], problem));
        }
        if file.tls.is_some() && name.eq_ignore_ascii_case("ca") {
            let problem = "its certificate would be the authority's file: choose another name";
            return Err(ConfigError::at(&["servers", name], problem));
        }
    }
    Ok(())
}

fn check_groups(file: &FleetFile) -> Result<(), ConfigError> {
    for (name, group) in &file.groups {
        if let Some(evict_after_ms) = group.evict_after_ms {
            check_range(&["groups", name, "evict_after_ms"], evict_after_ms, EVICT_AFTER_MS)?;
        }
        let bad_roster = |problem| Err(ConfigError::at(&["groups", name, "roster"], problem));
        let size = group.roster.len();
        if size > MAX_MEMBERS || size == 0 && group.replicas.is_none() {
            return bad_roster(format!("must list from 1 to {MAX_MEMBERS} servers, not {size}"));
        }
        let mut seen = BTreeSet::new();
        for server in &group.roster {
            if !file.servers.contains_key(server) {
                return bad_roster(format!(
                    "there is no server {server}: add [servers.{server}], or take it off the roster"
                ));
            }
            if !seen.insert(server) {
                return bad_roster(format!("lists {server} twice: remove one"));
            }
        }
    }
    Ok(())
}

pub(super) fn check_app(group: &str, text: &[u8]) -> Result<(), ConfigError> {
    if text.len() > MAX_APP_BYTES {
        let problem = format!("travels with every view, so keep it under {MAX_APP_BYTES} bytes");
        return Err(ConfigError::at(&["groups", group, "app"], problem));
    }
    Ok(())
}
