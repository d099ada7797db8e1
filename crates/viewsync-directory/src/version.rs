//! Naming the record's versions, and telling whether one extends another.

use std::fmt;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use viewsync_proto::Name;

const GROUP_PREFIX: &str = "directory.";

/// One directory's reign. Each adoption begins a later one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Generation {
    /// Above every number that the adoption heard of.
    #[n(0)]
    pub number: u32,
    /// Drawn at random, so that two adoptions at once are in order too.
    #[n(1)]
    pub tiebreak: u64,
}

impl Generation {
    /// The name of this generation's directory group.
    pub fn group(self) -> Name {
        format!("{GROUP_PREFIX}{self}").parse().expect("it is short, and in the alphabet")
    }
}

/// Whether some generation's directory has this name. No operator would choose one, since it has 16 random digits.
pub fn is_directory_group(name: &str) -> bool {
    let parts = name.strip_prefix(GROUP_PREFIX).and_then(|it| it.split_once('.'));
    parts.is_some_and(|(number, tiebreak)| {
        number.parse::<u32>().is_ok()
            && tiebreak.len() == 16
            && u64::from_str_radix(tiebreak, 16).is_ok()
    })
}

impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:016x}", self.number, self.tiebreak)
    }
}

/// One state of the record. Versions are ordered by generation first, so a published one can serve as a serial
/// that is never used again, even after an adoption has set the count back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Version {
    /// The generation that made it.
    #[n(0)]
    pub generation: Generation,
    /// How many entries led to it, in all generations.
    #[n(1)]
    pub count: u64,
    /// A hash of them all.
    #[n(2)]
    pub hash: u64,
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:x}", self.generation, self.count, self.hash)
    }
}

impl FromStr for Version {
    type Err = String;

    fn from_str(text: &str) -> Result<Version, String> {
        let parse = || {
            let (number, rest) = text.split_once('.')?;
            let (tiebreak, rest) = rest.split_once('-')?;
            let (count, hash) = rest.split_once('-')?;
            let hex = |digits| u64::from_str_radix(digits, 16).ok();
            let generation = Generation { number: number.parse().ok()?, tiebreak: hex(tiebreak)? };
            Some(Version { generation, count: count.parse().ok()?, hash: hex(hash)? })
        };
        parse().ok_or_else(|| format!("{text:?} is not a version: copy the one that `show` prints"))
    }
}

/// A version, and the hashes of those that came just before it.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub(crate) struct History {
    #[n(0)]
    pub newest: Version,
    /// Oldest first.
    #[n(1)]
    earlier: Vec<u64>,
}

impl History {
    pub fn beginning_with(newest: Version) -> History {
        History { newest, earlier: Vec::new() }
    }

    pub fn push(&mut self, next: Version) {
        self.earlier.push(self.newest.hash);
        self.newest = next;
    }

    /// The version of this count, which must be of the newest generation.
    pub fn at(&self, count: u64) -> Option<Version> {
        let index = count.checked_sub(self.floor())? as usize;
        let hash = self.earlier.iter().chain([&self.newest.hash]).nth(index)?;
        Some(Version { count, hash: *hash, ..self.newest })
    }

    /// The count of the oldest version whose hash is kept.
    pub fn floor(&self) -> u64 {
        self.newest.count.saturating_sub(self.earlier.len() as u64)
    }

    pub fn forget_before(&mut self, count: u64) {
        self.earlier.drain(..count.min(self.newest.count).saturating_sub(self.floor()) as usize);
    }

    /// Whether the newest version is this one, or extends it.
    ///
    /// Only hashes before a published version are forgotten. A version of this generation from before that is either
    /// an ancestor, or on a branch that can never be published. Either may be replaced.
    pub fn covers(&self, version: Version) -> bool {
        match version.count.checked_sub(self.floor()) {
            None => version.generation == self.newest.generation,
            Some(_) if version.count >= self.newest.count => version == self.newest,
            Some(index) => self.earlier.get(index as usize) == Some(&version.hash),
        }
    }

    /// D1: whether a copy at this version may go to the newest.
    pub fn supersedes(&self, version: Version) -> bool {
        let (theirs, ours) = (version.generation, self.newest.generation);
        theirs < ours || theirs == ours && self.covers(version)
    }
}
