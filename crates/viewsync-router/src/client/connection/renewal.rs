//! Redisson's renewal of its locks, which is the only script that may span groups.
//!
//! Redisson asks once, at its start, whether two keys can share a script, and if so renews a hundred locks in each for
//! ever. A later split would fail every renewal. To say no is no cure, since it then renews one slot at a time, and loses
//! locks if it has thousands. Each lock's renewal stands alone, so the script is divided as `MGET` is.

use viewsync_replica::request::keys_per_renewed_lock;

use super::{Words, number};
use crate::net::GroupId;

pub struct Division {
    /// A whole command for each group.
    pub parts: Vec<(GroupId, Vec<Vec<u8>>)>,
    /// For each item of the reply, the part that gives it.
    pub order: Vec<usize>,
}

/// `None` unless it is a renewal, and each lock is in one group. `homes` has the group of each key.
pub fn divide(words: &Words, homes: &[GroupId]) -> Option<Division> {
    let [name, script, _, rest @ ..] = words else { return None };
    let width = keys_per_renewed_lock(words)?;
    let (keys, [lease, arguments @ ..]) = rest.split_at_checked(homes.len())? else { return None };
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
