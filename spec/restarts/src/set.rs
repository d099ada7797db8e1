//! Sets of servers, which are named `a` to `e`.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};
use std::str::FromStr;

pub const MAX_SERVERS: usize = 5;

pub type ServerId = usize;

#[derive(Debug, Clone, Copy, Default, PartialEq, Hash)]
pub struct Set(u8);

impl Set {
    pub const NONE: Set = Set(0);

    pub fn only(server: ServerId) -> Set {
        Set(1 << server)
    }

    pub fn first(count: usize) -> Set {
        Set((1 << count) - 1)
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn is_empty(self) -> bool {
        self == Set::NONE
    }

    pub fn has(self, server: ServerId) -> bool {
        self.covers(Set::only(server))
    }

    pub fn covers(self, other: Set) -> bool {
        (other - self).is_empty()
    }

    pub fn insert(&mut self, server: ServerId) {
        *self = *self | Set::only(server);
    }

    pub fn remove(&mut self, server: ServerId) {
        *self = *self - Set::only(server);
    }

    pub fn is_majority_of(self, whole: Set) -> bool {
        2 * (self & whole).len() > whole.len()
    }

    /// At least half.
    pub fn is_half_of(self, whole: Set) -> bool {
        2 * (self & whole).len() >= whole.len()
    }

    pub fn iter(mut self) -> impl Iterator<Item = ServerId> {
        std::iter::from_fn(move || {
            let lowest = (!self.is_empty()).then(|| self.0.trailing_zeros() as ServerId)?;
            self.remove(lowest);
            Some(lowest)
        })
    }

    pub fn filter(self, test: impl Fn(ServerId) -> bool) -> Set {
        self.iter().filter(|&server| test(server)).map(Set::only).fold(Set::NONE, Set::bitor)
    }

    /// Every subset, the empty one first.
    pub fn subsets(self) -> impl Iterator<Item = Set> {
        (0..=self.0).map(Set).filter(move |&subset| self.covers(subset))
    }
}

impl BitAnd for Set {
    type Output = Set;

    fn bitand(self, other: Set) -> Set {
        Set(self.0 & other.0)
    }
}

impl BitOr for Set {
    type Output = Set;

    fn bitor(self, other: Set) -> Set {
        Set(self.0 | other.0)
    }
}

impl Sub for Set {
    type Output = Set;

    fn sub(self, other: Set) -> Set {
        Set(self.0 & !other.0)
    }
}

const NAMES: [char; MAX_SERVERS] = ['a', 'b', 'c', 'd', 'e'];

impl fmt::Display for Set {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.iter().try_for_each(|server| NAMES[server].fmt(f))
    }
}

impl FromStr for Set {
    type Err = String;

    fn from_str(names: &str) -> Result<Set, String> {
        names.chars().try_fold(Set::NONE, |set, name| {
            let server = NAMES.iter().position(|&it| it == name);
            Ok(set | Set::only(server.ok_or(format!("no server is named {name}"))?))
        })
    }
}
