//! What a connection keeps for each group. Most use one at a time, which then costs no further miss of the processor's cache.

use std::ops::Index;

use smallvec::SmallVec;

use crate::net::GroupId;

/// In the order of the groups.
#[derive(Default)]
pub struct ByGroup<T>(SmallVec<[(GroupId, T); 1]>);

impl<T> ByGroup<T> {
    fn find(&self, id: &GroupId) -> Result<usize, usize> {
        self.0.binary_search_by_key(id, |it| it.0)
    }

    pub fn get(&self, id: &GroupId) -> Option<&T> {
        Some(&self.0[self.find(id).ok()?].1)
    }

    pub fn get_mut(&mut self, id: &GroupId) -> Option<&mut T> {
        self.find(id).ok().map(|at| &mut self.0[at].1)
    }

    pub fn get_or_insert_with(&mut self, id: GroupId, new: impl FnOnce() -> T) -> &mut T {
        let at = self.find(&id).unwrap_or_else(|at| {
            self.0.insert(at, (id, new()));
            at
        });
        &mut self.0[at].1
    }

    /// It must not be there already, unless the two are alike.
    pub fn insert(&mut self, id: GroupId, value: T) {
        self.get_or_insert_with(id, || value);
    }

    pub fn remove(&mut self, id: &GroupId) -> Option<T> {
        self.find(id).ok().map(|at| self.0.remove(at).1)
    }

    pub fn iter(&self) -> impl Iterator<Item = &(GroupId, T)> {
        self.0.iter()
    }

    pub fn keys(&self) -> impl Iterator<Item = &GroupId> + Clone {
        self.0.iter().map(|it| &it.0)
    }
}

impl<T> Index<&GroupId> for ByGroup<T> {
    type Output = T;

    fn index(&self, id: &GroupId) -> &T {
        self.get(id).expect("the connection has something for this group")
    }
}
