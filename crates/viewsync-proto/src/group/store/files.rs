//! The files of all of a server's groups.

use std::collections::{BTreeMap, BTreeSet};

use super::SavedFile;
use crate::action::Action;
use crate::name::Name;
use crate::time::Time;
use crate::wire::GroupKey;

#[derive(Default)]
pub(crate) struct Files {
    all: BTreeMap<GroupKey, SavedFile>,
    /// Those that may have something for the disk: they have been changed, or wait for the time to try again.
    active: BTreeSet<GroupKey>,
}

impl Files {
    pub fn get(&self, key: &GroupKey) -> Option<&SavedFile> {
        self.all.get(key)
    }

    pub fn get_mut(&mut self, key: &GroupKey) -> Option<&mut SavedFile> {
        self.all.get_mut(key).inspect(|_| _ = self.active.insert(*key))
    }

    pub fn get_or_add(&mut self, key: GroupKey, group: &Name) -> &mut SavedFile {
        self.active.insert(key);
        self.all.entry(key).or_insert_with(|| SavedFile::none(group.clone()))
    }

    pub fn poll_action(&mut self, now: Time, batch_bytes: usize) -> Option<Action> {
        let mut next = self.active.first().copied();
        while let Some(key) = next {
            let file = self.all.get_mut(&key).expect("no file is ever removed");
            if let Some(action) = file.poll_action(now, batch_bytes) {
                return Some(action);
            } else if !file.log.is_failing() {
                self.active.remove(&key);
            }
            next = self.active.range(key..).find(|it| **it != key).copied();
        }
        None
    }
}
