//! What a server does with a saved file or a log: loading it if there is no primary, and resuming its place.
//!
//! A member resumes wedged in its last view, so to the others it was only paused. An ordinary flush
//! then restarts the group, in a view that lists the member under a new name.

use std::task::Poll;

use tracing::{error, info, warn};

use super::flush::Repair;
use super::installer::Installer;
use super::membership::Membership;
use super::recovery::{Clearance, Salvage};
use super::saved::{Loaded, Loader, Place, TrialRead};
use super::seeker::Seeker;
use super::store::Head;
use super::tail::Learnt;
use super::{Context, Group, Role};
use crate::name::Name;
use crate::note::Note;
use crate::storage::{FileError, ResumeQuestion};
use crate::time::Time;
use crate::timing::FILE_RETRY_INTERVAL;
use crate::view::{Member, View};
use crate::wire::{Reach, Saved, Stage, Standing};

#[derive(Default)]
pub(super) struct Restart {
    loader: Option<Box<Loader>>,
    trial_read: Option<TrialRead>,
    /// When to begin again, if the disk has failed during either.
    load_at: Option<Time>,
    /// When the application's state was saved, if it is from the file and has entered no view since.
    pub saved_at_ms: Option<u64>,
    /// Whether the file has all that this server holds and has said.
    pub is_as_loaded: bool,
    /// The new name of a member that has resumed, until it installs a view that lists it.
    pub name: Option<Member>,
    /// While that member may not vote yet.
    pub clearance: Option<Clearance>,
}

impl Restart {
    /// The application has taken a view or a reset.
    pub fn handle_new_state(&mut self) {
        (self.saved_at_ms, self.is_as_loaded) = (None, false);
    }

    pub fn end_stay(&mut self) {
        (self.name, self.clearance) = (None, None);
    }
}

impl Group {
    /// Takes up what the head of the saved file says, if there is one.
    pub fn open(&mut self, cx: &mut Context) {
        let Some(Head { view, is_hearsay, state, split, .. }) = cx.saved_head().cloned() else {
            return;
        };
        if self.history.note().legible().is_some_and(|note| note.identity != view.identity) {
            return self.set_saved_state_aside(cx);
        }
        match is_hearsay {
            true => self.history.hear_of(cx, &view),
            false => self.history.know(cx, &view),
        }
        self.recovery.restore(&state, split);
    }

    /// See [`Node::resume_question`](crate::Node::resume_question).
    pub fn resume_question(&self, cx: &Context) -> Poll<Option<ResumeQuestion>> {
        let Restart { clearance, name, .. } = &self.restart;
        match (clearance, name, self.history.newest()) {
            (Some(clearance), Some(name), Some(view)) if clearance.awaits_roll() => {
                Poll::Ready(Some(ResumeQuestion { member: name.clone(), note: Note::of(view) }))
            }
            _ if clearance.is_some() || self.has_yet_to_load(cx) => Poll::Pending,
            _ => Poll::Ready(None),
        }
    }

    pub fn pass_over(&mut self, asked: &ResumeQuestion, strangers: impl Iterator<Item = Name>) {
        if let Restart { clearance: Some(clearance), name: Some(name), .. } = &mut self.restart
            && *name == asked.member
        {
            clearance.pass_over(strangers);
            self.recovery.survey.hurry();
        }
    }

    /// Whether its only state is in the file.
    pub(super) fn has_yet_to_load(&self, cx: &Context) -> bool {
        matches!(self.role, Role::Seeker(_))
            && self.app.inbox.state().is_none()
            && cx.saved_head().is_some()
    }

    pub(super) fn has_failed_to_load(&self, cx: &Context) -> bool {
        self.restart.load_at.is_some() && (self.has_yet_to_load(cx) || self.has_more_in_its_log(cx))
    }

    /// What a standing says of a state that the application has loaded.
    pub(super) fn loaded_state(&self) -> Option<Saved> {
        let stage = match &self.restart.name {
            Some(_) if self.restart.clearance.is_some() => Stage::Asking,
            Some(name) if self.me() != Some(name) => Stage::Resumed,
            _ => Stage::Loaded,
        };
        Some(Saved { at_ms: self.restart.saved_at_ms?, stage })
    }

