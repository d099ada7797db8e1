//! `viewsync revoke`: shuts out every certificate of some servers, for good.

use std::process::ExitCode;

use anyhow::Context;
use viewsync::Name;
use viewsync::tls::Authority;
use viewsync_ops::RequestError;

use super::target::{RunningFleet, TROUBLE};
use super::text::{confirm_by, count, few, say, say_problems};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The servers whose keys may have been stolen. To their groups, this is a crash
    #[arg(required = true)]
    servers: Vec<Name>,
    // Gains: runs with no terminal. Off because it cannot be undone. Turn it on in a script that means that.
    // Nothing was measured. See journal/2027-01-10-revoking-a-key.md.
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(Args { servers, yes, target }: Args) -> anyhow::Result<ExitCode> {
    let client = target.client().await?;
    let fleet = client.fleet();
    let dir = fleet.tls_dir().context("the fleet has no [tls], and so no certificates")?;
    let authority = Authority::load(dir)?;
    // A mistyped name would leave the stolen key in use.
    if let Some(it) = servers
        .iter()
        .find(|it| fleet.server(it).is_none() && !dir.join(format!("{it}.pem")).exists())
    {
        anyhow::bail!(
            "the fleet has no server {it}, and {} has no certificate for it",
            dir.display()
        );
    }
    if !yes {
        say(format_args!(
            "No certificate of this authority will ever again admit {}.",
            few(&servers, 8)
        ));
        confirm_by("`revoke`", "revoke")?;
    }
    let revocations = authority.revoke(dir, fleet.cluster(), &servers)?;
    // The first look may have taken the fleet's record from the thief.
    let client = target.client().await?;
    let others = client
        .fleet()
        .servers()
        .iter()
        .map(|it| &it.name)
        .filter(|it| !revocations.covers_name(it));
    let replies = client.revoke(others, &revocations).await;
    let told = replies.values().flatten().count();
    say(format_args!(
        "revoked {} in {}, and told {}",
        few(&servers, 8),
        dir.join("ca.crl").display(),
        count(told, "server")
    ));
    let failures = || replies.iter().filter_map(|(server, it)| Some((server, it.as_ref().err()?)));
    let is_refusal = |it: &(&Name, &RequestError)| matches!(it.1, RequestError::Refused(_));
    say_problems("refused by", failures().filter(is_refusal));
    say_problems("no answer from", failures().filter(|it| !is_refusal(it)));
    say("Now change all the tokens, which every server holds.");
    Ok(match failures().next() {
        _ if told == 0 || failures().any(|it| is_refusal(&it)) => ExitCode::FAILURE,
        Some(_) => {
            say("A server that was not told learns of it from the first peer that was.");
            TROUBLE.into()
        }
        None => ExitCode::SUCCESS,
    })
}
