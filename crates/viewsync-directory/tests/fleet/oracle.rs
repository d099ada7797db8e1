//! Judges a run by its own tree of versions, and not by the record's history.

use std::collections::HashMap;

use viewsync_directory::Version;

#[derive(Default)]
pub struct Oracle {
    parents: HashMap<Version, Version>,
    last_act: Option<Version>,
    /// The adoptions at which the operator was told that edits may be lost.
    excused: Vec<Version>,
    pub acts: usize,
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

    pub fn acted_on(&mut self, version: Version) {
        if let Some(last) = self.last_act {
            if self.extends(last, version) {
                return;
            }
            let is_excused = |it: &Version| !self.extends(last, *it) && self.extends(version, *it);
            let is_kept = self.extends(version, last) || self.excused.iter().any(is_excused);
            assert!(is_kept, "{version} was acted on, and lacks {last}");
            assert!(version > last, "the serial {version} is below {last}");
        }
        self.acts += 1;
        self.last_act = Some(version);
    }
}
