//! The names in the data directory, so that a group can find its own files without reading those of a thousand others.
//!
//! It has every name that a listing has shown or this server has given. The disk is asked whether each still
//! exists, so a file that somebody deletes is missed at once.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Bound::{Included, Unbounded};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use super::lock;

#[derive(Debug)]
pub(super) struct Names {
    dir: Arc<Path>,
    /// Each with the number of its latest addition.
    known: Mutex<BTreeMap<String, u64>>,
    additions: AtomicU64,
    has_had_listing: AtomicBool,
}

impl Names {
    pub fn new(dir: Arc<Path>) -> Names {
        Names { dir, known: Mutex::default(), additions: 0.into(), has_had_listing: false.into() }
    }

    /// They are in order.
    pub fn add_listing(&self, names: &[String]) {
        names.iter().for_each(|it| self.add(it));
        let mut listed = names.iter().peekable();
        let is_unlisted = |name: &&String| listed.next_if_eq(name).is_none();
        let unlisted = Vec::from_iter(lock(&self.known).keys().filter(is_unlisted).cloned());
        unlisted.iter().for_each(|it| _ = self.check(it));
        self.has_had_listing.store(true, SeqCst);
    }

    pub fn has_had_listing(&self) -> bool {
        self.has_had_listing.load(SeqCst)
    }

    /// Call it after any attempt to give a file this name, even one that failed.
    pub fn add(&self, name: &str) {
        let (mut known, number) = (lock(&self.known), self.additions.fetch_add(1, SeqCst));
        match known.get_mut(name) {
            Some(latest) => *latest = number,
            None => _ = known.insert(name.to_owned(), number),
        }
    }

    /// Forgets the name, unless a file has it.
    fn check(&self, name: &str) -> io::Result<bool> {
        self.forget_if(name, || self.exists(name).map(|it| !it)).map(|is_free| !is_free)
    }

    /// Asks the disk whether the name is free, but not under the lock, since it may hang. So another thread may make
    /// the file meanwhile, and the name then stays. Returns whether it has gone.
    pub fn forget_if(
        &self,
        name: &str,
        is_free: impl FnOnce() -> io::Result<bool>,
    ) -> io::Result<bool> {
        let additions = self.additions.load(SeqCst);
        if !is_free()? {
            return Ok(false);
        }
        let mut known = lock(&self.known);
        let has_gone = known.get(name).is_none_or(|&latest| latest < additions);
        if has_gone {
            known.remove(name);
        }
        Ok(has_gone)
    }

    pub fn starting_with(&self, prefix: &str) -> io::Result<Vec<String>> {
        let known = lock(&self.known);
        let later = known.range::<str, _>((Included(prefix), Unbounded)).map(|(name, _)| name);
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
        assert!(super::lock(&names.known).keys().eq(["b.listed", "c.since"]));
    }

    #[test]
    fn a_name_that_is_given_again_just_as_it_is_found_free_stays() {
        let names = super::Names::new(std::path::Path::new("").into());
        names.add("a");
        let is_free_and_then_made = || {
            names.add("a");
            Ok(true)
        };
        assert!(!names.forget_if("a", is_free_and_then_made).unwrap());
        assert!(super::lock(&names.known).keys().eq(["a"]));
    }
}
