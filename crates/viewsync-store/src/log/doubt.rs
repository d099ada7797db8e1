//! Whether a log that can be read has all that was ever committed to it.
//!
//! Its batches alone cannot show that the last of them is missing. So the name of an empty file, the **end mark**,
//! says how far it was synced when it was last idle. A name changes whole or not at all, takes no room, and is
//! left as it is when older files are copied over the log. It ends with a stamp, in case an older mark takes its place.

use std::io;

use super::layout::{self, Layout, Position, segment_kind};
use super::seal::{self, SEAL};
use crate::copies::{self, OUTDATED};
use crate::dir::is_full;
use crate::files::Files;

/// An empty file, which stands for a torn batch once that has been written over.
const TORN: &str = "torn";
const END_MARK: &str = "end-";

/// Why a log may lack records whose commit succeeded. It lasts until the next checkpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// Its last batch cannot be read. A power cut may have torn that, or it was committed and has been damaged.
    Torn,
    /// It is a copy, or it is known to have been longer.
    Outdated,
}

pub(super) fn is_mark(kind: &str) -> bool {
    [TORN, OUTDATED].contains(&kind) || kind.starts_with(END_MARK)
}

/// Once this has succeeded, no power cut undoes it.
pub(super) fn record(files: &Files, doubt: Doubt) -> io::Result<()> {
    let mark = if doubt == Doubt::Torn { TORN } else { OUTDATED };
    match files.mark(mark) {
        // On a full XFS disk, not even an empty file can be made. Whatever these two showed is part of the doubt.
        Err(error) if is_full(&error) => {
            let kinds = files.kinds()?;
            let spared = kinds.iter().find(|it| it.starts_with(END_MARK) || *it == SEAL);
            // A log of 0.2.0 has neither, and gives up the room for its next checkpoint.
            let spared = spared.or_else(|| kinds.iter().find(|it| *it == layout::DRAFT));
            files.rename_and_sync(spared.ok_or(error)?, mark)
        }
        marked => marked,
    }
}

/// Adds what a replay has `found` to what the files say.
pub(super) fn establish(files: &Files, found: Option<Doubt>) -> io::Result<Option<Doubt>> {
    let mut is_outdated = found == Some(Doubt::Outdated)
        || files.has(OUTDATED)?
        || is_end_mark_a_copy(files)?
        || seal::is_broken(files)?
        || layout::is_checkpoint_a_copy(files)?;
    for segment in layout::segments(files)? {
        is_outdated = is_outdated || copies::is_copy(files, &segment_kind(segment))?;
    }
    Ok(if is_outdated {
        Some(Doubt::Outdated)
    } else {
        files.has(TORN)?.then_some(Doubt::Torn).or(found)
    })
}

/// Call it once a new checkpoint stands for all that was in doubt.
pub(super) fn dispel(files: &Files, layout: Layout) -> io::Result<()> {
    for kind in layout::segments(files)?.into_iter().map(segment_kind) {
        if copies::is_copy(files, &kind)? {
            let mut file = files.dir.edit(&files.name(&kind))?;
            copies::stamp(&mut *file, layout.segment_bytes)?;
            file.sync()?;
        }
    }
    if seal::is_broken(files)? {
        files.dir.remove(&files.name(SEAL))?;
    }
    let mut marks = files.kinds()?.into_iter().filter(|it| is_mark(it));
    marks.try_for_each(|it| files.dir.remove(&files.name(&it)))?;
    files.dir.sync()
}

/// A mark names its log, since a build that knows of no marks may have made another log beside it.
fn end_mark_prefix(layout: Layout) -> String {
    format!("{END_MARK}{:08x}-", layout.tag())
}

pub(super) fn marked_end(files: &Files, layout: Layout) -> io::Result<Position> {
    let (kinds, prefix) = (files.kinds()?, end_mark_prefix(layout));
    let ends =
        kinds.iter().filter_map(|it| it.strip_prefix(&prefix)?.split('-').next()?.parse().ok());
    Ok(Position(ends.max().unwrap_or(0)))
}

fn is_end_mark_a_copy(files: &Files) -> io::Result<bool> {
    for kind in files.kinds()?.iter().filter(|it| it.starts_with(END_MARK)) {
        let (found, own) = (kind.split('-').nth(3).unwrap_or_default(), stamp_of(files, kind)?);
        if !found.is_empty() && !own.is_empty() && found != own {
            return Ok(true);
        }
    }
    Ok(false)
}

fn stamp_of(files: &Files, kind: &str) -> io::Result<String> {
    copies::stamp_in_words(&*files.dir.open(&files.name(kind))?)
}

pub(super) fn mark_end(files: &Files, layout: Layout, end: Position) -> io::Result<()> {
    let earlier = match files.kinds()?.into_iter().find(|it| it.starts_with(END_MARK)) {
        Some(earlier) => earlier,
        None => files.dir.create(&files.name(END_MARK)).map(|_| END_MARK.to_owned())?,
    };
    let mark = format!("{}{}-{}", end_mark_prefix(layout), end.0, stamp_of(files, &earlier)?);
    files.rename_and_sync(&earlier, &mark)
}
