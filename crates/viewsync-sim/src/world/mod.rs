//! The simulated fleet.

mod controls;
mod driver;
mod files;
mod founding;
mod majority;
mod orders;
mod reasons;
mod roll_call;
mod splices;
mod state;

pub use state::World;
