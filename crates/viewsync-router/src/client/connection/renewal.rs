//! Redisson's renewal of its locks, which is the only script that may span groups.
//!
//! Redisson asks once, at its start, whether two keys can share a script, and if so renews a hundred locks in each for
//! ever. A later split would fail every renewal. Each lock's renewal stands alone, so the script is divided as `MGET` is.

use viewsync_replica::request::keys_per_renewed_lock;

use super::{Words, number};
use crate::net::GroupId;

/// Which of Redisson's scripts it is.
#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Script {
    Locks,
    ReadLocks,
    /// One fast multilock. Its reply is not a list.
    Multilock,
}

impl Script {
    pub fn of(words: &Words) -> Option<Script> {
        /// In Redisson 4.8.
        const OF_ONE_LOCK: &[u8] = b"935362a31ac5b3d6f7c5c3f1e26d9a012f87f2bd";
        /// Any other text is not worth a digest.
        const FIRST_WORDS: [&[u8]; 2] = [b"local result = {} ", b"local leaseTime = "];

        let [name, script, ..] = words else { return None };
        let is_of_one_lock = match () {
            _ if name.eq_ignore_ascii_case(b"evalsha") => script.eq_ignore_ascii_case(OF_ONE_LOCK),
            _ if name.eq_ignore_ascii_case(b"eval")
                && FIRST_WORDS.iter().any(|it| script.starts_with(it)) =>
            {
                viewsync_engine::digest(script) == OF_ONE_LOCK
            }
            _ => return None,
        };
        match keys_per_renewed_lock(words) {
            Some(1) => Some(Script::Locks),
            Some(_) => Some(Script::ReadLocks),
            None => is_of_one_lock.then_some(Script::Multilock),
        }
    }

    pub fn keys_per_lock(self) -> usize {
        1 + usize::from(self == Script::ReadLocks)
    }
}

pub struct Division {
    /// A whole command for each group.
    pub parts: Vec<(GroupId, Vec<Vec<u8>>)>,
    /// For each item of the reply, the part that gives it.
    pub order: Vec<usize>,
}

/// `None` unless it is a renewal, and each lock is in one group. `homes` has the group of each key.
pub fn divide(words: &Words, homes: &[GroupId]) -> Option<Division> {
    let [name, script, _, rest @ ..] = words else { return None };
    let kind = Script::of(words).filter(|_| !homes.is_empty())?;
    let width = kind.keys_per_lock();
    let (keys, [lease, arguments @ ..]) = rest.split_at_checked(homes.len())? else { return None };
    if kind == Script::Multilock {
        let whole = (homes[0], words.iter().map(|it| it.to_vec()).collect());
        return (homes.len() == 1).then(|| Division { parts: vec![whole], order: vec![0] });
    }
    let (mut arguments, mut order) = (arguments, Vec::new());
    let mut parts = Vec::<(GroupId, Vec<&[u8]>, Vec<&[u8]>)>::new();
    for (keys, homes) in keys.chunks(width).zip(homes.chunks(width)) {
        (homes.get(width - 1) == homes.first()).then_some(())?;
        let more = if width == 1 { 0 } else { number::<usize>(arguments.first()?).ok()? };
        let part = parts.iter().position(|it| it.0 == homes[0]).unwrap_or(parts.len());
        parts.extend((part == parts.len()).then(|| (homes[0], Vec::new(), vec![*lease])));
        parts[part].1.extend(keys);
        parts[part].2.extend(arguments.split_off(..more.checked_add(1)?)?);
        order.push(part);
    }
    let command = |(id, keys, arguments): (GroupId, Vec<&[u8]>, Vec<&[u8]>)| {
        let count = keys.len().to_string();
        let words = [&[*name, *script, count.as_bytes()], &keys[..], &arguments].concat();
        (id, words.into_iter().map(Vec::from).collect())
    };
    Some(Division { parts: parts.into_iter().map(command).collect(), order })
}
