//! One group's files in a directory.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use crate::dir::Dir;

#[derive(Debug, Clone)]
pub(crate) struct Files {
    pub dir: Arc<dyn Dir>,
    pub group: Arc<str>,
}

impl Files {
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
        let names = self.dir.list()?;
        let parts = names.iter().filter_map(|name| name.rsplit_once('.'));
        Ok(parts.filter(|(group, _)| **group == *self.group).map(|(_, it)| it.into()).collect())
    }

    pub fn has(&self, kind: &str) -> io::Result<bool> {
        Ok(self.kinds()?.iter().any(|it| it == kind))
    }

    #[track_caller]
    pub fn rename_and_sync(&self, from: &str, to: &str) -> io::Result<()> {
        self.dir.rename(&self.name(from), &self.name(to))?;
        self.dir.sync()
    }

    /// Gives a file a name that nothing reads, replaces or deletes, and returns that name.
    pub fn set_aside(&self, kind: &str) -> io::Result<String> {
        let taken = self.kinds()?;
        let mut asides = (1..).map(|number: u64| format!("{kind}-aside-{number}"));
        let aside = asides.find(|it| !taken.contains(it)).expect("a directory is finite");
        self.rename_and_sync(kind, &aside)?;
        Ok(self.name(&aside))
    }
}
