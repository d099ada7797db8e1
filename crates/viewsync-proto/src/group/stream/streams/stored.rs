//! A view's streams, as records of a saved file.

use std::sync::Arc;

use super::Streams;
use crate::group::saved::{Record, StreamMarks};
use crate::view::View;

impl Streams {
    pub fn records(&self, view: &Arc<View>) -> Vec<Record> {
        let marks = self.streams.iter().zip(&self.agreed).map(|(stream, agreed)| StreamMarks {
            discarded: stream.discarded,
            queued: stream.queued,
            committed: agreed.committed,
        });
        let mut records = vec![Record::View(view.clone()), Record::Streams(marks.collect())];
        for (sender, stream) in self.streams.iter().enumerate() {
            records.extend(stream.log.iter().map(|chunk| Record::Chunk(sender, chunk.clone())));
        }
        records
    }

    /// Without their chunks, which are to be pushed. `None` if the marks are not those of this view.
    ///
    /// They keep the view's window even if the budget has been lowered since, as the cut may fill it.
    pub fn restore(view: &View, marks: &[StreamMarks]) -> Option<Streams> {
        let (queued, discarded): (Vec<_>, Vec<_>) =
            marks.iter().map(|it| (it.queued, it.discarded)).unzip();
        let mut streams = (marks.len() == view.members.len())
            .then(|| Streams::for_joiner(view, view.window_bytes, &queued, &discarded))?;
        streams.agreed.iter_mut().zip(marks).for_each(|(it, mark)| it.committed = mark.committed);
        Some(streams)
    }
}
