//! What a run is to do: the scenario, and all that follows from its seed.

pub mod arrivals;
pub mod faults;
pub mod holdups;
pub mod layout;
pub mod load;
pub mod scenario;

/// A seed of its own for each use of randomness, so that changing one leaves the others alone.
pub fn derive_seed(seed: u64, purpose: &str, index: usize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(format!("{seed} {purpose} {index}").as_bytes())
}