    pub(super) fn step_restart(&mut self, cx: &mut Context) -> bool {
        let trial_read = self.restart.trial_read.take();
        if cx.saved_head().is_none() {
            // A view that is not durable takes the log away, even from a member that is still asking.
            let is_asking = self.restart.clearance.is_some() && self.departure.asked_at().is_none();
            return is_asking && self.step_clearance(cx);
        }
        // For a member that has resumed, only a view that was decided since makes up for a lost write.
        cx.file().let_doubt_end(self.restart.name.is_none());
        if !cx.has_logged_state()
            && self.membership().is_some_and(Membership::has_outgrown_saved_state)
        {
            cx.file().delete();
        } else if self.departure.asked_at().is_some() {
            self.stop_loading(cx);
        } else if self.has_yet_to_load(cx) {
            return self.step_load(cx);
        } else if self.restart.clearance.is_some() {
            return self.step_clearance(cx);
        } else if self.recovery.survey.has_found_no_primary() && self.has_more_in_its_log(cx) {
            return self.go_back_to_log(cx, trial_read.unwrap_or_default());
        } else if self.recovery.survey.has_found_no_primary()
            && self.held_state(cx).is_none()
            && let Role::Learner(learner, _) = &mut self.role
        {
            // Its donor may never finish, and no epoch can begin until the file is loaded.
            return learner.withdraw();
        }
        false
    }

    /// Whether its stay ended so far ahead of the application that only the log leads to its last view, and
    /// no other server has a state from there.
    pub(super) fn has_more_in_its_log(&self, cx: &Context) -> bool {
        let is_needed = |reach: Reach| {
            !reach.is_reached && self.surveyed().all(|it| it.state_as_of() < Some(reach.view.id))
        };
        matches!(self.role, Role::Seeker(_))
            // A founder may count on the chunks that it has in memory.
            && !self.recovery.has_given_way()
            && self.restart.saved_at_ms.is_none()
            && cx.is_log_whole()
            && !cx.is_disk_failing()
            && self.app.inbox.is_drained()
            && self.reach(cx).is_some_and(is_needed)
    }

    /// The state in memory may be the last copy, so it goes only once the whole log has been read.
    fn go_back_to_log(&mut self, cx: &mut Context, mut trial_read: TrialRead) -> bool {
        if self.restart.load_at.is_some_and(|at| !cx.has_come(at)) {
            return false;
        }
        self.cancel_checkpoint(cx);
        match trial_read.poll(cx) {
            Ok(false) => {
                self.restart.trial_read = Some(trial_read);
                return false;
            }
            Ok(true) => {
                info!(group = %cx.group(), "goes back to its log, which has views that the application never read");
                self.drop_state(cx);
            }
            Err(FileError::Damaged(why)) => {
                error!(group = %cx.group(), why, "sets its damaged log aside, and keeps the state in memory");
                self.forget_retained_log(cx);
                cx.file().set_aside();
            }
            Err(FileError::Failed(_)) => self.restart.load_at = Some(cx.now + FILE_RETRY_INTERVAL),
        }
        true
    }

    fn step_load(&mut self, cx: &mut Context) -> bool {
        if self.restart.loader.is_none()
            && self.recovery.survey.has_found_no_primary()
            && self.restart.load_at.is_none_or(|at| cx.has_come(at))
        {
            info!(group = %cx.group(), "has found no primary, and loads its saved state");
            self.forget_retained_log(cx);
            self.restart.loader = Some(Box::default());
        }
        let Some(loader) = &mut self.restart.loader else { return false };
        match loader.poll(cx, &mut self.app.inbox) {
            Ok(None) => return false,
            Ok(Some((head, loaded))) => self.finish_load(cx, head, loaded),
            Err(FileError::Damaged(why)) => _ = self.fail_load(cx, &why),
            Err(FileError::Failed(_)) => {
                self.stop_loading(cx);
                self.restart.load_at = Some(cx.now + FILE_RETRY_INTERVAL);
            }
        }
        true
    }

    /// Returns whether it was loading.
    pub(super) fn stop_loading(&mut self, cx: &Context) -> bool {
        self.restart.loader.take().inspect(|_| self.app.inbox.cut_short(cx.now)).is_some()
    }

