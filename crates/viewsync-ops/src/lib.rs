//! What it takes to run a [`viewsync::Server`] in production: logs, health checks, metrics, a status
//! page, operator commands, reloading and signals. It uses only the library's public API.
//!
//! A program that already has a server and a `main` of its own adds one call:
//!
//! ```no_run
//! # async fn example() -> Result<(), viewsync_ops::Error> {
//! use viewsync::{Fleet, Server};
//!
//! let server = Server::start(Fleet::load("fleet.toml")?, "a").await?;
//! let _operations = viewsync_ops::Operations::builder(&server).fleet_file("fleet.toml").start()?;
//! # Ok(()) }
//! ```
//!
//! A new program can take its `serve` and `dev` subcommands whole, from [`ServeArgs`] and
//! [`DevArgs`]. [`Client`] is the other end of the operator port, which `viewsync status` uses.
//! `docs/operations.md` describes it all for the person on call.

mod application;
mod census;
mod client;
mod completion;
mod dev;
mod error;
mod explain;
mod files;
mod http;
mod logging;
pub mod managed;
mod memory;
mod metrics;
mod migrate;
mod open_files;
mod operations;
mod output;
mod overview;
mod owned;
mod part;
mod ports;
mod racks;
mod readiness;
mod record_files;
mod reload;
mod renewal;
mod requests;
mod rivalries;
mod roll_file;
mod runtime;
mod service;
mod signals;
mod statuses;
mod survey;
mod usage;
mod vitals;
mod words;

pub use application::{Application, Custodial};
pub use census::Census;
pub use client::start_vetoes::{
    SECOND_LOOK_AFTER, start_vetoes, veto_for_silence, vetoes_of_plans,
};
pub use client::{Client, RequestError, Stream};
pub use completion::{Completion, Goal};
pub use dev::DevArgs;
pub use error::Error;
pub use explain::{explain_disks, explain_loss, explain_obstacle};
pub use files::Secrets;
pub use logging::{LogFormat, init_logging};
pub use memory::resident_bytes;
pub use migrate::{MigrateArgs, default_data_dir};
pub use open_files::{most_clients, room_for_clients};
pub use operations::{Operations, OperationsBuilder};
pub use output::{flush_output, print_error, print_line};
pub use overview::{
    Concern, GroupFigures, GroupOverview, Health, Move, Overview, RENEW_WITHIN_DAYS, Remedy, Role,
    ServerFigures, ServerInGroup, Side, Traffic, ViewSummary, differences,
};
pub use owned::OwnedGroups;
pub use ports::free_ports;
pub use prometheus_client;
pub use racks::critical_rack;
pub use reload::Reloaded;
pub use requests::Preview;
pub use runtime::run_to_exit;
pub use service::{ServeArgs, Service};
pub use signals::Termination;
pub use statuses::Statuses;
pub use survey::Survey;
pub use usage::{GroupUsage, Requests, Usage};
pub use vitals::{Clients, Vitals};
pub use words::{duration, few, size, word};
