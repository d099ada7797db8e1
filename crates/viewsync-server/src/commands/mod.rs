//! The operator's subcommands: looking at a fleet, and acting on it.

mod adopt;
mod apply;
mod certs;
mod check;
mod create;
mod force;
mod init;
mod keys;
mod order;
mod placing;
mod plan;
mod recover;
mod reload;
mod remove;
mod revoke;
mod show;
mod status;
mod target;
mod text;
mod views;

use std::process::ExitCode;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show each group's view and members, and who it is waiting for
    ///
    /// Exits with 3 if a group has no primary, has had two, is halted, failing or contested, or if none of its servers answers.
    /// It does so too for a hung founder, a failing path, or two processes with one name.
    Status(status::Args),
    /// Show recent views, the reason for each, and how long its flush took
    Views(views::Args),
    /// Validate a fleet file, and show what it would change in the running groups
    ///
    /// Exits with 1 if it is invalid, or if a running server would refuse it.
    Check(check::Args),
    /// Make the authority, certificates and tokens that a fleet lacks
    Certs(certs::Args),
    /// Shut out the keys of these servers for good, by a list that the authority signs
    ///
    /// Exits with 3 if some server was not told. It learns of the list from its peers.
    Revoke(revoke::Args),
    /// Start groups that have never run. Once the fleet has run any, the new ones must be named
    ///
    /// Exits with 1 unless every group asked for is running afterwards, and with 3 if one is not on disk.
    Init(init::Args),
    /// Tell servers to read their fleet file, certificates and tokens again, and wait for the groups to move
    ///
    /// Exits with 1 if a server refuses its file or has another one, and otherwise with 3 if a
    /// server cannot be reached or a group has not finished moving.
    Reload(reload::Args),
    /// After a loss of servers: show one plan, force what needs it, and say how to refill each halted cache
    ///
    /// Exits with 3 unless every group is serving afterwards.
    Recover(recover::Args),
    /// Recover a group without servers that are gone for good. Data may be lost
    Force(force::Args),
    /// Drop a group of a managed fleet, or one that has been taken out of the fleet file. All its data is lost
    Remove(remove::Args),
    /// Have a running fleet keep its own description, or replace its directory
    Adopt(adopt::Args),
    /// Print a managed fleet's description, as a fleet file
    Show(show::Args),
    /// Change a managed fleet to agree with a file, or part of one. Whatever that omits stays
    ///
    /// Exits with 1 if the edit is refused, and with 3 if it is made but a group has not finished moving.
    Apply(apply::Args),
    /// Add groups to a managed fleet, and start them
    Create(create::Args),
    /// Move every group off these servers, running or dead, and put no other there
    ///
    /// Exits with 3 if a group has yet to leave.
    Drain(placing::DrainArgs),
    /// Let drained servers have groups again
    Undrain(placing::Servers),
    /// Spread a managed fleet's groups over its racks and servers, as after adding some
    ///
    /// Exits with 3 if that has not finished.
    Rebalance(placing::RebalanceArgs),
    /// Keep a managed fleet from moving any group by itself
    Hold(target::RunningFleet),
    /// End a hold
    Release(target::RunningFleet),
    /// Take stopped servers out of a managed fleet, and ban their names for good
    Retire(create::RetireArgs),
    #[command(flatten)]
    Keys(keys::Command),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Status(args) => status::run(args).await,
            Command::Views(args) => views::run(args).await,
            Command::Check(args) => check::run(args).await,
            Command::Certs(args) => certs::run(args),
            Command::Revoke(args) => revoke::run(args).await,
            Command::Init(args) => init::run(args).await,
            Command::Reload(args) => reload::run(args).await,
            Command::Remove(args) => remove::run(args).await,
            Command::Adopt(args) => adopt::run(args).await,
            Command::Show(args) => show::run(args).await,
            Command::Apply(args) => apply::run(args).await,
            Command::Create(args) => create::run(args).await,
            Command::Drain(args) => placing::drain(args).await,
            Command::Undrain(args) => placing::undrain(args).await,
            Command::Rebalance(args) => placing::rebalance(args).await,
            Command::Hold(target) => placing::hold(target, true).await,
            Command::Release(target) => placing::hold(target, false).await,
            Command::Retire(args) => create::retire(args).await,
            Command::Recover(args) => recover::run(args).await,
            Command::Keys(command) => command.run().await,
            Command::Force(args) => force::run(args).await,
        }
    }
}
