//! `viewsync adopt`: gives a running fleet a directory, or replaces the one that it has.

use std::process::ExitCode;

use viewsync::Name;
use viewsync::directory::Adoption;
use viewsync_ops::managed::{ManagedFleet, Proposal};

use super::status::say_roll_call;
use super::target::RunningFleet;
use super::text::{confirm_by, say};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Servers that are stopped, and stay so until this command ends
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    absent: Vec<Name>,
    /// Servers that are stopped for good. They cease to count
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    gone: Vec<Name>,
    /// The server whose copy to keep, if the copies have branched
    #[arg(long, value_name = "SERVER")]
    pick: Option<Name>,
    // Gains: runs with no terminal. Off because an adoption cannot be undone, and a short one may lose edits.
    // Turn it on in a script that means that. Nothing was measured. See journal/2027-01-10-a-managed-fleet.md.
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(Args { absent, gone, pick, yes, target }: Args) -> anyhow::Result<ExitCode> {
    let (absent, gone) = (absent.into_iter().collect(), gone.into_iter().collect());
    let orders = Adoption { absent, gone, pick, seen: target.file.seen()?, ..Adoption::default() };
    let proposal = Proposal::new(target.client().await?, orders).await?;
    say(&proposal);
    if !yes {
        confirm_by("`adopt`", "adopt")?;
    }
    say_roll_call(&carry_out(proposal).await?);
    Ok(ExitCode::SUCCESS)
}

pub async fn carry_out(proposal: Proposal) -> anyhow::Result<ManagedFleet> {
    let fleet = proposal.carry_out().await?;
    say(format_args!("adopted, at version {}", fleet.record().version()));
    Ok(fleet)
}
