//! How a run fails.

use std::fmt;

/// A broken promise.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    /// The property's name, as listed in `README.md`.
    pub promise: &'static str,
    /// Who did what.
    pub detail: String,
}

/// The result of anything that moves the simulation on.
pub type Checked<T = ()> = Result<T, Violation>;

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.promise, self.detail)
    }
}

impl std::error::Error for Violation {}

/// Returns a [`Violation`] of the named promise.
macro_rules! broken {
    ($promise:literal, $($detail:tt)+) => {
        return Err($crate::violation::Violation { promise: $promise, detail: format!($($detail)+) })
    };
}

/// Returns a [`Violation`] of the named promise unless the condition holds.
macro_rules! require {
    ($holds:expr, $promise:literal, $($detail:tt)+) => {
        if !$holds {
            $crate::violation::broken!($promise, $($detail)+);
        }
    };
}

pub(crate) use {broken, require};
