//! Every server's status, by its name and by the groups that it speaks of.

use std::collections::{BTreeMap, btree_map};
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use viewsync::{Name, ServerStatus};

/// A map from each server to its status. With thousands of servers and groups, it is too slow to look
/// through it for each group, so it has an index, which is made anew after any change.
#[derive(Debug, Clone, Default)]
pub struct Statuses {
    by_server: BTreeMap<Name, ServerStatus>,
    by_group: OnceLock<BTreeMap<Name, Vec<Name>>>,
}

impl Statuses {
    /// Those that say anything of this group, in the order of their servers' names.
    pub fn about(&self, group: &Name) -> impl Iterator<Item = (&Name, &ServerStatus)> + use<'_> {
        let servers = self.by_group.get_or_init(|| self.index()).get(group).into_iter().flatten();
        servers.map(|server| (server, &self.by_server[server]))
    }

    fn index(&self) -> BTreeMap<Name, Vec<Name>> {
        let mut index = BTreeMap::<_, Vec<_>>::new();
        for (server, status) in &self.by_server {
            let known = status.groups.iter().map(|it| &it.group).chain(status.notes.keys());
            for group in known.chain(status.disk_problems.keys()).chain(&status.unwritten_notes) {
                index.entry(group.clone()).or_default().push(server.clone());
            }
        }
        index.values_mut().for_each(Vec::dedup);
        index
    }
}

impl Deref for Statuses {
    type Target = BTreeMap<Name, ServerStatus>;

    fn deref(&self) -> &Self::Target {
        &self.by_server
    }
}

impl DerefMut for Statuses {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.by_group.take();
        &mut self.by_server
    }
}

impl FromIterator<(Name, ServerStatus)> for Statuses {
    fn from_iter<I: IntoIterator<Item = (Name, ServerStatus)>>(all: I) -> Statuses {
        Statuses { by_server: all.into_iter().collect(), by_group: OnceLock::new() }
    }
}

impl<'a> IntoIterator for &'a Statuses {
    type Item = (&'a Name, &'a ServerStatus);
    type IntoIter = btree_map::Iter<'a, Name, ServerStatus>;

    fn into_iter(self) -> Self::IntoIter {
        self.by_server.iter()
    }
}
