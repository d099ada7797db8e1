//! The simulated fleet.

mod controls;
mod driver;
mod files;
mod majority;
mod orders;
mod state;

pub use state::World;
