//! Which groups' notes have changed, so that a task which follows them need not look at the rest.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::watch;
use viewsync_proto::Name;

#[derive(Default)]
pub(crate) struct NoteChanges {
    /// Changes with each, and when the server stops.
    pub signal: watch::Sender<()>,
    /// The number of each group's latest change, both ways.
    numbers: BTreeMap<Name, u64>,
    groups: BTreeMap<u64, Name>,
    count: u64,
}

impl NoteChanges {
    pub fn add(&mut self, group: &Name) {
        self.numbers.insert(group.clone(), self.count).inspect(|old| _ = self.groups.remove(old));
        self.groups.insert(self.count, group.clone());
        self.count += 1;
        self.signal.send_replace(());
    }
}

impl super::State {
    /// The groups whose notes have changed since the call that left this `cursor`. With none, all that have a note.
    pub fn changed_notes(&self, cursor: &mut Option<u64>) -> BTreeSet<Name> {
        match cursor.replace(self.noted.count) {
            Some(seen) => self.noted.groups.range(seen..).map(|(_, it)| it.clone()).collect(),
            None => self.notes.keys().cloned().collect(),
        }
    }
}
