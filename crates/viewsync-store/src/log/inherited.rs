//! What must be written before the log of an earlier process is used.
//!
//! A server starts although its disk takes no writes. So this is tried at the start, and again by each use of the log.

use std::collections::VecDeque;
use std::io;

use super::end_mark::{EndMark, Reach};
use super::last_batch::LastBatch;
use super::layout::{Position, Start, segment_kind};
use super::upkeep;
use crate::files::Files;

#[derive(Debug)]
pub(super) struct Inherited {
    pub start: Start,
    /// The next write may destroy the evidence for it.
    pub is_outdated: bool,
    /// Where the end mark belongs.
    pub reach: Reach,
    /// Unless it is known to be synced.
    pub last_batch: Option<LastBatch>,
    /// The records that only a ring has, as the pages that they make.
    pub undrained: VecDeque<(Position, Vec<u8>)>,
}

impl Inherited {
    pub fn secure(&mut self, files: &Files, mark: &mut EndMark) -> io::Result<()> {
        let Start { layout, from, .. } = self.start;
        mark.set_outdated(self.is_outdated)?;
        // This one lasts as long as the checkpoint, which cannot safely be added to.
        upkeep::prepare_segment(files, &segment_kind(layout.segment_of(from)), layout)?;
        self.last_batch.iter_mut().try_for_each(|it| it.write_again(files, layout))?;
        while let Some((at, pages)) = self.undrained.front() {
            let mut file = files.dir.edit(&files.name(&segment_kind(layout.segment_of(*at))))?;
            file.write_at(pages, layout.offset_of(*at))?;
            file.sync()?;
            self.undrained.pop_front();
        }
        // Only now does it leave the ring.
        mark.set_reach(self.reach)
    }
}
