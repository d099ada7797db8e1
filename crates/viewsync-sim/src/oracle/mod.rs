//! Sees all that the applications of one group see, and checks each promise as soon as it can break.
//!
//! The properties bear the names that `README.md` gives them. Those that one application can
//! check alone are in `app.rs` and `refusals.rs`.

mod committed;
mod epochs;
mod order;
mod record;
mod sends;
mod views;

pub(crate) use epochs::{Presence, is_lone_and_durable};
pub(crate) use order::Replayed;
pub(crate) use record::{Oracle, StayId};
