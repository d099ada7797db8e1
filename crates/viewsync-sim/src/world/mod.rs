//! The simulated fleet.

mod controls;
mod driver;
mod majority;
mod state;

pub use state::World;
