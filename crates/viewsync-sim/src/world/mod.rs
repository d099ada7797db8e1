//! The simulated fleet.

mod controls;
mod driver;
mod files;
mod majority;
mod orders;
mod splices;
mod state;

pub use state::World;
