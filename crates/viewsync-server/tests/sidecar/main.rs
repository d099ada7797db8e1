//! The sidecar as its clients see it, on real processes.
// crowd: 2

mod calls;
mod channel_snapshots;
mod channels;
mod client;
mod cluster;
mod hostile;
mod members;
mod replica;
mod saving;
mod security;
mod waits;
