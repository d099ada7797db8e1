//! Moving data to new allocations, a little at a time, so that an allocator's sparse pages become empty.
//!
//! A sweep changes nothing that a request, a snapshot or the undo log can see. It never writes to an allocation:
//! it builds a copy of what moves, and of the path to that, and then swaps the root.

/// Copying so many bytes counts as one step.
const BYTES_PER_STEP: usize = 512;
/// A fraction of a millisecond, most of it spent waiting for memory.
const STEPS_AT_ONCE: usize = 1000;

/// One allocation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Block {
    /// An address in it.
    pub address: usize,
    /// The size that was asked for.
    pub bytes: usize,
}

/// What a caller of [`Engine::sweep`](crate::Engine::sweep) knows of the allocator's pages.
pub trait Pages {
    /// Shows it an allocation. A sweep shows each, and almost none twice, if the data does not change meanwhile.
    fn should_move(&mut self, block: Block) -> bool;
    /// An allocation has been replaced, because it asked for that, or because something below it has moved.
    fn note_move(&mut self, from: Block, to: Block);
}

/// How far a sweep has come. The default is the start.
#[derive(Default)]
pub struct SweepCursor {
    /// The index of the piece.
    pub(super) holding: usize,
    /// The rank in the index of deadlines, which is swept first.
    pub(super) deadline: usize,
    /// The next key, once they have been begun. A rank would skip some whenever others are removed.
    pub(super) key: Option<Box<[u8]>>,
    /// The position within that key's collection.
    pub(super) member: usize,
}

/// One call's share of a sweep.
pub(super) struct Sweep<'a> {
    pages: &'a mut dyn Pages,
    steps: usize,
}

impl<'a> Sweep<'a> {
    pub fn new(pages: &'a mut dyn Pages) -> Sweep<'a> {
        Sweep { pages, steps: 0 }
    }

    pub fn is_spent(&self) -> bool {
        self.steps >= STEPS_AT_ONCE
    }

    pub fn should_move(&mut self, block: Block) -> bool {
        self.steps += 1;
        self.pages.should_move(block)
    }

    pub fn note_move(&mut self, from: Block, to: Block) {
        self.steps += 1 + to.bytes / BYTES_PER_STEP;
        self.pages.note_move(from, to);
    }

    /// Counts an item that has no allocation to show.
    pub fn pass(&mut self) {
        self.steps += 1;
    }
}

impl Block {
    /// `extra_bytes` is what the allocation has beside this value, such as a count of references.
    pub(super) fn around<T: ?Sized>(value: &T, extra_bytes: usize) -> Block {
        Block { address: std::ptr::from_ref(value).addr(), bytes: size_of_val(value) + extra_bytes }
    }

    pub(super) fn of_arc<T: ?Sized>(value: &T) -> Block {
        Block::around(value, size_of::<usize>())
    }
}
