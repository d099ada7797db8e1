//! Reading the saved file back. To the application that is a join: a reset, a snapshot and replays.

use std::sync::Arc;

use super::record::{Record, Votes};
use crate::chunk::Chunk;
use crate::event::{Event, Messages};
use crate::group::app::Inbox;
use crate::group::context::Context;
use crate::group::flush::ClosedView;
use crate::group::recovery::{Remains, Salvage};
use crate::group::stream::Streams;
use crate::ranks::Rank;
use crate::storage::BadRecord;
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
}

#[derive(Default)]
pub(crate) struct Loader {
    reads: u64,
    is_reading: bool,
    has_read_all: bool,
    has_snapshot: bool,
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
    ) -> Result<Option<Loaded>, BadRecord> {
        if self.is_reading
            && let Some(reply) = cx.file().take_reply()
        {
            let records = reply.map_err(BadRecord)?;
            (self.is_reading, self.has_read_all) = (false, records.is_empty());
            for bytes in records {
                let taken = self.take(cx, inbox, Record::parse(&bytes)?);
                taken.ok_or_else(|| BadRecord("it does not fit those before it".to_owned()))?;
            }
        }
        let batch_bytes = cx.settings().file_batch_bytes();
        if self.has_read_all && !self.has_snapshot {
            return Err(BadRecord("the snapshot has no end".to_owned()));
        } else if !self.has_read_all && inbox.bytes() <= batch_bytes && cx.file().is_idle() {
            cx.file().read(self.reads == 0, batch_bytes);
            (self.reads, self.is_reading) = (self.reads + 1, true);
        }
        Ok((self.has_read_all && inbox.is_drained()).then(|| std::mem::take(&mut self.loaded)))
    }

    /// `None` if the record is out of place.
    fn take(&mut self, cx: &Context, inbox: &mut Inbox, record: Record) -> Option<()> {
        let Loaded { closed, salvage, place } = &mut self.loaded;
        let view = self.view.as_ref();
        let view_with = |sender: Rank| view.filter(|view| sender < view.members.len());
        match record {
            Record::Head(_) => inbox.push_event(cx.now, Event::Reset),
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
            Record::Chunk(sender, chunk) => {
                let (view, streams) = (view_with(sender)?, self.streams.as_mut()?);
                let shared = closed.as_ref().and_then(|it| next_in(it, view, streams, sender));
                streams.push(sender, shared.unwrap_or(chunk));
            }
            Record::Closed(decision) => {
                let view = view.filter(|view| decision.follows(view))?.clone();
                *closed = Some(ClosedView::restore(view, *decision, self.streams.take()));
            }
            Record::Remains(marks) => {
                let streams = self.streams.take()?;
                salvage.keep(Remains::restore(view?.clone(), streams, marks, closed.as_ref()));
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
        }
        Some(())
    }
}

/// The closed view's copy of the sender's next chunk. They shared it before the stop, and the budget
/// has room for only one.
fn next_in(closed: &ClosedView, view: &View, streams: &Streams, sender: Rank) -> Option<Chunk> {
    let theirs = closed.streams().filter(|_| closed.view().id == view.id)?;
    theirs.get(sender, streams.held(sender).checked_add(1)?).cloned()
}
