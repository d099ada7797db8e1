#![doc = include_str!("../README.md")]

mod call;
mod commands;
mod copy;
mod data;
mod engine;
mod error;
mod format;
mod host;
mod limits;
mod loans;
mod piece;
mod rdb;
mod reply;
mod rules;
mod script;
mod slot;
mod text;

pub use commands::{COMMANDS, Command, Receipt, Route, Wait, parse_digest, takes_the_time};
pub use copy::PieceCopy;
pub use data::{
    Block, CURSOR_BITS, Digest, PREFETCH_BATCH, Pages, SweepCursor, digest, order_of_name,
};
pub use engine::{Engine, HeldPiece, Version};
pub use error::{CROSS_SLOT, Error};
pub use format::FormatError;
pub use format::edit::{Edit, PieceChange};
pub use format::effects::{Effect, NO_EVENT, effects, event_class, evictions};
pub use format::snapshot::{Loader, MAX_PART_BYTES, Snapshot};
pub use host::{Context, Eviction, Host};
pub use limits::{
    MAX_KEY_BYTES, MAX_REPLY_BYTES, MAX_VALUE_BYTES, MAX_WRITE_BYTES, TOO_MUCH_WORK, memory_ceiling,
};
pub use loans::MAX_LOAN_BYTES;
pub use piece::{Piece, SlottedKey};
pub use rdb::dumped::{DumpPages, Dumped};
pub use rdb::{DISPUTED_WORD_BYTES, Packing};
pub use reply::Protocol;
pub use rules::{
    CHANNEL_OF_EVENT, CHANNEL_OF_KEY, Category, NO_CHANNEL, Pay, Rules, is_for_events, key_of_event,
};
pub use script::MAX_SCRIPT_BYTES;
pub use slot::{SLOTS, hash_tag, slot};
pub use text::glob::matches_pattern;
