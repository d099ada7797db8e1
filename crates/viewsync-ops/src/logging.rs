//! Structured logs on standard error.

use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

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
pub fn init_logging(format: LogFormat) {
    let wanted = std::env::var("RUST_LOG").ok().filter(|text| !text.is_empty());
    let filter = (wanted.and_then(|text| text.parse().ok()))
        .unwrap_or_else(|| Targets::new().with_default(LevelFilter::INFO));
    // Reporting a failed write would panic on the same closed pipe, and take the server with it.
    let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    let lines = match format {
        LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).boxed(),
    };
    let _ = tracing_subscriber::registry().with(filter).with(lines).try_init();
}
