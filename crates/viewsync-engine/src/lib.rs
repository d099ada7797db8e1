#![doc = include_str!("../README.md")]

mod call;
mod commands;
mod data;
mod engine;
mod error;
mod format;
mod host;
mod limits;
mod rdb;
mod reply;
mod script;
mod slot;
mod text;

pub use commands::{COMMANDS, Command, Route, takes_the_time};
pub use data::{Block, CURSOR_BITS, PREFETCH_BATCH, Pages, SweepCursor};
pub use engine::{Engine, Version};
pub use error::{CROSS_SLOT, Error};
pub use format::FormatError;
pub use format::edit::Edit;
pub use format::effects::{Effect, effects, event_class};
pub use format::snapshot::{Loader, MAX_PART_BYTES, Snapshot};
pub use host::{Context, Host};
pub use limits::{MAX_KEY_BYTES, MAX_REPLY_BYTES, MAX_VALUE_BYTES, MAX_WRITE_BYTES};
pub use reply::Protocol;
pub use slot::{SLOTS, hash_tag, slot};
pub use text::glob::matches_pattern;
