//! The ring's end mark: an empty file whose name says which part of the ring counts.
//!
//! ```text
//! ring@ID.end-PAGES-TAIL-END-STAMP
//! ```
//!
//! As with a log's, no write counts until the mark has followed it. So a process that is killed leaves proof of all
//! that it confirmed. But the name is seldom synced, so after a power cut the last writes must speak for themselves.

use std::fmt::Write;
use std::io;

use crate::copies;
use crate::files::Files;

const PREFIX: &str = "end-";

/// In pages.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Extent {
    /// The size of the ring.
    pub pages: u64,
    /// All before this is in the logs.
    pub tail: u64,
    /// All before this is synced.
    pub end: u64,
}

#[derive(Debug)]
pub(super) struct Mark {
    pub extent: Extent,
    stamp: String,
    /// Its whole name, and the last, whose room the next one takes.
    name: String,
    last_name: String,
}

impl Mark {
    /// The caller syncs the directory.
    pub fn create(files: &Files, extent: Extent) -> io::Result<Mark> {
        let name = files.name(PREFIX);
        let stamp = copies::stamp_in_words(&*files.dir.create(&name)?)?;
        let mut mark = Mark { extent, stamp, name, last_name: String::new() };
        mark.set(files, extent).map(|()| mark)
    }

    pub fn set(&mut self, files: &Files, extent: Extent) -> io::Result<()> {
        let (Extent { pages, tail, end }, Mark { stamp, name, last_name: next, .. }) =
            (extent, &mut *self);
        next.clear();
        _ = write!(next, "{}.{PREFIX}{pages:x}-{tail:012x}-{end:012x}-{stamp}", files.group);
        if next != name {
            files.dir.rename(name, next)?;
            std::mem::swap(name, next);
        }
        self.extent = extent;
        Ok(())
    }

    /// The furthest that any of the ring's marks has come, and whether one of them is a copy.
    pub fn find(files: &Files) -> io::Result<Option<(Extent, bool)>> {
        let (mut furthest, mut is_copy) = (None, false);
        for kind in files.kinds()? {
            let Some((extent, stamp)) = parse(&kind) else { continue };
            let own = copies::stamp_in_words(&*files.dir.open(&files.name(&kind))?)?;
            is_copy |= !own.is_empty() && !stamp.is_empty() && own != stamp;
            let Extent { tail, end, .. } = furthest.get_or_insert(extent);
            (*tail, *end) = (extent.tail.max(*tail), extent.end.max(*end));
        }
        Ok(furthest.map(|it| (it, is_copy)))
    }
}

fn parse(kind: &str) -> Option<(Extent, &str)> {
    let mut fields = kind.strip_prefix(PREFIX)?.split('-');
    let mut number =
        |most: u64| u64::from_str_radix(fields.next()?, 16).ok().filter(|&it| it <= most);
    let pages = number(super::MOST_PAGES).filter(|&it| it > 0)?;
    let extent = Extent { pages, tail: number(1 << 56)?, end: number(1 << 56)? };
    Some((extent, fields.next()?))
}
