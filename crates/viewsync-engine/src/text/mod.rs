//! Numbers and patterns, as Redis reads and writes them.

pub mod extended;
pub mod glob;
pub mod number;
