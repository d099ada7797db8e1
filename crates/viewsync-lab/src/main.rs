//! The lab: runs viewsync as real processes under load and faults, and checks its promises.
//!
//! A run goes through these modules in order. `plan` reads the scenario and deals the slots.
//! `supervisor` starts a `server` process for each server and fires the faults, and all of them
//! write to `record`. `account` boils one machine's records down to a part. `report` joins the
//! parts, has `judge` hold them against the promises, and works out the figures.

mod account;
mod clock;
mod commands;
mod floor;
mod histogram;
mod judge;
mod paths;
mod plan;
mod record;
mod report;
mod server;
mod supervisor;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;

/// Runs viewsync as real processes under load and faults, and checks its promises.
///
/// Exits with 0 if every promise held, 1 if one was broken, and 2 if the run could not be made.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a scenario on this machine, with a process for each server
    Run(commands::Run),
    /// Runs a bare program with no fault tolerance under a scenario's load and conditions, and prints its figures as JSON
    Floor(commands::Floor),
    /// Runs another system on a scenario's emulated network, to compare it
    Emulate(commands::Emulate),
    /// Tries the paths that this machine's share will need. Exits with 1 if any is dead
    Paths(commands::Paths),
    /// Runs this machine's share of a scenario that is spread over many, and writes its part
    Share(commands::Share),
    /// Joins the parts of a run on many machines, judges the promises, and reports
    Merge(commands::Merge),
    /// Makes certificates for all of a scenario's servers, for `share --certs`
    Certs(commands::Certs),
    /// Is one server. The lab starts these itself
    #[command(hide = true)]
    Serve { folder: PathBuf },
    /// Is one of the floor's servers
    #[command(hide = true)]
    ServeFloor { brief: String },
}

fn main() -> ExitCode {
    let all_held = match Command::parse() {
        Command::Run(run) => run.execute(),
        Command::Floor(floor) => floor.execute().map(|()| true),
        Command::Emulate(emulate) => emulate.execute().map(|()| true),
        Command::ServeFloor { brief } => floor::server::main(&brief).map(|()| true),
        Command::Paths(paths) => paths.execute(),
        Command::Share(share) => share.execute().map(|()| true),
        Command::Merge(merge) => merge.execute(),
        Command::Certs(certs) => certs.execute().map(|()| true),
        Command::Serve { folder } => server::main(&folder).map(|()| true),
    };
    all_held.map_or_else(
        |error| {
            eprintln!("viewsync-lab: {error:#}");
            ExitCode::from(2)
        },
        |held| ExitCode::from(u8::from(!held)),
    )
}
