//! The simulated fleet.

mod backups;
mod cache;
mod controls;
mod driver;
mod files;
mod founding;
mod logs;
mod majority;
mod orders;
mod reasons;
mod roll_call;
mod splices;
mod state;
mod stops;

pub use state::World;
