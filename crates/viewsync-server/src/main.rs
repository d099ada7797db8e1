//! The `viewsync` program.

mod commands;
mod sidecar;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// View-synchronous group communication: a sidecar for any language, and the tools to operate it.
#[derive(Parser)]
#[command(name = "viewsync", version = viewsync::BUILD)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run one server of a fleet, for clients that speak the Redis protocol
    Serve(sidecar::ServeArgs),
    /// Run a cluster on this machine, with a channel `chat` to talk through
    Dev(sidecar::DevArgs),
    /// Make a stopped server's data directory usable, if its groups are in format 6
    ///
    /// It is safe to interrupt and to repeat. Do not start 0.2.0 on the directory afterwards.
    Migrate(viewsync_ops::MigrateArgs),
    #[command(flatten)]
    Operate(commands::Command),
}

fn main() -> ExitCode {
    viewsync_ops::run_to_exit(run())
}

async fn run() -> ExitCode {
    let result = match Cli::parse().command {
        Command::Serve(args) => sidecar::serve(args).await,
        Command::Dev(args) => sidecar::dev(args).await.map(|()| ExitCode::SUCCESS),
        Command::Migrate(args) => args.run().await.map(|()| ExitCode::SUCCESS).map_err(Into::into),
        Command::Operate(command) => command.run().await,
    };
    result.unwrap_or_else(|error| {
        viewsync_ops::print_error(format!("error: {error:#}"));
        ExitCode::FAILURE
    })
}
