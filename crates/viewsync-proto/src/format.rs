//! The one number that says what servers may send each other, and what they may store.
//!
//! A build reads every stored format up to its newest, and speaks those from its oldest.
//! A connection has the newest that both ends have. A group has the one
//! in its [`Configuration`](crate::Configuration), and nothing that an older build would misread is broadcast or
//! stored until that has risen. `docs/upgrades.md` says how to add one.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A version of the protocol, and of what it stores.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(transparent)]
pub struct Format(#[n(0)] pub u16);

impl Format {
    /// That of release 0.2.0. Stored views and fleet files may name it, and such a group behaves as in the next.
    pub const V6: Format = Format(6);
    /// That of release 0.3.0.
    pub const V7: Format = Format(7);
    /// That of release 0.4.0.
    pub const V8: Format = Format(8);
    /// The oldest that a connection or a new group can have.
    pub const OLDEST: Format = Format::V7;
    /// The newest that this build has.
    pub const NEWEST: Format = Format(8);

    /// Whether only a later build has it.
    pub fn is_beyond_this_build(self) -> bool {
        self > Format::NEWEST
    }
}

impl Default for Format {
    fn default() -> Format {
        Format::V6
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
