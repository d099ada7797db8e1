//! One owner for each key.
#![allow(dead_code)]
mod assignment;
pub use assignment::{Assignment, Policy, Stage, Term, likely_owner};
pub mod cbor_bytes;
