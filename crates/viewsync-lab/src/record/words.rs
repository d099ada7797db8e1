//! A stretch of a file, mapped as atomic words that outlive the process which wrote them.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::sync::atomic::AtomicI64;

use memmap2::{MmapOptions, MmapRaw};

pub struct Words(MmapRaw);

impl Words {
    /// Maps `count` words from word `first` on, lengthening the file with zeros if need be.
    pub fn map(file: &File, first: usize, count: usize) -> io::Result<Words> {
        let end = (first + count) as u64 * 8;
        if file.metadata()?.len() < end {
            file.set_len(end)?;
        }
        MmapOptions::new().offset(first as u64 * 8).len(count * 8).map_raw(file).map(Words)
    }
}

impl Deref for Words {
    type Target = [AtomicI64];

    #[allow(unsafe_code)]
    fn deref(&self) -> &[AtomicI64] {
        // SAFETY: the mapping lives as long as `self`, begins a whole number of words into a page,
        // and lies inside a file that is never shortened. Any bits are a valid word, and every
        // process that writes to it does so through atomics.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), self.0.len() / 8) }
    }
}
