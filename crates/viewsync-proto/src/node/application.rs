//! What an application does in a group that it has joined.

use bytes::Bytes;

use super::Node;
use crate::action::{BarrierId, GroupId, Refusal, SendError, SnapshotError, SnapshotId, Ticket};
use crate::event::Event;
use crate::time::Time;
use crate::view::ViewId;

impl Node {
    /// Broadcasts a message. If `tie` names a view, it is delivered in that view or not at all.
    #[inline]
    pub fn send(
        &mut self,
        group: GroupId,
        payload: &[u8],
        tie: Option<ViewId>,
    ) -> Result<Ticket, SendError> {
        let slot = self.groups.get_mut(&group).ok_or(Refusal::NotMember)?;
        let sent = slot.group.send(payload, tie);
        // A send that shares the last one's ticket goes whenever that does, so it needs no poll.
        if sent.is_err() || std::mem::replace(&mut slot.ticket, sent.ok()) != sent.ok() {
            self.agenda.touch(&mut slot.entry);
            self.touched = true;
        }
        sent
    }

    /// While this is set, no send is refused for a full disk. It takes the room that is kept for votes.
    pub fn use_reserve(&mut self, group: GroupId, uses: bool) {
        self.touch(group).into_iter().for_each(|group| group.use_reserve(uses));
    }

    /// False if a send would find the queue full. An [`Action::Room`](crate::Action::Room) follows when it no longer is.
    pub fn has_room(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_none_or(|slot| slot.group.has_room())
    }

    /// Begins to find out whether `view` is still current. An [`Action::Barrier`](crate::Action::Barrier) gives the answer.
    pub fn barrier(&mut self, group: GroupId, view: ViewId) -> Result<BarrierId, Refusal> {
        self.touch_streams(group).ok_or(Refusal::NotMember)?.barrier(view)
    }

    /// The group's next event. Take one only when the application asks for it: one that has been
    /// taken counts as seen, and those that have not are dropped if this member is excluded.
    pub fn poll_event(&mut self, group: GroupId) -> Option<Event> {
        self.groups.get_mut(&group)?.group.poll_event()
    }

    /// The application is done with the first so many events that it has ever taken from the group.
    pub fn acknowledge(&mut self, group: GroupId, events: u64) {
        self.touch_streams(group).into_iter().for_each(|group| group.acknowledge(events));
    }

    /// The driver holds back an event that it has taken, `until` then, which may be [`Time::NEVER`]
    /// while it does not know. The application is not behind for what waits meanwhile.
    pub fn hold_events(&mut self, group: GroupId, until: Time) {
        self.touch(group).into_iter().for_each(|group| group.hold_events(until));
    }

    /// Adds a part to the snapshot that an [`Event::SnapshotWanted`] asked for.
    pub fn write_snapshot(
        &mut self,
        group: GroupId,
        snapshot: SnapshotId,
        part: Bytes,
    ) -> Result<(), SnapshotError> {
        self.touch(group).ok_or(SnapshotError::Cancelled)?.write_snapshot(snapshot, part)
    }

    /// The snapshot has no more parts.
    pub fn finish_snapshot(&mut self, group: GroupId, snapshot: SnapshotId) {
        self.touch(group).into_iter().for_each(|group| group.end_snapshot(snapshot, true));
    }

    /// The snapshot will not be finished. The learner asks again, perhaps elsewhere.
    pub fn abort_snapshot(&mut self, group: GroupId, snapshot: SnapshotId) {
        self.touch(group).into_iter().for_each(|group| group.end_snapshot(snapshot, false));
    }
}
