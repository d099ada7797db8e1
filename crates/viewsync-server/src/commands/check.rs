//! `viewsync check`: what is wrong with a fleet file, and what it would change, before it is used.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use viewsync::tls::Credentials;
use viewsync::{Fleet, GroupSpec, Plaintext, ServerSpec};

use super::plan::Plan;
use super::target::{RunningFleet, TROUBLE};
use super::text::{count, few, say, say_problems};

const RENEW_WITHIN: Duration = Duration::from_secs(30 * 24 * 60 * 60);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The fleet file, as another way to give --fleet
    file: Option<PathBuf>,
    #[command(flatten)]
    target: RunningFleet,
    // Gains: needs no running fleet. Off because only the servers can say that an edit would lose
    // data. Turn it on before a fleet's first start, or where it cannot be reached. Nothing was
    // measured. See journal/2027-01-04-operator-commands.md.
    /// Look only at the file, and ask no server
    #[arg(long)]
    offline: bool,
    // Gains: a warning stops a script. Off because a file with warnings can be meant as it is.
    // Turn it on in a pipeline that ships files. Nothing was measured, and it has no journal
    // entry.
    /// Exit with 3 if there are warnings
    #[arg(long)]
    strict: bool,
}

pub async fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    args.target.file.fleet = args.file.unwrap_or(args.target.file.fleet);
    let (path, fleet) = (&args.target.file.fleet, args.target.file.load()?);
    let (mut errors, mut warnings) = (Vec::new(), Vec::new());
    if !fleet.insecure() {
        errors = exposures(&fleet);
    } else if !exposures(&fleet).is_empty() {
        warnings
            .push("`insecure` is set: whoever can reach a port can read and change data".into());
    }
    warnings.extend(fleet.groups().iter().filter_map(|group| fragility(&fleet, group)));
    warnings.extend(plaintext(&fleet));
    warnings.extend(oversights(&fleet));
    warnings.extend(unusable_secrets(&fleet));

    errors.iter().for_each(|error| say(format_args!("error: {error}")));
    warnings.iter().for_each(|warning| say(format_args!("warning: {warning}")));
    anyhow::ensure!(errors.is_empty(), "servers would not start with {}", path.display());
    if !args.offline {
        anyhow::ensure!(
            try_on_servers(&args.target).await,
            "a reload of {} would be refused",
            path.display()
        );
    }
    say(format_args!(
        "{} is valid: {}, {}, {}",
        path.display(),
        count(fleet.servers().len(), "server"),
        count(fleet.groups().len(), "group"),
        count(warnings.len(), "warning"),
    ));
    Ok(if args.strict && !warnings.is_empty() { TROUBLE.into() } else { ExitCode::SUCCESS })
}

/// Says what a reload would do. Returns false if anything would be refused.
async fn try_on_servers(target: &RunningFleet) -> bool {
    let client = match target.client() {
        Ok(client) => client,
        Err(error) => {
            say(format_args!("no server was asked what would change: {error}"));
            return true;
        }
    };
    let plan = Plan::make(&client).await;
    plan.say();
    say_problems("refused by", &plan.refusals);
    say_problems("no answer from", &plan.unreachable);
    if plan.unreachable.len() == client.fleet().servers().len() {
        say(
            "no server answers, so only the file was checked. If its groups are running on servers \
             that it no longer has, nobody can tell them: put them back under [servers] until the \
             groups have moved",
        );
    } else if !plan.targets.values().any(|it| it.is_change) && !plan.is_refused_whole() {
        say("no group will change its roster or settings");
    }
    plan.refusals.is_empty() && !plan.is_refused_whole()
}

fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _port)| host).trim_matches(['[', ']'])
}

/// Names are not looked up: the answer here need not be the one that a server would get.
fn is_loopback(address: &str) -> bool {
    let host = host(address);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.to_canonical().is_loopback())
}

fn exposures(fleet: &Fleet) -> Vec<String> {
    type Port = fn(&ServerSpec) -> Option<&String>;
    let peer: Port = |spec| spec.listen.as_ref().or(Some(&spec.address));
    let (client, http): (Port, Port) = (|spec| spec.client.as_ref(), |spec| spec.http.as_ref());
    let (tls, auth) = (fleet.tls_dir().is_some(), fleet.auth());
    let needs = [
        ("peer", peer, "[tls]", tls),
        ("client", client, "[auth] client_token_file", auth.client_token_file.is_some()),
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
    if size < 3 {
        let servers = count(size, "server");
        return Some(format!("one failure would stop group {name}: it has {servers}, and needs 3"));
    }
    let mut hosts = BTreeMap::<_, usize>::new();
    for spec in group.roster.iter().filter_map(|server| fleet.server(server)) {
        // A cluster on the loopback address is not trying to survive its machine.
        if !is_loopback(&spec.address) {
            *hosts.entry(host(&spec.address)).or_default() += 1;
        }
    }
    let (host, there) = hosts.into_iter().find(|(_, there)| 2 * there >= size)?;
    Some(format!(
        "one failure would stop group {name}: {there} of its {size} servers are on {host}"
    ))
}

fn oversights(fleet: &Fleet) -> impl Iterator<Item = String> {
    let idle = those(fleet, |spec| fleet.groups_of(&spec.name).next().is_none());
    let hidden = those(fleet, |spec| spec.http.is_none());
    (idle.map(|servers| format!("no roster lists {servers}")).into_iter())
        .chain(hidden.map(|servers| format!("status cannot see {servers}: add an `http` address")))
}

/// Only warnings, because this machine need not be one that holds them.
fn unusable_secrets(fleet: &Fleet) -> Vec<String> {
    let tokens = [fleet.auth().client_token(), fleet.auth().operator_token()];
    let mut warnings: Vec<_> =
        tokens.into_iter().filter_map(|t| Some(t.err()?.to_string())).collect();
    let Some(dir) = fleet.tls_dir() else { return warnings };
    let (mut unusable, mut expiring) = (Vec::new(), Vec::new());
    for ServerSpec { name, .. } in fleet.servers() {
        match Credentials::load(dir, fleet.cluster(), name) {
            Ok(good) if good.expires() > SystemTime::now() + RENEW_WITHIN => {}
            Ok(_) => expiring.push(name),
            Err(error) => unusable.push((name, error)),
        }
    }
    if let Some((_, first)) = unusable.first() {
        let servers = few(unusable.iter().map(|(name, _)| name), 5);
        warnings.push(format!("there is no usable certificate here for {servers}: {first}"));
    }
    if !expiring.is_empty() {
        let servers = few(expiring, 5);
        warnings
            .push(format!("certificates expire within 30 days for {servers}: use `certs --renew`"));
    }
    warnings
}

/// The names of the servers of which this is true, if there are any.
fn those(fleet: &Fleet, test: impl Fn(&ServerSpec) -> bool) -> Option<String> {
    let names = few(fleet.servers().iter().filter(|spec| test(spec)).map(|spec| &spec.name), 5);
    (!names.is_empty()).then_some(names)
}
