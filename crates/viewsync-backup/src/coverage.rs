//! Whether a group still has all that a backup has of it.

use std::collections::HashSet;
use std::path::Path;

use viewsync::Name;
use viewsync_engine::{Edit, Loader};

use crate::file::{Reader, Record};
use crate::inventory::digest_of;

/// A digest of each string, and of each member of a collection.
#[derive(Default)]
pub struct Entries(HashSet<u128>);

impl Entries {
    pub fn in_file(path: &Path, group: &Name) -> anyhow::Result<Entries> {
        let mut all = Entries::default();
        scan(path, group, |edit| all.add(edit))?;
        Ok(all)
    }

    pub fn add(&mut self, edit: Edit) {
        self.0.extend(edit.key().map(|_| digest_of(edit)));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many of a backup's keys have an entry that is not here. Those that expire by `at_ms` do not count.
    pub fn keys_missed(&self, backup: &Path, group: &Name, at_ms: u64) -> anyhow::Result<u64> {
        let (mut missed, mut last_missed) = (0, None);
        scan(backup, group, |edit| {
            let Some(key) = edit.key() else { return };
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

fn scan(path: &Path, group: &Name, mut visit: impl FnMut(Edit)) -> anyhow::Result<()> {
    let (mut file, mut loader, mut is_there) = (Reader::open(path)?, Loader::default(), false);
    while !loader.is_whole() {
        match file.next()? {
            Some(Record::Group { name, .. }) => is_there = name == *group,
            Some(Record::Part(part)) if is_there => loader.scan(&part, &mut visit)?,
            Some(Record::Part(_)) => {}
            None => anyhow::bail!("the file has changed"),
        }
    }
    Ok(())
}
