//! What a group holds. Only an [`Edit`](crate::format::edit::Edit) changes it, and each can be undone.

mod apply;
mod collection;
mod contents;
mod entry;
mod holdings;
mod keyspace;
pub mod stream;
mod sweep;
mod tree;

pub use apply::{Undo, UndoLog};
pub use collection::{Collection, Kind, Member};
pub use entry::{Entry, Value, fetch};
pub use holdings::{Cut, Holding, LAST_ORDER};
pub use keyspace::{Digest, Keyspace, digest, script_size};
pub use sweep::{Block, Pages, SweepCursor};
pub use tree::{Leaf, PREFETCH_BATCH, Tree};
use triomphe::ThinArc;

/// A cursor of `SCAN` has at most this many bits. A router can put a group's number above them, and
/// still give JavaScript a number that it holds exactly.
pub const CURSOR_BITS: u32 = 40;

/// Keys and members are kept in this order. It is the same on every server, so a cursor outlives its
/// owner. Names that collide are ordered by their bytes, so collisions cost little.
pub fn order_of_name(name: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name) >> (64 - CURSOR_BITS)
}

/// A header and two strings, in one allocation.
fn joined<H>(header: H, first: &[u8], second: &[u8]) -> ThinArc<H, u8> {
    let mut bytes = smallvec::SmallVec::<[u8; 1536]>::new();
    bytes.reserve_exact(first.len() + second.len());
    bytes.extend_from_slice(first);
    bytes.extend_from_slice(second);
    ThinArc::from_header_and_slice(header, &bytes)
}