    /// Returns whether it was loading.
    pub(super) fn fail_load(&mut self, cx: &mut Context, why: &str) -> bool {
        let was_loading = self.stop_loading(cx);
        if was_loading {
            error!(group = %cx.group(), why, "cannot load its saved state, and sets the file aside");
            cx.file().set_aside();
        }
        was_loading
    }

    fn finish_load(
        &mut self,
        cx: &mut Context,
        head: Head,
        Loaded { closed, salvage, place }: Loaded,
    ) {
        // A log ends with the stay, where a saved file has what was kept of it.
        let was_dropped = place.is_none() && cx.has_logged_state();
        let is_in_stay = matches!(place, Some(Place::Member(..) | Place::Installer(_)));
        let saved_at_ms = Some(head.saved_at_ms);
        self.restart = Restart { saved_at_ms, is_as_loaded: true, ..Restart::default() };
        self.app.inbox.handle_load(head.state.mark, is_in_stay || was_dropped);
        self.recovery.salvage = salvage;
        self.history
            .restore_closed(cx, closed.filter(|_| !matches!(place, Some(Place::Learner(..)))));
        self.recovery.survey.hurry();
        info!(group = %cx.group(), as_of = %head.state.mark.view, "loaded its saved state");
        if was_dropped {
            self.end_stay(cx, Seeker::default());
        }
        let Some(place) = place else { return };
        let name = cx.new_member();
        self.role = match place {
            Place::Learner(view, streams) => {
                self.recovery.salvage = Salvage::default();
                let learnt = Learnt { view, fed: Some(streams.all_queued()), streams: *streams };
                return self.recovery.salvage.keep_learnt(learnt, None);
            }
            Place::Member(view, me, streams, votes) => {
                self.recovery.salvage.handle_install(view.id);
                let mut member = Membership::resume(cx, view, me, name.clone(), *streams, *votes);
                member.set_wanted(cx, self.wanted.as_ref(), &self.newcomers);
                Role::Member(Box::new(member))
            }
            Place::Installer(me) => {
                let closed = self.history.closed().expect("an installer has a decision");
                let repair = Repair::new(closed.decision());
                Role::Installer(Box::new(Installer::for_survivor(cx.now, me, repair, cx.now)))
            }
        };
        (self.restart.name, self.restart.clearance) = (Some(name), Some(Clearance::default()));
        // As a learner, it may have seen the group go on without it.
        let has_gone_on = self.history.newest().is_some_and(|newest| newest.id != head.view.id);
        if !cx.file().is_a_vote() || has_gone_on {
            self.give_up(cx);
        }
        self.continue_log(cx);
    }

    /// A saved file has no record of what the member says from now on, so it is spent first.
    fn step_clearance(&mut self, cx: &mut Context) -> bool {
        let own = self.standing(cx);
        let (Some(clearance), Some(view)) = (&mut self.restart.clearance, &own.place.view) else {
            return false;
        };
        let is_cleared = clearance.poll(cx, &own, view, &self.recovery.survey);
        if clearance.awaits_roll() {
            self.recovery.survey.await_roll();
        }
        // A stop from here on must save the place again, even if the disk has yet to answer.
        self.restart.is_as_loaded &= !is_cleared;
        let may_vote = is_cleared && (cx.has_logged_state() || cx.spend_file());
        if may_vote {
            info!(group = %cx.group(), view = view.id.number, "resumed its place");
            self.restart.clearance = None;
        }
        may_vote
    }

    /// It is about to learn from `primary`. A saved state that is no part of that history is kept for an
    /// operator, since it would otherwise be deleted, or be taken for an early state of the primary's.
    pub(super) fn make_way_for(&mut self, cx: &mut Context, own: &Standing, primary: &View) {
        self.stop_loading(cx);
        if own.saved_at_ms().is_some() && own.has_another_history_than(primary) {
            self.set_saved_state_aside(cx);
        }
    }

    fn set_saved_state_aside(&mut self, cx: &mut Context) {
        warn!(group = %cx.group(), "sets its saved state aside: the group was started or forced without it");
        self.drop_state(cx);
        cx.file().set_aside();
    }

    fn drop_state(&mut self, cx: &mut Context) {
        self.forget_retained_log(cx);
        self.app.inbox.disown_state();
        (self.recovery.salvage, self.restart) = (Salvage::default(), Restart::default());
    }
}
