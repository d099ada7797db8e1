//! A view's streams, as records of a saved file or a log.

use std::sync::Arc;

use super::Streams;
use crate::group::store::{Record, StreamMarks};
use crate::ranks::Rank;
use crate::view::View;
use crate::wire::Span;

impl Streams {
    /// `untaken` has the sender of each queued chunk that is to count as not queued yet.
    pub fn records(
        &self,
        view: &Arc<View>,
        untaken: impl IntoIterator<Item = Rank>,
    ) -> Vec<Record> {
        let marks = (0..self.len()).map(|sender| self.marks(sender, self.streams[sender].queued));
        let mut marks = Vec::from_iter(marks);
        untaken.into_iter().for_each(|sender| marks[sender].queued -= 1);
        let mut records = vec![Record::View(view.clone()), Record::Streams(marks)];
        for (sender, stream) in self.streams.iter().enumerate() {
            records.extend(stream.log.iter().map(|chunk| Record::Chunk(sender, chunk.clone())));
        }
        records
    }

    fn marks(&self, sender: Rank, queued: u64) -> StreamMarks {
        let (discarded, committed) =
            (self.streams[sender].discarded, self.agreed(sender).committed);
        StreamMarks { discarded, queued, committed }
    }

    pub fn spans(&self) -> Vec<Span> {
        let ends = self.all_discarded().into_iter().zip(self.all_held());
        ends.map(|(discarded, held)| Span { discarded, held }).collect()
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

    pub fn restore_queued(&mut self, lasts: &[u64]) {
        self.streams.iter_mut().zip(lasts).for_each(|(stream, &last)| stream.queued = last);
    }

    /// While a log is loaded: takes up a sender's later marks, once its chunks have been queued that far.
    pub fn restore_marks(&mut self, sender: Rank, marks: StreamMarks) {
        let (stream, agreed) = (&mut self.streams[sender], &mut self.agreed[sender]);
        agreed.committed = agreed.committed.max(marks.committed);
        while stream.discarded < marks.discarded.min(stream.queued)
            && let Some(chunk) = stream.log.pop_front()
        {
            stream.discarded += 1;
            stream.unreleased_bytes -= chunk.cost();
            self.bytes -= chunk.cost();
        }
    }
}

/// For each sender, the last chunk that is in the log, and its marks there.
pub(crate) struct Logged(Vec<(u64, StreamMarks)>);

impl Logged {
    pub fn of(streams: &Streams) -> Logged {
        Logged((0..streams.len()).map(|it| (streams.held(it), streams.marks(it, 0))).collect())
    }

    /// Gives the records that bring the log up to date. Marks are never worth a sync of their own.
    pub fn catch_up(&mut self, streams: &Streams, mut append: impl FnMut(Record)) {
        if self.0.iter().enumerate().all(|(sender, (held, _))| *held == streams.held(sender)) {
            return;
        }
        let news = self.0.iter_mut().enumerate().filter_map(|(sender, (_, logged))| {
            let marks = streams.marks(sender, streams.progress[sender].delivered);
            (std::mem::replace(logged, marks) != marks).then_some((sender, marks))
        });
        let mut marks = Vec::with_capacity(streams.len());
        marks.extend(news);
        append(Record::Marks(marks));
        for (sender, (held, _)) in self.0.iter_mut().enumerate() {
            for number in std::mem::replace(held, streams.held(sender))..*held {
                let chunk = streams.get(sender, number + 1);
                append(Record::Chunk(
                    sender,
                    chunk.expect("it is kept until it is synced").clone(),
                ));
            }
        }
    }
}
