//! Whether a log that can be read has all that was ever committed to it.
//!
//! One that may not is **outdated**: it is a copy, or its end is damaged or unproven. That lasts until the next checkpoint.

use std::io;

use super::layout::{self, Layout, segment_kind};
use crate::copies::{self, OUTDATED, Stamp};
use crate::files::Files;

/// Whether the files show that, whatever their records and their end mark say.
pub(super) fn is_outdated(files: &Files) -> io::Result<bool> {
    let mut stamps = vec![layout::checkpoint_stamp(files)?];
    for segment in layout::segments(files)? {
        stamps.push(copies::segment_stamp(files, &segment_kind(segment))?);
    }
    Ok(stamps.contains(&Stamp::Foreign) || files.has(OUTDATED)?)
}

/// Whether the log is known to have had an end mark, since it gets one before any of its files is stamped.
pub(super) fn has_a_stamp(files: &Files) -> io::Result<bool> {
    for segment in layout::segments(files)? {
        if copies::segment_stamp(files, &segment_kind(segment))? == Stamp::Own {
            return Ok(true);
        }
    }
    Ok(layout::checkpoint_stamp(files)? == Stamp::Own)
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
