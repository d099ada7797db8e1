//! A seeded simulator for the viewsync protocol.
//!
//! A [`World`] runs the real [`viewsync_proto::Node`] on every server, over a network that behaves
//! like TCP, under an application whose every step is checked against the promises. Scripted tests
//! drive a world by hand; [`run`] lets a seed do it, and a [`Campaign`] runs many seeds.
//! `README.md` lists the faults and the checks.

mod agenda;
mod app;
mod cache;
mod calm;
mod campaign;
mod dice;
mod disk;
mod drive;
mod exodus;
mod expectations;
mod hunt;
mod layout;
mod marks;
mod nemesis;
mod network;
mod operator;
mod oracle;
mod ordeal;
mod recovery;
mod refusals;
mod restarts;
mod run;
mod squeeze;
mod state;
mod surge;
mod violation;
mod world;

pub use agenda::{MS, Micros, NEVER, SECOND};
pub use app::App;
pub use campaign::Campaign;
pub use disk::Disk;
pub use drive::Health;
pub use hunt::hunted_marks;
pub use layout::{Layout, Load, Work};
pub use marks::{Mark, Verbosity};
pub use network::{Path, TcpCounts, Wiring};
pub use run::{Options, Report, run};
pub use state::{MessageId, State};
pub use violation::{Checked, Violation};
pub use world::World;
