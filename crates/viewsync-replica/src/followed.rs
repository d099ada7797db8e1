//! The batches that an owner has carried out in full, and that later ones may [follow](Batch::follows).
//!
//! A batch's record has its replies only as far as its last edit, and the rest is run again after a takeover. That would
//! put it after any edit that followed it. So such an edit takes all the replies before it into its own decision.

use std::collections::BTreeMap;

use crate::batch::{Batch, BatchId, LocalReplies, Replies};
use crate::request::Request;

/// One that is not kept only has its followers passed over.
const MOST_BATCHES: usize = 256;
const MOST_REPLY_BYTES: usize = 16 << 10;

/// The replies to a first attempt, which no record has in full.
pub struct Unrecorded {
    pub id: BatchId,
    pub replies: Replies,
    pub local_replies: Option<LocalReplies>,
}

/// For each session, the number of its latest batch.
#[derive(Default)]
pub struct Followed(BTreeMap<u64, (u64, Option<Unrecorded>)>);

impl Followed {
    /// Its router is done with the attempt that was kept, or has not heard of it.
    pub fn forget(&mut self, session: u64) {
        self.0.remove(&session);
    }

    pub fn has_all_before(&self, batch: &Batch) -> bool {
        let has = |id: &BatchId| self.0.get(&id.session).is_some_and(|it| it.0 == id.number);
        batch.earlier().iter().all(has)
    }

    /// The batch has had these replies, of which its record has so many.
    pub fn note(&mut self, batch: &Batch, replies: &Replies, recorded: u32) {
        let requests = || batch.runs.iter().flat_map(|it| Request::all(&it.requests)).count();
        if batch.follows.is_none() || batch.attempt > 0 || replies.count() as usize != requests() {
            return;
        }
        let unrecorded = match recorded < replies.count() {
            true if replies.size() > MOST_REPLY_BYTES => return,
            true => Some(Unrecorded {
                id: batch.id(),
                replies: Replies { edits: None, ..replies.clone() },
                local_replies: batch.local_replies.clone(),
            }),
            false => None,
        };
        if self.0.len() >= MOST_BATCHES {
            self.0.clear();
        }
        self.0.insert(batch.session, (batch.number, unrecorded));
    }

    /// What must be recorded along with this batch's edits.
    pub fn take_unrecorded(&mut self, batch: &Batch) -> Vec<Unrecorded> {
        batch.earlier().iter().filter_map(|id| self.0.get_mut(&id.session)?.1.take()).collect()
    }
}
