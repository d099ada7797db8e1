//! A digest of each key of a snapshot, so that a group can be compared with a backup in little memory.

use std::collections::HashMap;

use viewsync_engine::Edit;
use xxhash_rust::xxh3::xxh3_128_with_secret;

/// Random, so that no client can choose keys that collide.
static SECRET: std::sync::LazyLock<[u8; 192]> = std::sync::LazyLock::new(|| {
    let mut secret = [0; 192];
    getrandom::fill(&mut secret).expect("the operating system has randomness");
    secret
});

fn digest(bytes: &[u8]) -> u128 {
    xxh3_128_with_secret(bytes, &*SECRET)
}

pub fn digest_of(edit: Edit) -> u128 {
    digest(&minicbor::to_vec(edit).expect("writing to a Vec cannot fail"))
}

/// By the digest of each key's name.
#[derive(Default)]
pub struct Inventory(HashMap<u128, Value>);

#[derive(Default, PartialEq)]
struct Value {
    /// The sum of those of its edits, without their deadlines. Their order does not matter.
    digest: u128,
    deadline_ms: Option<u64>,
}

impl Value {
    /// A restart can postpone every deadline, so a key that an earlier restore put there may have a later one.
    fn may_be_restored_from(&self, saved: &Value) -> bool {
        self.digest == saved.digest
            && self.deadline_ms.is_some() == saved.deadline_ms.is_some()
            && self.deadline_ms >= saved.deadline_ms
    }
}

/// How a group stands to a backup, after a restore.
#[derive(Debug, Default, PartialEq)]
pub struct Comparison {
    /// Keys that were restored, and are missing or different. Or keys that nothing accounts for.
    pub wrong: u64,
    /// Keys of the backup that the group had already.
    pub kept: u64,
    /// Its other keys.
    pub restored: u64,
    /// Whether the group had a key that the backup lacks, or has with another value.
    pub is_mixed: bool,
    /// The latest deadline of the keys that are missing and have one. They are not counted as wrong.
    pub must_have_passed_ms: u64,
}

impl Inventory {
    pub fn add(&mut self, mut edit: Edit) {
        let Some(key) = edit.key() else { return };
        let value = self.0.entry(digest(key)).or_default();
        if let Edit::Set { deadline_ms, .. } | Edit::Deadline { deadline_ms, .. } = &mut edit {
            value.deadline_ms = deadline_ms.take();
        }
        value.digest = value.digest.wrapping_add(digest_of(edit));
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.0.contains_key(&digest(key))
    }

    /// Compares this backup with a group as it was `before` it was restored, and `after`.
    pub fn compare(&self, before: &Inventory, after: &Inventory) -> Comparison {
        let is_stray = |key: &&u128| !self.0.contains_key(key) && !before.0.contains_key(key);
        let mut found = Comparison {
            wrong: after.0.keys().filter(is_stray).count() as u64,
            is_mixed: before
                .0
                .iter()
                .any(|(key, own)| self.0.get(key).is_none_or(|it| !own.may_be_restored_from(it))),
            ..Comparison::default()
        };
        for (key, saved) in &self.0 {
            found.kept += u64::from(before.0.contains_key(key));
            found.restored += u64::from(!before.0.contains_key(key));
            let wanted = before.0.get(key).unwrap_or(saved);
            match (after.0.get(key), wanted.deadline_ms) {
                (None, Some(at)) => found.must_have_passed_ms = found.must_have_passed_ms.max(at),
                (held, _) => found.wrong += u64::from(held != Some(wanted)),
            }
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seats(sales: &[(&str, &str)]) -> Inventory {
        let mut all = Inventory::default();
        for (seat, buyer) in sales {
            all.add(Edit::PutField {
                key: b"gala",
                field: seat.as_bytes(),
                value: buyer.as_bytes(),
            });
        }
        all
    }

    #[test]
    fn a_missing_seat_or_another_buyer_is_wrong_and_another_order_is_not() {
        let backup = seats(&[("1", "ann"), ("2", "bob")]);
        let wrong = |after| backup.compare(&seats(&[]), &seats(after)).wrong;
        assert_eq!(wrong(&[("2", "bob"), ("1", "ann")]), 0);
        assert_eq!(wrong(&[("1", "bob"), ("2", "ann")]), 1);
        assert_eq!((wrong(&[("1", "ann")]), wrong(&[])), (1, 1));
        assert_eq!(seats(&[]).compare(&seats(&[]), &backup).wrong, 1);
    }

    #[test]
    fn a_key_whose_deadline_has_only_been_postponed_is_the_backups() {
        let hold = |value: &str, deadline_ms| {
            let mut all = Inventory::default();
            all.add(Edit::Set { key: b"hold", value: value.as_bytes(), deadline_ms });
            all
        };
        let is_mixed = |own| hold("ann", Some(5)).compare(&own, &own).is_mixed;
        assert!(!is_mixed(hold("ann", Some(5))) && !is_mixed(hold("ann", Some(6))));
        assert!(
            [hold("bob", Some(6)), hold("ann", Some(4)), hold("ann", None)]
                .into_iter()
                .all(is_mixed)
        );
    }
}
