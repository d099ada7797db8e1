//! The seat cache under the simulator. Every server runs the real router, and each member of the first group the
//! real replica. Buyers speak RESP to them, and all that they are told is checked. With moves, the second group
//! has replicas too, and the buyers' keys go back and forth between the two.

mod buyer;
mod console;
mod direct;
mod directory;
mod flood;
mod history;
mod member;
mod near_cache;
mod server;
mod worker;

pub(crate) use directory::Directory;
pub(crate) use history::History;
pub(crate) use member::losses;
pub(crate) use server::CacheServer;

/// The group that holds the cache.
pub(crate) const GROUP: usize = 0;
