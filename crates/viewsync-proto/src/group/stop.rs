//! What a leaver saves, and when.
//!
//! Its stay ends first, so the file has everything that it ever acknowledged, promised or accepted.

use bytes::Bytes;
use tracing::{info, warn};

use super::saved::Saver;
use super::store::{Head, Kind, Record};
use super::{Context, Group, Role};
use crate::action::{SnapshotError, SnapshotId};
use crate::storage::Unsaved;
use crate::view::ViewId;
use crate::wire::{Extent, HeldState, StateMark};

#[derive(Default)]
pub(super) enum Save {
    #[default]
    NotBegun,
    Writing(Box<Saver>),
    Over(Result<(), Unsaved>),
}

impl Save {
    fn failed(cx: &Context, why: Unsaved) -> Save {
        warn!(group = %cx.group(), %why, "saved nothing, so this stop is a crash");
        Save::Over(Err(why))
    }

    pub fn saver(&self) -> Option<&Saver> {
        if let Save::Writing(saver) = self { Some(saver) } else { None }
    }
}

/// A snapshot is for the saved file once the stay is over, and until then for a checkpoint or a learner.
impl Group {
    pub fn write_snapshot(&mut self, id: SnapshotId, part: Bytes) -> Result<(), SnapshotError> {
        match &mut self.save {
            Save::Writing(saver) => saver.write_snapshot(id, part),
            _ if self.logging.is_asking_for(id) => self.logging.write_snapshot(id, part),
            _ if self.newcomers.measure.is_asking_for(id) => {
                self.newcomers.measure.count(&part);
                Ok(())
            }
            _ => self.donor.write_snapshot(id, part),
        }
    }

    pub fn end_snapshot(&mut self, id: SnapshotId, is_whole: bool) {
        match &mut self.save {
            Save::Writing(saver) => saver.end_snapshot(id, is_whole),
            _ if self.logging.is_asking_for(id) => self.logging.end_snapshot(id, is_whole),
            _ if self.newcomers.measure.is_asking_for(id) => self.newcomers.measure.end(is_whole),
            _ if is_whole => self.donor.finish_snapshot(id),
            _ => self.donor.abort_snapshot(id),
        }
    }
}

impl Group {
    pub fn unsaved(&self) -> Option<Unsaved> {
        if let Save::Over(outcome) = self.save { outcome.err() } else { None }
    }

    /// Nothing more is to be saved.
    pub fn forgo_save(&mut self, cx: &mut Context) {
        if let Save::Writing(_) = std::mem::replace(&mut self.save, Save::Over(Ok(()))) {
            cx.file().cancel_write(Kind::Saved);
        }
        self.cancel_checkpoint(cx);
    }

    /// Ends the stay of a leaver that no view change has dropped. It saves its place, to resume it.
    pub(super) fn stop_in_place(&mut self, cx: &mut Context) {
        if matches!(self.save, Save::NotBegun)
            && let Some((reached, place)) = self.place_to_save(cx)
        {
            self.save = self.begin_save(cx, Some((reached, place)));
        }
        self.give_up(cx);
    }

    /// The view that the application reaches with all that is queued for it, and the role's records.
    fn place_to_save(&self, cx: &Context) -> Option<(ViewId, Vec<Record>)> {
        let (reached, records) = match &self.role {
            Role::Member(member) => (member.view().id, member.records([])),
            Role::Installer(_) => {
                // A joiner has neither voted nor acknowledged anything yet.
                let view = self.history.closed()?.view();
                view.rank_of_server(cx.server()).map(|_| (view.id, vec![Record::Installer]))?
            }
            Role::Seeker(_) | Role::Learner(..) | Role::Left => return None,
        };
        // Replays tell of no views, and an application must hear how each of its epochs began.
        (self.app.inbox.state()?.view.epoch == reached.epoch).then_some((reached, records))
    }

    fn begin_save(&self, cx: &Context, place: Option<(ViewId, Vec<Record>)>) -> Save {
        let own = self.standing(cx);
        let is_on_disk =
            self.restart.is_as_loaded && cx.saved_head().is_some_and(|it| it.split == own.split);
        let (Some(mut state), Some(view), false) =
            (self.held_state(cx), own.place.view, is_on_disk || cx.has_logged_state())
        else {
            return Save::Over(Ok(()));
        };
        if !cx.keeps_files() {
            return Save::failed(cx, Unsaved::NoDisk);
        }
        let has_place = place.is_some();
        let mut records = self.history.closed().map(|it| it.records()).unwrap_or_default();
        records.extend(self.recovery.salvage.records());
        if let Some((reached, role)) = place {
            if state.mark.view != reached {
                let mark = StateMark { view: reached, as_member: false };
                state = HeldState { mark, extent: Extent::Unstated, ..state };
            }
            records.extend(Record::of_messages(self.app.inbox.untaken_messages(), Record::Replay));
            records.extend(role);
        }
        let head = Head {
            version: Head::VERSION,
            view,
            is_hearsay: own.place.hearsay,
            saved_at_ms: self.restart.saved_at_ms.unwrap_or(cx.wall_clock().as_millis() as u64),
            state,
            split: own.split,
            has_place,
            server: own.server,
            backings: Default::default(),
            is_broken_off: false,
            is_outdated: false,
        };
        Save::Writing(Box::new(Saver::new(cx.now, head, records)))
    }

    /// For a leaver whose stay is over. Returns whether its save is, for better or worse.
    pub(super) fn step_save(&mut self, cx: &mut Context) -> bool {
        self.cancel_checkpoint(cx);
        // A log has all that this server has ever said. Its first checkpoint may only just have been finished.
        if cx.has_logged_state() {
            let has_failed = self.unsaved().is_some();
            if !cx.file().owes_a_checkpoint() {
                self.forgo_save(cx);
            } else if !has_failed {
                self.save = Save::failed(cx, Unsaved::WriteFailed);
            }
        } else if let Save::NotBegun = self.save {
            self.save = self.begin_save(cx, None);
        }
        let Save::Writing(saver) = &mut self.save else { return true };
        let is_superseded = (self.recovery.live_primary())
            .is_some_and(|it| it.members.len() > 1 && it.rank_of_server(cx.server()).is_none());
        let inbox = &mut self.app.inbox;
        let has_application = !self.departure.is_abandoned() && inbox.state().is_some();
        let Some(outcome) = saver.poll(cx, inbox, has_application, is_superseded) else {
            return false;
        };
        if outcome.is_ok() {
            info!(group = %cx.group(), with_place = saver.has_place(), "saved its state");
        }
        inbox.cut_short(cx.now);
        cx.offer_room();
        self.save = outcome.map_or_else(|why| Save::failed(cx, why), |()| Save::Over(Ok(())));
        true
    }
}
