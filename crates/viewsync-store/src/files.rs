//! One group's files in a directory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use crate::dir::Dir;

pub(crate) const ASIDE: &str = "-aside-";

/// For each group, the saved files and checkpoints that have been set aside, by name.
pub fn states_set_aside(dir: &dyn Dir) -> io::Result<BTreeMap<String, Vec<String>>> {
    let mut found = BTreeMap::<_, Vec<_>>::new();
    for name in dir.list()? {
        if let Some((group, kind)) = name.rsplit_once('.')
            && let Some(("checkpoint" | "saved" | "spent", number)) = kind.split_once(ASIDE)
            && number.parse::<u64>().is_ok()
        {
            found.entry(group.to_owned()).or_default().push(name);
        }
    }
    Ok(found)
}

#[derive(Debug, Clone)]
pub(crate) struct Files {
    pub dir: Arc<dyn Dir>,
    pub group: Arc<str>,
}

impl Files {
    pub fn new(dir: Arc<dyn Dir>, group: &str) -> Files {
        Files { dir, group: group.into() }
    }

    /// The groups that have a file of such a kind.
    pub fn groups(dir: &dyn Dir, counts: impl Fn(&str) -> bool) -> io::Result<BTreeSet<String>> {
        let names = dir.list()?;
        let parts = names.iter().filter_map(|name| name.rsplit_once('.'));
        Ok(parts.filter(|(_, kind)| counts(kind)).map(|(group, _)| group.into()).collect())
    }

    pub fn name(&self, kind: &str) -> String {
        format!("{}.{kind}", self.group)
    }

    /// The kinds of file that the group has.
    pub fn kinds(&self) -> io::Result<Vec<String>> {
        let names = self.dir.list_starting_with(&self.name(""))?;
        let parts = names.iter().filter_map(|name| name.rsplit_once('.'));
        Ok(parts.filter(|(group, _)| **group == *self.group).map(|(_, it)| it.into()).collect())
    }

    pub fn has(&self, kind: &str) -> io::Result<bool> {
        Ok(self.kinds()?.iter().any(|it| it == kind))
    }

    /// Makes an empty file, which says something by being there.
    pub fn mark(&self, kind: &str) -> io::Result<()> {
        if !self.has(kind)? {
            self.dir.create(&self.name(kind))?;
        }
        self.dir.sync()
    }

    #[track_caller]
    pub fn rename_and_sync(&self, from: &str, to: &str) -> io::Result<()> {
        self.dir.rename(&self.name(from), &self.name(to))?;
        self.dir.sync()
    }

    /// Gives a file a name that nothing reads, replaces or deletes, and returns that name.
    pub fn set_aside(&self, kind: &str) -> io::Result<String> {
        let taken = self.kinds()?;
        let mut asides = (1..).map(|number: u64| format!("{kind}{ASIDE}{number}"));
        let aside = asides.find(|it| !taken.contains(it)).expect("a directory is finite");
        self.rename_and_sync(kind, &aside)?;
        Ok(self.name(&aside))
    }
}
