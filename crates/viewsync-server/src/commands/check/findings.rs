//! What can be seen to be wrong with a fleet file, without asking any server.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use viewsync::tls::Credentials;
use viewsync::{Fleet, GroupSpec, Plaintext, ServerSpec, host_of, is_loopback};
use viewsync_ops::{RENEW_WITHIN_DAYS, critical_rack};

use super::program::{Program, misplaced_settings, refusal_by_caches};
use crate::commands::text::{count, few};

const RENEW_WITHIN: Duration = Duration::from_secs(RENEW_WITHIN_DAYS as u64 * 24 * 60 * 60);

pub struct Findings {
    /// Why servers would not start.
    pub errors: Vec<String>,
    pub warnings: Vec<String>,
}

impl Findings {
    pub fn of(fleet: &Fleet, program: Option<Program>) -> Findings {
        let (mut errors, mut warnings) = (Vec::new(), Vec::new());
        if !fleet.insecure() {
            errors = exposures(fleet);
        } else if !exposures(fleet).is_empty() {
            warnings.push(
                "`insecure` is set: whoever can reach a port can read and change data".into(),
            );
        }
        errors.extend(clashes(fleet));
        let program = program.or_else(|| Program::of(fleet));
        if !matches!(program, Some(Program::Other)) {
            warnings.extend(misplaced_settings(fleet));
        }
        match program {
            Some(Program::Other) => {}
            Some(Program::Cache) => {
                errors.extend(refusal_by_caches(fleet));
                let closed = those(fleet, |spec| spec.client.is_none());
                warnings.extend(closed.map(|it| format!("no cache would start at {it}: add a `client` address, or give --client-listen")));
            }
            None => warnings.extend(refusal_by_caches(fleet)),
        }
        warnings.extend(fleet.groups().iter().filter_map(|group| fragility(fleet, group)));
        warnings.extend(plaintext(fleet));
        warnings.extend(oversights(fleet));
        warnings.extend(unusable_secrets(fleet));
        Findings { errors, warnings }
    }
}

fn port_of(address: &str) -> Option<u16> {
    address.rsplit_once(':')?.1.parse().ok()
}

fn is_wildcard(host: &str) -> bool {
    host.parse().is_ok_and(|it: IpAddr| it.is_unspecified())
}

/// Ports that would be bound twice. Two servers are on one machine if they bind the one host that their peers dial.
fn clashes(fleet: &Fleet) -> Vec<String> {
    let (mut bound, mut clashes) = (BTreeMap::<_, Vec<(&str, String)>>::new(), Vec::new());
    for spec in fleet.servers() {
        let behind_nat = spec.listen.as_ref().map(|_| &spec.name);
        let machine = (host_of(&spec.address).map(str::to_ascii_lowercase), behind_nat);
        let own = [
            ("peer", Some(spec.listen_address())),
            ("client", spec.client.as_deref()),
            ("cluster", spec.cluster.as_deref()),
            ("operator", spec.http.as_deref()),
        ];
        for (kind, address) in own {
            let parts = address.and_then(|it| host_of(it).zip(port_of(it)));
            let Some((host, port @ 1..)) = parts else { continue };
            let (others, this) = (
                bound.entry((machine.clone(), port)).or_default(),
                format!("the {kind} port of {}", spec.name),
            );
            let meets =
                |it: &str| it.eq_ignore_ascii_case(host) || is_wildcard(it) || is_wildcard(host);
            match others.iter().find(|(it, _)| meets(it)) {
                Some((_, other)) => clashes.push(format!(
                    "{other} and {this} are both {port}, on one machine: change one"
                )),
                None => others.push((host, this)),
            }
        }
    }
    clashes
}

fn exposures(fleet: &Fleet) -> Vec<String> {
    type Port = fn(&ServerSpec) -> Option<&String>;
    let peer: Port = |spec| spec.listen.as_ref().or(Some(&spec.address));
    let (client, http): (Port, Port) = (|spec| spec.client.as_ref(), |spec| spec.http.as_ref());
    let cluster: Port = |spec| spec.cluster.as_ref();
    let (tls, auth) = (fleet.tls_dir().is_some(), fleet.auth());
    let needs = [
        ("peer", peer, "[tls]", tls),
        ("client", client, "[tls]", tls),
        ("cluster", cluster, "[tls]", tls),
        ("client", client, "[auth] client_token_file", fleet.authenticates_clients()),
        ("cluster", cluster, "[auth] client_token_file", fleet.authenticates_clients()),
        ("operator", http, "[tls]", tls),
        ("operator", http, "[auth] operator_token_file", auth.operator_token_file.is_some()),
    ];
    let unmet = needs.into_iter().filter(|(.., met)| !met).filter_map(|(kind, port, need, _)| {
        let is_open = |spec: &ServerSpec| port(spec).is_some_and(|address| !is_loopback(address));
        let open = those(fleet, is_open)?;
        Some(format!("the {kind} port of {open} is off the loopback address, which needs {need}"))
    });
    unmet.collect()
}

