//! What each fuzz target does with its input. A panic is a finding, and so is running out of memory.

mod client;
mod datagrams;
mod forge;
mod input;
mod outsiders;
mod peers;
mod restore;
mod text;
mod world;

pub use client::client;
pub use datagrams::datagrams;
pub use outsiders::outsiders;
pub use peers::{frames, nonsense};
pub use restore::restore;
pub use text::{config, resp};

/// Far more than any target's budgets add up to, and far less than a forged length can ask for.
#[global_allocator]
static ALLOCATOR: cap::Cap<std::alloc::System> = cap::Cap::new(std::alloc::System, 32 << 20);
