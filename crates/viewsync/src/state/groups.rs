//! A group's application as the node reaches it, and the application's calls on the node.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use tokio::sync::Notify;
use viewsync_proto::{
    BarrierId, Event, FileError, GroupConfig, GroupId, GroupStatus, Name, Outcome, Phase, Refusal,
    SavedNote, SendError, Ticket, Time, Unsaved, ViewId,
};

use super::{State, Task};
use crate::answer::Answer;
use crate::app_state::AppState;
use crate::error::Error;
use crate::unread_view::UnreadView;

/// How long an application has to read to the end of a group that has been left.
const LAST_EVENTS_KEPT: Duration = Duration::from_secs(5);

/// What a group's handles wait on.
#[derive(Debug)]
pub(crate) struct Signals {
    pub room: Notify,
    pub left: Answer<()>,
    pub unread_view: UnreadView,
}

pub(super) struct GroupSlot {
    name: Name,
    signals: Arc<Signals>,
    reader: Option<Waker>,
    /// In the order of their tickets.
    receipts: VecDeque<(Ticket, Answer<Outcome>)>,
    barriers: BTreeMap<BarrierId, Answer<Result<(), Refusal>>>,
    note_writes: usize,
    /// A view that waits for `note_writes`. An application should not act in an epoch, or under a
    /// roster, of which a restart would leave no trace.
    held_view: Option<Event>,
    /// Whether the application has been handed a view since it was last excluded.
    in_view: bool,
    /// Whether it has reported since it was handed the first. `None` unless it has promised to.
    has_reported: Option<bool>,
    /// The application has dropped its `Events`.
    abandoned: bool,
    app_state: AppState,
    snapshot_bytes: u64,
    /// Why the saved file cannot be written, while the node keeps trying.
    save_problem: Option<String>,
}

impl State {
    pub fn join(
        &mut self,
        now: Time,
        config: GroupConfig,
    ) -> Result<(GroupId, Arc<Signals>), Error> {
        if self.closing {
            return Err(Error::Stopped);
        }
        let name = config.name.clone();
        let id = self.node.join(now, config)?;
        self.unsaved.remove(&name);
        self.by_name.insert(name.clone(), id);
        let (room, unread_view) = Default::default();
        let signals = Arc::new(Signals { room, left: Answer::new(), unread_view });
        let slot = GroupSlot {
            name,
            signals: signals.clone(),
            reader: None,
            receipts: VecDeque::new(),
            barriers: BTreeMap::new(),
            note_writes: 0,
            held_view: None,
            in_view: false,
            has_reported: None,
            abandoned: false,
            app_state: AppState::Serving,
            snapshot_bytes: 0,
            save_problem: None,
        };
        self.groups.insert(id, slot);
        Ok((id, signals))
    }

    /// Those that are being left too: what such a group last wanted is what the node answers with later.
    pub fn joined(&self) -> Vec<(GroupId, Name)> {
        self.groups.iter().map(|(&id, slot)| (id, slot.name.clone())).collect()
    }

    /// The group of this name, if it has been joined and is not being left.
    pub fn find(&self, group: &str) -> Option<GroupId> {
        self.find_even_if_leaving(group).filter(|id| !self.leaving.contains(id))
    }

    /// A leaver that waits for others may have the only state, so an order must still reach it.
    pub fn find_even_if_leaving(&self, group: &str) -> Option<GroupId> {
        self.by_name.get(group).copied()
    }

    /// Drops a group at once, as in a crash, and all memory of it.
    pub fn remove(&mut self, now: Time, group: &Name) {
        let id = self.find_even_if_leaving(group);
        self.node.discard_saved(group);
        id.into_iter().for_each(|id| self.forget(now, id));
        self.unsaved.remove(group);
        self.notes.remove(group);
        self.noted.add(group);
        self.tasks.retain(|it| !matches!(it, Task::Remember { group: name, .. } if name == group));
    }

    pub fn set_app_state(&mut self, id: GroupId, app_state: AppState) {
        if let Some(slot) = self.groups.get_mut(&id) {
            slot.app_state = app_state;
            slot.has_reported = slot.has_reported.and(Some(true));
        }
    }

    pub fn await_reports(&mut self, id: GroupId) {
        self.tell(id, |slot| slot.has_reported = Some(true));
    }

    pub fn set_save_problem(&mut self, group: &Name, error: Option<&FileError>) {
        let Some(id) = self.find_even_if_leaving(group) else { return };
        let step = if self.leaving.contains(&id) { "stop" } else { "go on" };
        let problem = |it| format!("cannot {step} until it can write {group}.saved: {it}");
        self.tell(id, |slot| slot.save_problem = error.map(problem));
    }

