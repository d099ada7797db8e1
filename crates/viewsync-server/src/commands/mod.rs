//! The operator's subcommands: looking at a fleet, and acting on it.

mod certs;
mod check;
mod force;
mod init;
mod reload;
mod status;
mod target;
mod text;
mod views;

use std::process::ExitCode;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show each group's view and members, and who it is waiting for
    ///
    /// Exits with 3 if a group has no primary or is halted, or if none of its servers answers.
    Status(status::Args),
    /// Show recent views, the reason for each, and how long its flush took
    Views(views::Args),
    /// Validate a fleet file, and warn of groups that one failure would stop
    Check(check::Args),
    /// Make the authority, certificates and tokens that a fleet lacks
    Certs(certs::Args),
    /// Start groups that have never run. It is safe to repeat
    ///
    /// Exits with 1 unless every group asked for is running afterwards.
    Init(init::Args),
    /// Tell servers to read their fleet file, certificates and tokens again
    ///
    /// Exits with 1 if a server refuses its file or has another one, and otherwise with 3 if a
    /// server cannot be reached.
    Reload(reload::Args),
    /// Form a group anew without servers that are gone for good. Data may be lost
    Force(force::Args),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Status(args) => status::run(args).await,
            Command::Views(args) => views::run(args).await,
            Command::Check(args) => check::run(args),
            Command::Certs(args) => certs::run(args),
            Command::Init(args) => init::run(args).await,
            Command::Reload(args) => reload::run(args).await,
            Command::Force(args) => force::run(args).await,
        }
    }
}