fn plaintext(fleet: &Fleet) -> Option<String> {
    let risk = match fleet.allow_plaintext() {
        Plaintext::Loopback => return None,
        Plaintext::Clients => "clients may send their token and their data in plain text",
        Plaintext::Everyone => {
            "whoever can reach a peer port can read and change data, so remove it once every \
             server has been restarted with [tls]"
        }
    };
    Some(format!("`tls.allow_plaintext` is set: {risk}"))
}

/// Why one failure would stop this group, if it would.
fn fragility(fleet: &Fleet, group: &GroupSpec) -> Option<String> {
    let (name, size) = (&group.name, group.roster.len());
    if let Some(replicas) = group.replicas.filter(|it| fleet.servers().len() < usize::from(*it)) {
        return Some(format!(
            "group {name} asks for {replicas} replicas, which is more than there are servers"
        ));
    }
    if size < 3 {
        let servers = count(size, "server");
        return Some(format!("one failure would stop group {name}: it has {servers}, and needs 3"));
    }
    if let Some((rack, there)) = critical_rack(fleet, &group.roster) {
        return Some(format!(
            "one rack can stop group {name}: {there} of its {size} servers are in \"{rack}\""
        ));
    }
    let mut hosts = BTreeMap::<_, usize>::new();
    for spec in group.roster.iter().filter_map(|server| fleet.server(server)) {
        // A cluster on the loopback address is not trying to survive its machine.
        if !is_loopback(&spec.address) {
            *hosts.entry(host_of(&spec.address)?.to_ascii_lowercase()).or_default() += 1;
        }
    }
    let (host, there) = hosts.into_iter().find(|(_, there)| 2 * there >= size)?;
    Some(format!(
        "one failure would stop group {name}: {there} of its {size} servers are on {host}"
    ))
}

fn oversights(fleet: &Fleet) -> impl Iterator<Item = String> {
    let listed: BTreeSet<_> = fleet.groups().iter().flat_map(|it| &it.roster).collect();
    let has_racks = fleet.servers().iter().any(|it| it.rack.is_some());
    let is_spread = fleet.servers().iter().any(|it| !is_loopback(&it.address));
    let is_nowhere = |address: &str| {
        port_of(address) == Some(0)
            || is_spread && (is_loopback(address) || host_of(address).is_some_and(is_wildcard))
    };
    let found = [
        (those(fleet, |it| !listed.contains(&it.name)), "no roster lists {}"),
        (those(fleet, |it| it.http.is_none()), "status cannot see {}: add an `http` address"),
        (
            those(fleet, |it| has_racks && it.rack.is_none()),
            "there is no `rack` for {}, so each is taken to fail alone",
        ),
        (
            those(fleet, |it| is_nowhere(&it.address)),
            "other machines cannot dial the `address` of {}: what a server binds goes in `listen`",
        ),
    ];
    found.into_iter().filter_map(|(servers, text)| Some(text.replace("{}", &servers?)))
}

/// Only warnings, because this machine need not be one that holds them.
fn unusable_secrets(fleet: &Fleet) -> Vec<String> {
    let tokens = [fleet.auth().client_token(), fleet.auth().operator_token()];
    let mut warnings: Vec<_> =
        tokens.into_iter().filter_map(|t| Some(t.err()?.to_string())).collect();
    warnings.extend(fleet.user_tokens().err().map(|it| it.to_string()));
    if let Ok(Some(token)) = fleet.auth().operator_token()
        && let Err(why) = viewsync_ops::Client::check_token(&token)
    {
        warnings.push(why.to_string());
    }
    let Some(dir) = fleet.tls_dir() else { return warnings };
    let (mut unusable, mut expiring, mut misnamed) = (Vec::new(), Vec::new(), Vec::new());
    for ServerSpec { name, client, http, .. } in fleet.servers() {
        let hosts = || client.iter().chain(http).filter_map(|it| host_of(it));
        match Credentials::load(dir, fleet.cluster(), name) {
            Ok(good) if !hosts().all(|it| good.is_for_host(it)) => misnamed.push(name),
            Ok(good) if good.expires() > SystemTime::now() + RENEW_WITHIN => {}
            Ok(_) => expiring.push(name),
            Err(error) => unusable.push((name, error)),
        }
    }
    if let Some((_, first)) = unusable.first() {
        let servers = few(unusable.iter().map(|(name, _)| name), 5);
        warnings.push(format!("there is no usable certificate here for {servers}: {first}"));
    }
    if !misnamed.is_empty() {
        let servers = few(misnamed, 5);
        warnings.push(format!("the certificates of {servers} lack their `client` or `http` host, so callers would refuse them: use `certs --renew`"));
    }
    if !expiring.is_empty() {
        let servers = few(expiring, 5);
        warnings
            .push(format!("certificates expire within {RENEW_WITHIN_DAYS} days for {servers}: use `certs --renew` or, if that adds no time, change the authority"));
    }
    warnings
}

/// The names of the servers of which this is true, if there are any.
fn those(fleet: &Fleet, test: impl Fn(&ServerSpec) -> bool) -> Option<String> {
    let names = few(fleet.servers().iter().filter(|spec| test(spec)).map(|spec| &spec.name), 5);
    (!names.is_empty()).then_some(names)
}
