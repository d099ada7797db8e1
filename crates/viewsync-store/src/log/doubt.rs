//! Whether a log that can be read has all that was ever committed to it.

use std::io;

use super::layout::{self, Layout, segment_kind};
use crate::copies::{self, OUTDATED, Stamp};
use crate::files::Files;

/// Why a log may lack records whose commit succeeded. It lasts until the next checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// Its last batch cannot be read, and 0.2.0 wrote that. A power cut may have torn it, or it was committed and
    /// has been damaged.
    Torn,
    /// It is a copy, or it is known to have been longer.
    Outdated,
}

/// Whether the files show that, whatever their records say. A log gets its end mark before any of them is stamped.
pub(super) fn is_outdated(files: &Files, has_end_mark: bool) -> io::Result<bool> {
    let mut stamps = vec![layout::checkpoint_stamp(files)?];
    for segment in layout::segments(files)? {
        stamps.push(copies::segment_stamp(files, &segment_kind(segment))?);
    }
    let needs_end_mark = files.is_past_upgrade || stamps.contains(&Stamp::Own);
    Ok(stamps.contains(&Stamp::Foreign)
        || needs_end_mark && !has_end_mark
        || files.has(OUTDATED)?)
}

/// Call it once a new checkpoint stands for all that was in doubt. The caller syncs the directory.
pub(super) fn dispel(files: &Files, layout: Layout) -> io::Result<()> {
    for kind in layout::segments(files)?.into_iter().map(segment_kind) {
        if copies::segment_stamp(files, &kind)? == Stamp::Foreign {
            let mut file = files.dir.edit(&files.name(&kind))?;
            copies::stamp(&mut *file, layout.segment_bytes)?;
            file.sync()?;
        }
    }
    if files.has(OUTDATED)? { files.dir.remove(&files.name(OUTDATED)) } else { Ok(()) }
}
