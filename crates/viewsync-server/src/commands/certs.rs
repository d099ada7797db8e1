//! `viewsync certs`: everything secret that a fleet file refers to.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use viewsync::Name;
use viewsync::tls::{self, Authority};

use super::target::{self, FleetFile};
use super::text::{few, say};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: FleetFile,
    /// Replace the keys and certificates of these servers, or of all if none is named
    #[arg(long, num_args = 0.., value_name = "SERVER")]
    renew: Option<Vec<Name>>,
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

    let issued = match &args.renew {
        None => tls::issue_missing(&fleet, dir, validity)?,
        Some(named) => {
            let (servers, authority) = (target::servers(&fleet, named)?, Authority::load(dir)?);
            for spec in servers.iter().filter_map(|name| fleet.server(name)) {
                authority.issue(fleet.cluster(), spec, SystemTime::now() + validity)?.save(dir)?;
            }
            servers
        }
    };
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

fn write_token(path: &Path) -> io::Result<()> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|error| io::Error::other(error.to_string()))?;
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", secret.map(|byte| format!("{byte:02x}")).concat())
}