    pub fn set_snapshot_bytes(&mut self, id: GroupId, bytes: u64) {
        self.tell(id, |slot| slot.snapshot_bytes = bytes);
    }

    /// As the application last said, or 0.
    pub fn snapshot_bytes(&self, group: &str) -> u64 {
        self.find_even_if_leaving(group).map_or(0, |id| self.groups[&id].snapshot_bytes)
    }

    pub fn save_problems(&self) -> BTreeMap<Name, String> {
        let slots = self.groups.values();
        slots.filter_map(|slot| Some((slot.name.clone(), slot.save_problem.clone()?))).collect()
    }

    /// The groups whose latest note has yet to have its first attempt at the disk.
    pub fn notes_to_write(&mut self) -> impl Iterator<Item = Name> {
        // A request to write one may still be among the actions.
        self.dispatch();
        self.groups.values().filter(|slot| slot.note_writes > 0).map(|slot| slot.name.clone())
    }

    /// The group's latest note, if it has one.
    pub fn latest_note(&mut self, group: &Name) -> Option<&SavedNote> {
        // It may still be among the actions.
        self.dispatch();
        self.notes.get(group)
    }

    /// The node's status of a joined group. It counts a view as taken once we have taken it, but the application does
    /// not serve while its first view waits for its note, or for its report.
    pub fn status_of(&mut self, now: Time, group: &str) -> Option<GroupStatus> {
        let id = self.find_even_if_leaving(group)?;
        let (slot, mut status) = (&self.groups[&id], self.node.status_of(now, id)?);
        let is_held_back =
            slot.held_view.is_some() && !slot.in_view || slot.has_reported == Some(false);
        if is_held_back && status.phase == Phase::Primary {
            status.phase = Phase::Learning;
        }
        Some(status)
    }

    /// That of each, by name.
    pub fn statuses(&mut self, now: Time) -> Vec<GroupStatus> {
        let names = Vec::from_iter(self.by_name.keys().cloned());
        names.iter().filter_map(|it| self.status_of(now, it)).collect()
    }

    pub fn is_closing(&self) -> bool {
        self.closing
    }

    /// By group, for the applications that have something to report.
    pub fn app_states(&self) -> BTreeMap<Name, AppState> {
        let reporting = self.groups.values().filter(|slot| slot.app_state != AppState::Serving);
        reporting.map(|slot| (slot.name.clone(), slot.app_state.clone())).collect()
    }

    #[inline]
    pub fn send(
        &mut self,
        id: GroupId,
        payload: &[u8],
        tie: Option<ViewId>,
    ) -> Result<Answer<Outcome>, SendError> {
        // The node counts a held view as taken. Only the first of a stay makes this a member.
        let slot = self.groups.get_mut(&id).filter(|slot| slot.in_view || slot.held_view.is_none());
        let slot = slot.ok_or(Refusal::NotMember)?;
        let ticket = self.node.send(id, payload, tie)?;
        match slot.receipts.back() {
            Some((last, answer)) if *last == ticket => Ok(answer.clone()),
            _ => {
                let answer = Answer::new();
                slot.receipts.push_back((ticket, answer.clone()));
                Ok(answer)
            }
        }
    }

    pub fn would_be_full(&mut self, id: GroupId) -> bool {
        self.groups.contains_key(&id) && !self.node.has_room(id)
    }

    pub fn barrier(
        &mut self,
        id: GroupId,
        view: ViewId,
    ) -> Result<Answer<Result<(), Refusal>>, Refusal> {
        let slot = self.groups.get_mut(&id).ok_or(Refusal::NotMember)?;
        let barrier = self.node.barrier(id, view)?;
        Ok(slot.barriers.entry(barrier).or_insert_with(Answer::new).clone())
    }

    /// The group's next event, whose number is `position`. The last is [`Event::Left`], after which the
    /// caller must [`forget`](State::forget) the group.
    pub fn poll_event(
        &mut self,
        id: GroupId,
        position: u64,
        reader: Option<&Waker>,
    ) -> Poll<Event> {
        let Some(slot) = self.groups.get_mut(&id) else { return Poll::Ready(Event::Left) };
        let event = slot.held_view.take().or_else(|| self.node.poll_event(id));
        let is_view = matches!(event, Some(Event::View { .. }));
        if is_view {
            // The request to write its note may still be among the actions.
            self.dispatch();
            self.confirm_cluster();
        }
        let slot = self.groups.get_mut(&id).expect("dispatching removes no group");
        if is_view && slot.in_view {
            slot.signals.unread_view.begin(position);
        }
        match event {
            Some(view) if is_view && slot.note_writes > 0 => {
                slot.held_view = Some(view);
                self.node.hold_events(id, Time::NEVER);
            }
            Some(event) => {
                if is_view && !slot.in_view {
                    slot.has_reported = slot.has_reported.and(Some(false));
                }
                slot.in_view = is_view || slot.in_view && !matches!(event, Event::Excluded);
                return Poll::Ready(event);
            }
            None => {}
        }
        if let Some(reader) = reader {
            slot.reader = Some(reader.clone());
        }
        Poll::Pending
    }

