//! The writes that no correct owner could have decided, since they outgrow `max_memory_mib`.
//!
//! A correct replica can hold several times the limit. Owners judge the room side by side, a replica may
//! lack one owner's deletes while it has another's writes, and the limit may have been lowered. So the
//! size of the store proves nothing, and to refuse a write for it would lose a sale.
//!
//! The size of one partition does. Its decisions are applied everywhere in one order, in the view in
//! which they were made, and their owner knew exactly what the partition would then hold. It counts the
//! other partitions as nothing at the least. So a decision that makes a partition larger leaves it within
//! that view's limit.

use hashbrown::HashMap;
use viewsync::owners::Assignment;

use crate::record::Record;
use crate::store::{Store, cost, cost_of};

/// For one view.
pub struct Ceiling {
    assignment: Assignment,
    /// What each partition costs. To find out takes a walk over every key, so it is not known until the
    /// store is so large that some partition must be over the limit.
    sizes: Option<Vec<usize>>,
}

impl Ceiling {
    pub fn new(assignment: Assignment) -> Ceiling {
        Ceiling { assignment, sizes: None }
    }

    /// Call it for every update of the view, and then apply exactly those that it admits.
    pub fn admits(
        &mut self,
        store: &Store,
        limit_bytes: usize,
        written: &[Record],
        removed: &[impl AsRef<[u8]>],
    ) -> bool {
        let partitions = self.assignment.terms().len();
        let is_large = || store.bytes() > limit_bytes.saturating_mul(partitions);
        if self.sizes.is_none() && (written.is_empty() || !is_large()) {
            return true;
        }
        let mut costs: HashMap<_, _> = written.iter().map(|it| (it.key(), cost_of(it))).collect();
        costs.extend(removed.iter().map(|key| (key.as_ref(), 0)));
        let old_cost = |key| cost(key, store.get(key).as_ref());
        if self.sizes.is_none() && costs.iter().all(|(key, new)| *new <= old_cost(key)) {
            return true;
        }
        let before = self.sizes.take().unwrap_or_else(|| self.measure(store));
        let mut after = before.clone();
        for (key, new) in costs {
            let size = &mut after[self.partition_of(key)];
            *size = (*size + new).saturating_sub(old_cost(key));
        }
        let fits = before.iter().zip(&after).all(|(old, new)| *new <= limit_bytes.max(*old));
        self.sizes = Some(if fits { after } else { before });
        fits
    }

    #[cfg(test)]
    pub fn measure_now(&mut self, store: &Store) {
        self.sizes = Some(self.measure(store));
    }

    fn measure(&self, store: &Store) -> Vec<usize> {
        let mut sizes = vec![0; self.assignment.terms().len()];
        store.records().for_each(|it| sizes[self.partition_of(it.key())] += cost_of(it));
        sizes
    }

    fn partition_of(&self, key: &[u8]) -> usize {
        self.assignment.term_of(key).partition.into()
    }
}
