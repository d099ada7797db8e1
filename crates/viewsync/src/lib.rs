//! View-synchronous group communication over TCP and TLS.
#![allow(dead_code)]

mod config;
mod pending;
pub mod tls;

pub use bytes::Bytes;
pub use config::{Auth, ConfigError, Fleet, FleetBuilder, GroupSpec, ServerSpec, Settings, Token};
pub use pending::*;
pub use toml;
pub use viewsync_proto::{
    BadName, Change, Counters, Epoch, GroupStatus, MAX_MEMBERS, Member, Name, Origin, Phase, View,
    ViewChange, ViewId, Wait, Why,
};
