//! Making the last batch of an earlier process durable.
//!
//! That process may have died during a sync that then failed. The kernel still shows such a batch, and no later
//! sync writes it, so it is written again. But it may also have been committed, and a power cut could tear the
//! second write. So a spare copy is synced first, in the room of the next checkpoint.

use std::io::{self, ErrorKind, Read};

use super::layout::{self, DRAFT, Layout, Position, segment_kind};
use crate::dir::{Cursor, is_full};
use crate::files::Files;
use crate::record::{MAX_RECORD_BYTES, Run, is_damage};

/// The pages of a batch, and where they belong.
#[derive(Debug, PartialEq)]
pub(super) struct LastBatch {
    at: Position,
    bytes: Vec<u8>,
    /// Once the batch itself may be torn, its spare is left alone.
    has_spare: bool,
}

impl LastBatch {
    pub fn read(files: &Files, layout: Layout, at: Position, end: Position) -> io::Result<Self> {
        let file = files.dir.open(&files.name(&segment_kind(layout.segment_of(at))))?;
        let mut bytes = Vec::new();
        Cursor { file, offset: layout.offset_of(at) }.take(end.0 - at.0).read_to_end(&mut bytes)?;
        Ok(LastBatch { at, bytes, has_spare: false })
    }

    pub fn write_again(&mut self, files: &Files, layout: Layout) -> io::Result<()> {
        if !self.has_spare {
            match self.keep_spare(files, layout) {
                // A server must serve on a full disk. A tear is then reported, as damage would be.
                Err(it) if is_full(&it) => {}
                kept => kept.map(|()| self.has_spare = true)?,
            }
        }
        self.write(files, layout)
    }

    /// Mends a batch whose second write was torn. A batch of an earlier process never changes, so this is
    /// right however old the spare is.
    pub fn mend(files: &Files, layout: Layout) -> io::Result<()> {
        let mended = LastBatch::spare(files, layout).and_then(|spare| {
            let found =
                LastBatch::read(files, layout, spare.at, spare.at.after(spare.bytes.len()))?;
            if found == spare { Ok(()) } else { spare.write(files, layout) }
        });
        match mended {
            // There is no spare, or its segment has been freed.
            Err(error) if is_damage(&error) || error.kind() == ErrorKind::NotFound => Ok(()),
            mended => mended,
        }
    }

    fn write(&self, files: &Files, layout: Layout) -> io::Result<()> {
        let mut file = files.dir.edit(&files.name(&segment_kind(layout.segment_of(self.at))))?;
        file.write_at(&self.bytes, layout.offset_of(self.at))?;
        file.sync()
    }

    fn keep_spare(&self, files: &Files, layout: Layout) -> io::Result<()> {
        let (mut run, mut bytes) = (spare_run(layout), Vec::new());
        run.write(&mut bytes, &self.at.0.to_le_bytes())?;
        self.bytes.chunks(MAX_RECORD_BYTES).try_for_each(|it| run.write(&mut bytes, it))?;
        run.end(&mut bytes)?;
        let mut file = layout::draft(files)?;
        file.write_at(&bytes, 0)?;
        file.sync()?;
        files.dir.sync()
    }

    fn spare(files: &Files, layout: Layout) -> io::Result<LastBatch> {
        let mut file = Cursor::new(files.dir.open(&files.name(DRAFT))?);
        let mut run = spare_run(layout);
        let records = std::iter::from_fn(|| run.read(&mut file).transpose());
        let all = records.collect::<io::Result<Vec<_>>>()?.concat();
        let (at, bytes) = all.split_first_chunk().ok_or(ErrorKind::InvalidData)?;
        Ok(LastBatch {
            at: Position(u64::from_le_bytes(*at)),
            bytes: bytes.to_vec(),
            has_spare: false,
        })
    }
}

/// No batch has this position.
fn spare_run(layout: Layout) -> Run {
    layout.run_at(Position(u64::MAX))
}
