//! The simulated fleet.

mod controls;
mod driver;
mod state;

pub use state::World;
