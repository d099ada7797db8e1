//! The engine, through its public interface.

mod beside_redis;
mod dumps;
mod eviction;
mod expiry;
mod formats;
mod limits;
mod pieces;
mod putting_back;
mod replication;
mod routing;
mod scripts;
mod streams;
mod support;
mod sweeps;
mod transactions;
