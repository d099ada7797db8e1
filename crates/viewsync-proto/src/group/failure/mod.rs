//! Failure detection. It decides only how soon things happen, never what is safe.

mod detector;
mod pace;
mod probe;
mod verdict;

pub(crate) use detector::{Detector, Introspection};
pub(crate) use verdict::Verdict;
