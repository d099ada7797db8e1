//! `viewsync certs`: everything secret that a fleet file refers to.

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use viewsync::tls::{self, Authority};
use viewsync::{Fleet, Name};

use super::target::{self, FleetFile};
use super::text::{few, say};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: FleetFile,
    /// Replace the keys and certificates of these servers, or of all if none is named
    #[arg(long, num_args = 0.., value_name = "SERVER")]
    renew: Option<Vec<Name>>,
    /// Issue certificates to these servers too, which will join a managed fleet later
    #[arg(long, num_args = 1.., value_delimiter = ',', requires = "hosts", conflicts_with = "renew", value_name = "SERVER")]
    ahead: Vec<Name>,
    /// A host that each of those will be at, with {} for its name, as in '{}.cache.example' (repeatable)
    #[arg(long = "host", requires = "ahead", value_name = "HOST")]
    hosts: Vec<String>,
    /// How long new certificates last
    #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u64).range(1..=3650))]
    days: u64,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let fleet = args.target.load()?;
    let dir = (fleet.tls_dir()).context(
        "the fleet file names no place for certificates: add [tls] with dir = \"certs\"",
    )?;
    let validity = Duration::from_secs(args.days * 24 * 60 * 60);
    let had_authority = dir.join("ca.pem").exists();

    let mut issued = match &args.renew {
        None => tls::issue_missing(&fleet, dir, validity)?,
        Some(named) => {
            let (servers, authority) = (target::servers(&fleet, named)?, Authority::load(dir)?);
            for spec in servers.iter().filter_map(|name| fleet.server(name)) {
                authority.issue(fleet.cluster(), spec, SystemTime::now() + validity)?.save(dir)?;
            }
            servers
        }
    };
    issued.extend(args.issue_ahead(&fleet, dir, SystemTime::now() + validity)?);
    if !had_authority {
        say(format_args!("made an authority in {}; keep ca.key off the servers", dir.display()));
    }
    if issued.is_empty() {
        say("every server has a certificate; --renew replaces them");
    } else {
        say(format_args!(
            "issued certificates, good for {} days, to {}",
            args.days,
            few(issued, 8)
        ));
        say("give each server ca.pem, NAME.pem and NAME.key; `viewsync reload` puts them to use");
    }
    let servers = fleet.servers().iter().map(|it| &it.name);
    let keyless = few(servers.filter(|it| !dir.join(format!("{it}.key")).exists()), 8);
    if !keyless.is_empty() {
        say(format_args!("there is no key here for {keyless}: if one is lost, use --renew SERVER"));
    }

    let auth = fleet.auth();
    let of_users = fleet.users().values().map(|it| &it.token_file);
    for path in
        [&auth.client_token_file, &auth.operator_token_file].into_iter().flatten().chain(of_users)
    {
        if !path.exists() {
            write_token(path).with_context(|| format!("cannot write {}", path.display()))?;
            say(format_args!("made a token in {}", path.display()));
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl Args {
    /// Returns those that had none.
    fn issue_ahead(
        &self,
        fleet: &Fleet,
        dir: &Path,
        expires: SystemTime,
    ) -> anyhow::Result<Vec<Name>> {
        let lacking = BTreeSet::from_iter(
            self.ahead.iter().filter(|it| !dir.join(format!("{it}.pem")).exists()),
        );
        if lacking.is_empty() {
            return Ok(Vec::new());
        }
        let (authority, mut made) = (Authority::load(dir)?, Vec::new());
        for server in &lacking {
            let hosts = Vec::from_iter(self.hosts.iter().map(|it| it.replace("{}", server)));
            let is_host = |it: &&String| {
                it.parse::<IpAddr>().is_ok() || viewsync::host_of(&format!("{it}:1")).is_some()
            };
            if let Some(host) = hosts.iter().find(|it| !is_host(it)) {
                anyhow::bail!("{host:?} is not a host's name or address: give it without a port");
            }
            made.push(authority.issue_for(
                fleet.cluster(),
                server,
                hosts.iter().map(|it| &**it),
                expires,
            )?);
        }
        made.iter().try_for_each(|it| it.save(dir))?;
        Ok(lacking.into_iter().cloned().collect())
    }
}

fn write_token(path: &Path) -> io::Result<()> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|error| io::Error::other(error.to_string()))?;
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", secret.map(|byte| format!("{byte:02x}")).concat())
}
