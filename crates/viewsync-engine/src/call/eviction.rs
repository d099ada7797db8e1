//! Making room for a write, by deleting the keys whose deadlines are nearest.
//!
//! The deletions are the request's last edits. So members apply them like any others, and they are undone with it.
//! Nothing here goes by when a key was last read, since any member answers reads, and tells nobody.

use super::Call;
use crate::data::Entry;
use crate::error::Result;
use crate::format::edit::Edit;
use crate::format::effects::EVICTED;
use crate::host::Eviction;

impl Call {
    /// Follows a request that has taken the data beyond its limit, from this version and size. It may free too little.
    pub(super) fn evict(&mut self, version_before: u64, bytes_before: usize) -> Result {
        match self.context.eviction {
            Eviction::Never => return Ok(()),
            Eviction::Later => {
                self.context.is_owner = false;
                return self.require_owner();
            }
            Eviction::Now => {}
        }
        // Above a limit that has been lowered, it frees twice what it took. So its work is in proportion to its size.
        let growth = self.keys.bytes() - bytes_before;
        let goal = self.context.max_memory_bytes.max(bytes_before.saturating_sub(growth));
        self.announce("");
        // A client that is not told of its own writes must still be told of these.
        self.cause.author = None;
        let mut passed = vec![0; self.keys.holdings.all().len()];
        while self.keys.bytes() > goal
            && let Some(entry) = self.next_victim(version_before, &mut passed)?
        {
            let (key, is_due) = (entry.key(), entry.is_due(self.context.expired_before_ms));
            self.announce(if is_due { "" } else { EVICTED });
            self.edit(if is_due { Edit::Expire { key } } else { Edit::Delete { key } })?;
        }
        self.announce("");
        Ok(())
    }

    /// Never a key that the request has changed. `passed` counts those, for each piece.
    fn next_victim(&mut self, version_before: u64, passed: &mut [usize]) -> Result<Option<Entry>> {
        loop {
            let served = self.keys.holdings.all().iter().enumerate().filter(|it| !it.1.is_hidden);
            let nearest = served
                .filter_map(|(index, it)| Some((index, it.contents.by_deadline(passed[index])?)))
                .min_by_key(|(_, entry)| entry.deadline_ms());
            let Some((index, entry)) = nearest else { return Ok(None) };
            self.budget.search(entry.key())?;
            if entry.version() <= version_before {
                return Ok(Some(entry.clone()));
            }
            passed[index] += 1;
        }
    }
}
