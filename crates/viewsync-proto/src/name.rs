//! Names of clusters, servers and groups.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

const MAX_LEN: usize = 63;

/// The name of a cluster, a server or a group. Cheap to clone.
///
/// The alphabet is narrow so that a name is safe in a file name, a certificate and a log line.
#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
pub struct Name {
    /// The first bytes of `text`, which settle most comparisons without a cache miss.
    head: u64,
    text: Arc<str>,
}

/// A string that is not a [`Name`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a name: use 1 to {MAX_LEN} letters, digits, '-', '_' or '.', starting with a letter or digit"
)]
pub struct BadName(String);

impl FromStr for Name {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Name, BadName> {
        let valid = text.len() <= MAX_LEN
            && text.starts_with(|c: char| c.is_ascii_alphanumeric())
            && text.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
        if valid {
            let head = std::array::from_fn(|at| text.as_bytes().get(at).copied().unwrap_or(0));
            Ok(Name { head: u64::from_be_bytes(head), text: text.into() })
        } else {
            Err(BadName(text.chars().take(2 * MAX_LEN).collect()))
        }
    }
}

impl TryFrom<String> for Name {
    type Error = BadName;

    fn try_from(text: String) -> Result<Name, BadName> {
        text.parse()
    }
}

impl Ord for Name {
    #[inline]
    fn cmp(&self, other: &Name) -> Ordering {
        let is_whole = self.text.len().max(other.text.len()) <= size_of::<u64>();
        let rest = || if is_whole { Ordering::Equal } else { self.text.cmp(&other.text) };
        self.head.cmp(&other.head).then_with(rest)
    }
}

impl PartialOrd for Name {
    #[inline]
    fn partial_cmp(&self, other: &Name) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Name {
    #[inline]
    fn eq(&self, other: &Name) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Name {}

impl Hash for Name {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.text.hash(state);
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl Deref for Name {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

impl AsRef<str> for Name {
    fn as_ref(&self) -> &str {
        &self.text
    }
}

impl std::borrow::Borrow<str> for Name {
    fn borrow(&self) -> &str {
        &self.text
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.text)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_compare_as_their_text_does() {
        let texts = ["a", "a-", "b", "cache-01", "cache-010", "cache-011", "cache-02", "cache-1"];
        for a in texts {
            for b in texts {
                assert_eq!(a.parse::<Name>().unwrap().cmp(&b.parse().unwrap()), a.cmp(b));
            }
        }
    }
}
