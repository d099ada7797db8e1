//! How full the allocator's pages are, judged by the addresses of the data in them.
//!
//! mimalloc keeps allocations of one size in a page, and can reuse or return the page only once all are gone. Its own
//! test for a sparse page passes over those that no thread owns, which are most. A wrong guess here about its
//! layout would waste time or memory, and could not harm the data.

use hashbrown::HashMap;
use viewsync_engine::{Block, Pages};

/// The largest allocation in each kind of page, and that page's size and alignment. A larger one has its own page.
const KINDS: [(usize, usize); 2] = [(10 << 10, 64 << 10), (80 << 10, 512 << 10)];

/// Counts the data in each page in one sweep, and empties the sparse pages in the next.
#[derive(Default)]
pub struct Occupancy {
    used_bytes: HashMap<Page, usize>,
    pub is_moving: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Page {
    start: usize,
    bytes: usize,
}

impl Page {
    /// With what the allocation takes of it.
    fn of(block: Block) -> Option<(Page, usize)> {
        let taken = mimalloc::good_size(block.bytes);
        let (_, bytes) = KINDS.into_iter().find(|(largest, _)| taken <= *largest)?;
        Some((Page { start: block.address & !(bytes - 1), bytes }, taken))
    }

    /// Rounding to a size adds up to a quarter. With this, data takes at most 1.5 times its size.
    fn is_sparse(self, used_bytes: usize) -> bool {
        used_bytes * 6 < self.bytes * 5
    }
}

impl Occupancy {
    /// The room in the sparse pages.
    pub fn wasted_bytes(&self) -> usize {
        let sparse =
            self.used_bytes.iter().filter(|(page, used)| **used > 0 && page.is_sparse(**used));
        sparse.map(|(page, used)| page.bytes - used).sum()
    }

    fn add(&mut self, block: Block) {
        if let Some((page, taken)) = Page::of(block) {
            *self.used_bytes.entry(page).or_default() += taken;
        }
    }
}

impl Pages for Occupancy {
    fn should_move(&mut self, block: Block) -> bool {
        if !self.is_moving {
            self.add(block);
            return false;
        }
        // A page that was not counted is new, and is being filled.
        Page::of(block).is_some_and(|(page, _)| {
            self.used_bytes.get(&page).is_some_and(|it| page.is_sparse(*it))
        })
    }

    /// The allocator fills one page at a time. So each sparse page either fills up, and is then left alone, or empties.
    fn note_move(&mut self, from: Block, to: Block) {
        if let Some((page, taken)) = Page::of(from) {
            self.used_bytes.entry(page).and_modify(|it| *it = it.saturating_sub(taken));
        }
        self.add(to);
    }
}
