//! The time for which no other server has been a group's owner. Unlike a term, it outlasts a change of view.
//!
//! A pop is put back only within its tenure, since another owner may have answered a delete that made no edit.

use viewsync_owners::Term;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy)]
pub struct Tenure {
    first: Term,
    latest: Term,
}

impl Tenure {
    /// Call it with every assignment. Within a view, a new term means that another server had the keys in between.
    pub fn after(before: Option<Tenure>, owned: Option<Term>) -> Option<Tenure> {
        let latest = owned?;
        let before = before.filter(|it| it.latest == latest || it.latest.view != latest.view);
        Some(Tenure { first: before.map_or(latest, |it| it.first), latest })
    }

    pub fn nonce(self, group: &str) -> u64 {
        xxh3_64(&minicbor::to_vec((group, self.first)).expect("writing to a Vec cannot fail"))
    }
}
