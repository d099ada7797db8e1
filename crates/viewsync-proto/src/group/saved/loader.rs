//! Reading a saved file or a log back. To the application that is a join: a reset, a snapshot and replays.

use std::sync::Arc;

use crate::chunk::Chunk;
use crate::event::{Event, Messages};
use crate::group::app::{Inbox, order};
use crate::group::context::Context;
use crate::group::flush::ClosedView;
use crate::group::recovery::{Leftovers, Salvage};
use crate::group::store::{Head, Record, StreamMarks, Votes};
use crate::group::stream::Streams;
use crate::ranks::Rank;
use crate::storage::FileError;
use crate::view::View;

/// What the protocol held beyond the application's state.
#[derive(Default)]
pub(crate) struct Loaded {
    pub closed: Option<ClosedView>,
    pub salvage: Salvage,
    pub place: Option<Place>,
}

/// The role that the server stopped in, with its rank in the newest view.
pub(crate) enum Place {
    Member(Arc<View>, Rank, Box<Streams>, Box<Votes>),
    Installer(Rank),
    /// It resumes nothing, but its chunks may serve a founder.
    Learner(Arc<View>, Box<Streams>),
}

impl Loaded {
    /// The streams that a log's next records add to.
    fn last_streams(&mut self, sender: Rank) -> Option<(&Arc<View>, &mut Streams)> {
        let (view, streams) = match &mut self.place {
            Some(Place::Member(view, _, streams, _) | Place::Learner(view, streams)) => {
                (&*view, &mut **streams)
            }
            _ => self.closed.as_mut()?.parts_mut().map(|(view, _, streams)| (view, streams))?,
        };
        (sender < streams.len()).then_some((view, streams))
    }
}

#[derive(Default)]
pub(crate) struct Loader {
    reads: u64,
    is_reading: bool,
    has_read_all: bool,
    has_snapshot: bool,
    /// As of the last record. After a failed write, the server may have believed a log to say more.
    head: Option<Head>,
    /// What the next records belong to.
    view: Option<Arc<View>>,
    streams: Option<Streams>,
    loaded: Loaded,
}

