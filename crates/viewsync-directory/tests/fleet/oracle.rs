//! Judges a run by its own tree of versions, and not by the record's history.

use std::collections::{HashMap, HashSet};

use viewsync_directory::Version;
use viewsync_proto::Identity;

#[derive(Default)]
pub struct Oracle {
    parents: HashMap<Version, Version>,
    last_act: Option<Version>,
    /// The adoptions at which the operator was told that edits may be lost.
    excused: Vec<Version>,
    pub acts: usize,
    /// The marks of the groups that have started.
    pub starts: HashSet<u64>,
    /// The groups that an operator has asked to remove, by mark and by identity.
    condemned: (HashSet<u64>, HashSet<Identity>),
}

impl Oracle {
    pub fn made(&mut self, version: Version, parent: Version) {
        self.parents.insert(version, parent);
    }

    pub fn extends(&self, later: Version, earlier: Version) -> bool {
        std::iter::successors(Some(later), |it| self.parents.get(it).copied())
            .any(|it| it == earlier)
    }

    pub fn excuse(&mut self, adoption: Version) {
        self.excused.push(adoption);
    }

    pub fn synced(&self, old: Version, new: Version) {
        let is_forward = new.generation > old.generation || self.extends(new, old);
        assert!(is_forward, "a copy went from {old} to {new}");
    }

    /// The `holders` have files of an earlier group of its name, and are not retired.
    pub fn started(&mut self, mark: u64, holders: &[usize]) {
        assert!(self.starts.insert(mark), "a group was started twice");
        assert!(holders.is_empty() || !self.excused.is_empty(), "{holders:?} have its namesake");
    }

    pub fn condemn(&mut self, mark: u64, identities: impl Iterator<Item = Identity>) {
        self.condemned.0.insert(mark);
        self.condemned.1.extend(identities);
    }

    pub fn destroyed(&self, mark: u64, identity: Identity) {
        let (marks, identities) = &self.condemned;
        assert!(
            marks.contains(&mark) || identities.contains(&identity),
            "a live group was destroyed"
        );
    }

    /// A command has been told that this version has every published edit.
    pub fn trusted(&self, version: Version) {
        let Some(last) = self.last_act else { return };
        assert!(self.has_kept(version, last), "{version} was trusted, and lacks {last}");
    }

    fn has_kept(&self, version: Version, last: Version) -> bool {
        let is_excused = |it: &Version| !self.extends(last, *it) && self.extends(version, *it);
        self.extends(version, last) || self.excused.iter().any(is_excused)
    }

    pub fn acted_on(&mut self, version: Version) {
        if let Some(last) = self.last_act {
            if self.extends(last, version) {
                return;
            }
            assert!(self.has_kept(version, last), "{version} was acted on, and lacks {last}");
            assert!(version > last, "the serial {version} is below {last}");
        }
        self.acts += 1;
        self.last_act = Some(version);
    }
}
