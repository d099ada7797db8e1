//! `viewsync-cache import` and `export`. `docs/moving-in.md` is their manual.
//!
//! Both are one transfer, between two stores that it reaches as an ordinary client. An RDB file is made a store by a
//! private `redis-server`, which is the only complete reader of such files.

mod arguments;
mod connection;
mod private_redis;
mod scratch;
mod store;
mod transfer;

pub use arguments::{Export, Import};
