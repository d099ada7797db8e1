//! Failure detection. It decides only how soon things happen, never what is safe.

mod contact;
mod detector;
mod lag;
mod lags;
mod probes;
mod streaks;
mod verdict;

pub(crate) use detector::{Detector, Introspection};
pub(crate) use lag::Progress;
pub(crate) use lags::Lags;
pub(crate) use verdict::Verdict;
