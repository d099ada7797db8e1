//! The names in the data directory, so that a group can find its own files without reading those of a thousand others.
//!
//! It has every name that a listing has shown or this server has given. The disk is asked whether each still
//! exists, so a file that somebody deletes is missed at once.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Bound::{Included, Unbounded};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use super::lock;

#[derive(Debug)]
pub(super) struct Names {
    dir: Arc<Path>,
    known: Mutex<BTreeSet<String>>,
    has_had_listing: AtomicBool,
}

impl Names {
    pub fn new(dir: Arc<Path>) -> Names {
        Names { dir, known: Mutex::default(), has_had_listing: false.into() }
    }

    /// They are in order.
    pub fn add_listing(&self, names: &[String]) {
        names.iter().for_each(|it| self.add(it));
        let mut listed = names.iter().peekable();
        let is_unlisted = |name: &&String| listed.next_if_eq(name).is_none();
        let unlisted = Vec::from_iter(lock(&self.known).iter().filter(is_unlisted).cloned());
        unlisted.iter().for_each(|it| _ = self.check(it));
        self.has_had_listing.store(true, SeqCst);
    }

    pub fn has_had_listing(&self) -> bool {
        self.has_had_listing.load(SeqCst)
    }

    /// Call it after any attempt to give a file this name, even one that failed.
    pub fn add(&self, name: &str) {
        let mut known = lock(&self.known);
        if !known.contains(name) {
            known.insert(name.to_owned());
        }
    }

    /// Forgets the name, unless a file has it. The disk is not asked under the lock, since it may hang.
    pub fn check(&self, name: &str) -> io::Result<bool> {
        Ok(self.exists(name)? || self.forget(name)?)
    }

    /// Call it when the name has just been found free. Returns whether a file has it again.
    pub fn forget(&self, name: &str) -> io::Result<bool> {
        lock(&self.known).remove(name);
        // Another thread may have made the file, and found its name still here.
        let exists = self.exists(name);
        if !matches!(exists, Ok(false)) {
            self.add(name);
        }
        exists
    }

    pub fn starting_with(&self, prefix: &str) -> io::Result<Vec<String>> {
        let known = lock(&self.known);
        let later = known.range::<str, _>((Included(prefix), Unbounded));
        let names = Vec::from_iter(later.take_while(|it| it.starts_with(prefix)).cloned());
        drop(known);
        let checked = names.into_iter().map(|name| Ok(self.check(&name)?.then_some(name)));
        checked.filter_map(Result::transpose).collect()
    }

    fn exists(&self, name: &str) -> io::Result<bool> {
        match self.dir.join(name).symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            found => found.map(|_| true),
        }
    }
}

#[cfg(test)]
mod tests {
    use viewsync_store::Dir;

    use crate::data_dir::held::HeldDir;

    #[test]
    fn a_group_finds_its_files_without_a_listing_and_misses_a_deleted_one_at_once() {
        let temporary = tempfile::tempdir().unwrap();
        let (path, dir) = (temporary.path(), HeldDir::new(temporary.path().into()));
        let of_g = || dir.list_starting_with("g.").unwrap().join(" ");
        dir.take().unwrap();
        std::fs::write(path.join("g.old"), "").unwrap();
        assert_eq!(of_g(), "g.old");

        ["f.new", "g.draft", "g1.new"].iter().for_each(|it| drop(dir.create(it).unwrap()));
        dir.rename("g.draft", "g.new").unwrap();
        std::fs::write(path.join("g.foreign"), "").unwrap();
        std::fs::remove_file(path.join("g.old")).unwrap();
        assert_eq!(of_g(), "g.new");
        dir.list().unwrap();
        assert_eq!(of_g(), "g.foreign g.new");
    }

    #[test]
    fn a_listing_forgets_the_names_that_no_file_has() {
        let temporary = tempfile::tempdir().unwrap();
        let names = super::Names::new(temporary.path().into());
        std::fs::write(temporary.path().join("c.since"), "").unwrap();
        ["a.gone", "c.since"].iter().for_each(|it| names.add(it));
        names.add_listing(&["b.listed".into()]);
        assert!(super::lock(&names.known).iter().eq(["b.listed", "c.since"]));
    }
}
