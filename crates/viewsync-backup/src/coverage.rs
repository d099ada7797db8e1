//! Whether a group still has all that a backup has of it.

use std::collections::HashSet;

use viewsync::Name;
use viewsync_engine::{Edit, Piece};

use crate::file::Copies;
use crate::inventory::digest_of;
use crate::layout::contains;

/// A digest of each string, and of each member of a collection.
#[derive(Default)]
pub struct Entries(HashSet<u128>);

impl Entries {
    pub fn in_file(file: &mut Copies, group: &Name) -> anyhow::Result<Entries> {
        let mut all = Entries::default();
        file.scan(group, |edit| all.add(edit))?;
        Ok(all)
    }

    pub fn add(&mut self, edit: Edit) {
        self.0.extend(edit.key().map(|_| digest_of(edit)));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many of a copy's keys in these pieces have an entry that is not here. Those that expire by `at_ms` do not count.
    pub fn keys_missed(
        &self,
        backup: &mut Copies,
        group: &Name,
        pieces: &[Piece],
        at_ms: u64,
    ) -> anyhow::Result<u64> {
        self.count_missed(backup, group, |key| contains(pieces, key), at_ms)
    }

    /// The same, for any choice of keys.
    pub fn count_missed(
        &self,
        backup: &mut Copies,
        group: &Name,
        counts: impl Fn(&[u8]) -> bool,
        at_ms: u64,
    ) -> anyhow::Result<u64> {
        let (mut missed, mut last_missed) = (0, None);
        backup.scan(group, |edit| {
            let Some(key) = edit.key().filter(|it| counts(it)) else { return };
            let is_counted = last_missed.as_deref() == Some(key);
            match edit {
                Edit::Set { deadline_ms: Some(ms), .. } if ms <= at_ms => {}
                // It follows the collection's members.
                Edit::Deadline { deadline_ms, .. } => {
                    missed -= u64::from(is_counted && deadline_ms.is_some_and(|ms| ms <= at_ms));
                }
                _ if is_counted || self.0.contains(&digest_of(edit)) => {}
                _ => (missed, last_missed) = (missed + 1, Some(key.to_vec())),
            }
        })?;
        Ok(missed)
    }
}
