//! Structured logs on standard error.

use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::output;

/// How log lines are written.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    /// A message followed by `key=value` fields.
    #[default]
    Text,
    /// One JSON object a line.
    Json,
}

/// Sends logs to standard error, unless the program has already chosen a `tracing` subscriber.
///
/// The default level gives a line for each view change and is silent while all is well. `RUST_LOG`
/// overrides it, as in `RUST_LOG=info,viewsync=debug`.
///
/// Logging never waits for the reader. Lines that it does not take in time are dropped, and counted in
/// the metrics. See [`flush_output`](crate::flush_output) for a program's last lines.
pub fn init_logging(format: LogFormat) {
    let wanted = std::env::var("RUST_LOG").ok().filter(|text| !text.is_empty());
    let filter = (wanted.and_then(|text| text.parse().ok()))
        .unwrap_or_else(|| Targets::new().with_default(LevelFilter::INFO));
    // The layer would print its own errors straight to standard error, which can block.
    let lines =
        tracing_subscriber::fmt::layer().with_writer(output::stderr).log_internal_errors(false);
    let lines = match format {
        LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    let _ = tracing_subscriber::registry().with(filter).with(lines).try_init();
}