    /// A [`Task::Remember`](super::Task::Remember) is done, or has been waited for long enough.
    pub fn note_written(&mut self, now: Time, id: GroupId) {
        if let Some(slot) = self.groups.get_mut(&id) {
            slot.note_writes -= 1;
            if slot.note_writes == 0 && slot.held_view.is_some() {
                self.node.hold_events(id, now);
            }
            slot.wake();
        }
    }

    pub fn leave(&mut self, now: Time, id: GroupId) {
        if self.groups.contains_key(&id) && self.leaving.insert(id) {
            self.node.leave(now, id);
            self.wake_driver();
        }
    }

    /// The groups to be dropped although their applications have not read to the end, and when.
    /// Until the node has left a group it has its own deadlines, and may be saving.
    pub(super) fn drops(&self) -> impl Iterator<Item = (Time, GroupId)> {
        self.leaving.iter().filter_map(|&id| {
            let left_at = self.node.left_at(id)?;
            let is_read =
                !self.groups[&id].abandoned && self.node.unsaved(id) != Some(Unsaved::NoSnapshot);
            Some((if is_read { left_at + LAST_EVENTS_KEPT } else { left_at }, id))
        })
    }

    /// Leaves a group whose events nobody will take.
    pub fn abandon(&mut self, now: Time, id: GroupId) {
        if let Some(slot) = self.groups.get_mut(&id) {
            slot.abandoned = true;
            self.node.abandon(now, id);
            self.leave(now, id);
            self.wake_driver();
        }
    }

    pub fn forget(&mut self, now: Time, id: GroupId) {
        // Outcomes that the node knows are better than those that dropping the slot would give.
        self.dispatch();
        if let Some(slot) = self.groups.remove(&id) {
            self.by_name.remove(&slot.name);
            self.leaving.remove(&id);
            self.unsaved.extend(self.node.unsaved(id).map(|why| (slot.name.clone(), why)));
            self.node.forget(now, id);
            self.wake_driver();
        }
    }
}

impl GroupSlot {
    pub fn wake(&mut self) {
        if let Some(reader) = self.reader.take() {
            reader.wake();
        }
    }

    pub fn make_room(&mut self) {
        self.signals.room.notify_waiters();
    }

    fn place_of(&self, ticket: Ticket) -> Option<usize> {
        self.receipts.binary_search_by_key(&ticket, |&(ticket, _)| ticket).ok()
    }

    pub fn commit(&mut self, ticket: Ticket) {
        self.place_of(ticket).inspect(|&index| self.receipts[index].1.pass_milestone());
    }

    pub fn report(&mut self, ticket: Ticket, outcome: Outcome, last: bool) {
        let Some(index) = self.place_of(ticket) else { return };
        if !last {
            self.receipts[index].1.suggest(outcome);
        } else if let Some((_, answer)) = self.receipts.remove(index) {
            let would_overtake = outcome == Outcome::Refused(Refusal::NotMember)
                && self.signals.unread_view.exists();
            answer.settle(if would_overtake { Outcome::InDoubt } else { outcome });
        }
    }

    pub fn end_barrier(&mut self, barrier: BarrierId, result: Result<(), Refusal>) {
        if let Some(answer) = self.barriers.remove(&barrier) {
            answer.settle(result);
        }
    }

    /// Returns the group's name.
    pub fn begin_note_write(&mut self) -> Name {
        self.note_writes += 1;
        self.name.clone()
    }
}

/// However a group ends, nobody is left waiting on it.
impl Drop for GroupSlot {
    fn drop(&mut self) {
        self.receipts.iter().for_each(|(_, answer)| answer.settle(Outcome::InDoubt));
        self.barriers.values().for_each(|answer| answer.settle(Err(Refusal::NotMember)));
        if self.held_view.is_some() {
            self.signals.unread_view.pass(u64::MAX);
        }
        self.signals.left.settle(());
        self.make_room();
        self.wake();
    }
}
