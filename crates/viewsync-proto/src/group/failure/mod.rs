//! Failure detection. It decides only how soon things happen, never what is safe.

mod contact;
mod detector;
mod pace;
mod paces;
mod questions;
mod streaks;
mod verdict;

pub(crate) use detector::{Detector, Introspection};
pub(crate) use pace::Progress;
pub(crate) use paces::Paces;
pub(crate) use verdict::Verdict;