impl Loader {
    /// Returns the rest once the application has acknowledged all of its state.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        inbox: &mut Inbox,
    ) -> Result<Option<(Head, Loaded)>, FileError> {
        if self.is_reading
            && let Some(reply) = cx.file().take_reply()
        {
            let records = reply?;
            (self.is_reading, self.has_read_all) = (false, records.is_empty());
            for bytes in records {
                let record = Record::parse(&bytes).map_err(damage)?;
                self.head.iter_mut().for_each(|head| head.follow(&record));
                if let Record::Break = record {
                    self.has_read_all = true;
                    break;
                }
                let taken = self.take(cx, inbox, record);
                taken.ok_or_else(|| damage("a record does not fit those before it"))?;
            }
        }
        let batch_bytes = cx.settings().file_batch_bytes();
        let file = cx.file();
        let is_written = self.reads > 0 || file.log.is_idle() || file.log.is_failing();
        if self.has_read_all && !(self.has_snapshot && self.head.is_some()) {
            return Err(damage("the snapshot has no end"));
        } else if !self.has_read_all && inbox.bytes() <= batch_bytes && file.is_idle() && is_written
        {
            file.read(self.reads == 0, batch_bytes);
            (self.reads, self.is_reading) = (self.reads + 1, true);
        }
        let head = self.head.take_if(|_| self.has_read_all && inbox.is_drained());
        Ok(head.map(|head| (head, std::mem::take(&mut self.loaded))))
    }

    /// `None` if the record is out of place.
    fn take(&mut self, cx: &Context, inbox: &mut Inbox, record: Record) -> Option<()> {
        let Loaded { closed, salvage, place } = &mut self.loaded;
        let view = self.view.as_ref();
        let view_with = |sender: Rank| view.filter(|view| sender < view.members.len());
        match record {
            Record::Head(head) => {
                self.head = Some(*head);
                inbox.push_event(cx.now, Event::Reset);
            }
            Record::SnapshotPart(part) => inbox.push_snapshot_part(cx.now, part),
            Record::SnapshotEnd => {
                self.has_snapshot = true;
                inbox.push_event(cx.now, Event::SnapshotEnd);
            }
            Record::View(view) => self.view = Some(view.is_well_formed().then_some(view)?),
            Record::Replay(sender, chunk) => {
                inbox.push_replay(cx.now, view_with(sender)?, sender, &chunk)
            }
            Record::Unread(sender, chunk) => {
                salvage.keep_one_unread(Messages::new(view_with(sender)?.clone(), sender, chunk))
            }
            Record::Streams(marks) => self.streams = Some(Streams::restore(view?, &marks)?),
            Record::Chunk(sender, chunk) if self.streams.is_some() => {
                let (view, streams) = (view_with(sender)?, self.streams.as_mut()?);
                let shared = closed.as_ref().and_then(|it| next_in(it, view, streams, sender));
                streams.push(sender, shared.unwrap_or(chunk));
            }
            Record::Closed(decision) => {
                let view = view.filter(|view| decision.follows(view))?.clone();
                *closed = Some(ClosedView::restore(view, *decision, self.streams.take()));
            }
            Record::Leftovers(marks) => {
                let streams = self.streams.take()?;
                salvage.keep(Leftovers::restore(view?.clone(), streams, marks, closed.as_ref()));
            }
            Record::Installed(view) => salvage.handle_install(view),
            Record::Member(votes) => {
                let (me, streams) = (view?.rank_of_server(cx.server())?, self.streams.take()?);
                *place = Some(Place::Member(view?.clone(), me, Box::new(streams), votes));
            }
            Record::Installer => {
                let next = &closed.as_ref().filter(|it| it.is_serving())?.decision().next;
                *place = Some(Place::Installer(next.rank_of_server(cx.server())?));
            }
            Record::Learner => {
                *place = Some(Place::Learner(view?.clone(), Box::new(self.streams.take()?)))
            }
            appended => return self.take_appended(cx, inbox, appended),
        }
        Some(())
    }

    /// Likewise, for the records that a log has after its checkpoint.
    fn take_appended(&mut self, cx: &Context, inbox: &mut Inbox, record: Record) -> Option<()> {
        let loaded = &mut self.loaded;
        let mut replay = |view: &Arc<View>, streams: &mut Streams, sender: Rank, last: u64| {
            while let Some((_, chunk)) = streams.next_to_queue(sender, last) {
                inbox.push_replay(cx.now, view, sender, chunk);
            }
            (streams.held(sender) >= last).then_some(())
        };
        match record {
            Record::Chunk(sender, chunk) => _ = loaded.last_streams(sender)?.1.push(sender, chunk),
            Record::Fed(sender, number, chunk) => {
                let (view, streams) = loaded.last_streams(sender)?;
                if streams.held(sender) < number {
                    streams.push(sender, chunk);
                }
                replay(view, streams, sender, number)?;
            }
            Record::Marks(all) => {
                if let Some(highest) = all.iter().map(|&(sender, _)| sender).max() {
                    let (view, streams) = loaded.last_streams(highest)?;
                    let mut lasts = streams.all_queued();
                    all.iter().for_each(|&(sender, marks)| lasts[sender] = marks.queued);
                    for (sender, last) in order::runs(streams, &streams.all_queued(), &lasts) {
                        replay(view, streams, sender, last)?;
                    }
                    all.iter().for_each(|&(sender, marks)| streams.restore_marks(sender, marks));
                }
                let is_released =
                    |(_, it): &(Rank, StreamMarks)| it.discarded > Streams::VIEW_CHUNK;
                if matches!(loaded.place, Some(Place::Member(..))) && all.iter().any(is_released) {
                    loaded.closed.iter_mut().for_each(ClosedView::release_at_once);
                }
            }
            Record::Voted(later) => {
                let Place::Member(.., votes) = loaded.place.as_mut()? else { return None };
                *votes = later;
            }
            Record::Decided(decision) => {
                let Place::Member(view, _, streams, _) = loaded.place.take()? else { return None };
                loaded.place = decision.next.rank_of_server(cx.server()).map(Place::Installer);
                loaded.salvage.handle_install(view.id);
                let view = Some(view).filter(|view| decision.follows(view))?;
                loaded.closed = Some(ClosedView::new(view, *decision, *streams));
            }
            Record::Entered(next, entered_resumed) => {
                let (view, decision, streams) = loaded.closed.as_mut()?.parts_mut()?;
                let me = next.rank_of_server(cx.server()).filter(|_| next == decision.next)?;
                if let Some(Place::Learner(_, fed)) = &loaded.place {
                    streams.restore_queued(&fed.all_queued());
                }
                for (sender, last) in order::runs(streams, &streams.all_queued(), &decision.cut) {
                    replay(view, streams, sender, last)?;
                }
                let streams = Box::new(Streams::new(&next, next.window_bytes));
                let votes = Box::new(Votes { entered_resumed, ..Votes::default() });
                loaded.place = Some(Place::Member(next, me, streams, votes));
            }
            Record::Followed(next) if next.is_well_formed() => {
                let streams = Box::new(Streams::new(&next, next.window_bytes));
                (loaded.closed, loaded.place) = (None, Some(Place::Learner(next, streams)));
            }
            Record::GaveUp | Record::Backings(_) | Record::Split(_) | Record::Clock(_) => {}
            _ => return None,
        }
        Some(())
    }
}

pub(super) fn damage(why: impl ToString) -> FileError {
    FileError::Damaged(why.to_string())
}

/// The closed view's copy of the sender's next chunk. They shared it before the stop, and the budget
/// has room for only one.
fn next_in(closed: &ClosedView, view: &View, streams: &Streams, sender: Rank) -> Option<Chunk> {
    let theirs = closed.streams().filter(|_| closed.view().id == view.id)?;
    theirs.get(sender, streams.held(sender).checked_add(1)?).cloned()
}
