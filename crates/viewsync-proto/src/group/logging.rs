//! Keeping a durable group's log in step with this server's role, and telling the role what is on disk.
//!
//! The log is a checkpoint, and then whatever the role has come to hold or undertaken since. Where it cannot
//! follow on, as when a learner takes a snapshot or an epoch begins, it is broken off and a new checkpoint starts
//! it afresh. Until that is written, a restart finds the old state with no place.

mod head_start;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tracing::{debug, warn};

use self::head_start::HeadStart;
use super::saved::Saver;
use super::store::{Head, Kind, Position, Record};
use super::stream::Logged;
use super::{Context, Group, Role};
use crate::action::{SnapshotError, SnapshotId};
use crate::storage::FileRequest;
use crate::time::Time;
use crate::timing::{FILE_RETRY_INTERVAL, Timing};
use crate::view::ViewId;
use crate::wire::{Ballot, Extent, HeldState, StateMark};

/// How exactly a log knows the age of its state.
const CLOCK_STEP_MS: u64 = 1000;
/// The most that one wait adds to what is usual for a disk, so that a hang does not excuse the next.
const USUAL_WAIT_STEP: Duration = Duration::from_millis(250);
/// A record may wait for the append before its own, and both may be slower than usual.
const USUAL_WAITS_ALLOWED: u32 = 3;

#[derive(Default)]
pub(super) struct Logging {
    /// False for a group that has never had to do with a log, which then pays nothing.
    is_on: bool,
    head_start: HeadStart,
    /// `None` while the log does not follow on to this server's state.
    logged_view: Option<LoggedView>,
    checkpoint: Option<Box<Saver>>,
    /// Whether the log had no other when that was begun.
    is_first: bool,
    checkpoints: u64,
    retry_at: Time,
    /// What the member held as each position was reached, and when that was.
    unsynced: VecDeque<(Position, Vec<u64>, Time)>,
    /// About the longest that one of those has lately waited. A mean would be passed too often by chance.
    usual_wait: Duration,
    clock_ms: u64,
}

/// What the log has of its last view.
struct LoggedView {
    view: ViewId,
    /// `None` for a learner, whose chunks come by way of its tails.
    streams: Option<Logged>,
    /// The ballots promised and accepted.
    ballots: [Option<Ballot>; 2],
}

impl Logging {
    pub fn is_on(&self) -> bool {
        self.is_on || self.has_head_start()
    }

    pub fn has_head_start(&self) -> bool {
        self.head_start == HeadStart::Running
    }

    fn is_held_unfinished(&self) -> bool {
        self.checkpoint.as_ref().is_some_and(|it| it.is_held_unfinished())
    }

    pub fn is_asking_for(&self, id: SnapshotId) -> bool {
        self.checkpoint.as_ref().is_some_and(|it| it.is_asking_for(id))
    }

    pub fn write_snapshot(&mut self, id: SnapshotId, part: Bytes) -> Result<(), SnapshotError> {
        self.checkpoint.as_mut().ok_or(SnapshotError::Cancelled)?.write_snapshot(id, part)
    }

    pub fn end_snapshot(&mut self, id: SnapshotId, is_whole: bool) {
        self.checkpoint.iter_mut().for_each(|it| it.end_snapshot(id, is_whole));
    }

    /// A learner says nothing that waits for its disk, but it would as a member. Returns since when.
    fn time_syncs(&mut self, cx: &mut Context) -> Option<Time> {
        let (now, log) = (cx.now, &cx.file().log);
        if self.unsynced.back().is_none_or(|(at, ..)| *at != log.end()) {
            self.unsynced.push_back((log.end(), Vec::new(), now));
        }
        let synced = self.unsynced.partition_point(|(at, ..)| log.has_synced(*at));
        self.unsynced.drain(..synced);
        self.unsynced.front().map(|(.., since)| *since)
    }

    fn is_in(&self, view: ViewId) -> bool {
        self.logged_view.as_ref().is_some_and(|it| it.view == view)
    }
}

fn usual_wait_after(usual: Duration, wait: Duration) -> Duration {
    wait.clamp(usual * 15 / 16, usual + USUAL_WAIT_STEP)
}

/// The moves between roles.
impl Group {
    /// This server is about to take on a state that does not follow from the log's.
    pub(super) fn break_log(&mut self, cx: &mut Context) {
        if self.logging.logged_view.is_some() || cx.is_log_whole() {
            cx.file().append(Record::Break);
        }
        self.forget_retained_log(cx);
    }

    pub(super) fn forget_retained_log(&mut self, cx: &mut Context) {
        self.cancel_checkpoint(cx);
        self.tails.stop_recording();
        (self.logging.logged_view, self.logging.unsynced) = Default::default();
    }

    /// The role has just been loaded. If that was from the log, the log goes on from there.
    pub(super) fn continue_log(&mut self, cx: &Context) {
        self.logging.is_on |= cx.has_logged_state();
        if let Role::Member(member) = &mut self.role
            && member.view().configuration.durable
        {
            member.await_disk(cx.now);
            self.logging.is_on = true;
        }
        let (view, streams, ballots) = match (&self.role, self.history.closed()) {
            _ if !cx.is_log_whole() => return,
            (Role::Member(member), _) => (member.view(), Some(member.streams()), member.ballots()),
            (Role::Installer(_), Some(it)) => (it.view(), it.streams(), [None; 2]),
            _ => return,
        };
        let (view, streams) = (view.id, streams.map(Logged::of));
        self.logging.logged_view = Some(LoggedView { view, streams, ballots });
    }

    /// Call as a learner's feed begins. If it returns in the log's own view, it needs no checkpoint.
    pub(super) fn log_feed_start(&mut self, cx: &mut Context, returns_in: Option<ViewId>) {
        let Some(view) = returns_in.filter(|&it| self.logging.is_in(it) && cx.is_log_whole())
        else {
            return self.break_log(cx);
        };
        cx.file().append(self.tails.marks());
        self.tails.start_recording().into_iter().for_each(|record| cx.file().append(record));
        self.logging.logged_view = Some(LoggedView { view, streams: None, ballots: [None; 2] });
    }

    /// Call as a member's view has been closed.
    pub(super) fn log_decision(&mut self, cx: &mut Context) {
        self.log_news(cx);
        if let Some(closed) = self.history.closed().filter(|it| self.logging.is_in(it.view().id)) {
            cx.file().append(Record::Decided(Box::new(closed.decision().clone())));
        }
    }

    /// Call as a view has been installed.
    pub(super) fn log_view(&mut self, cx: &mut Context) {
        let is_durable = self.membership().is_some_and(|it| it.view().configuration.durable);
        if !is_durable && !self.logging.has_head_start() {
            return self.end_log(cx);
        }
        self.log_news(cx);
        self.log_entry(cx);
        if is_durable && let Role::Member(member) = &mut self.role {
            member.await_disk(cx.now);
            self.logging.is_on = true;
            self.logging.unsynced.clear();
            self.end_head_start(cx);
        }
    }

    fn log_entry(&mut self, cx: &mut Context) {
        let (Role::Member(member), Some(logged_view), Some(closed)) =
            (&self.role, &mut self.logging.logged_view, self.history.closed())
        else {
            return;
        };
        if logged_view.streams.is_none() {
            closed.records().into_iter().for_each(|record| cx.file().append(record));
        }
        cx.file().append(Record::Entered(member.view().clone(), member.has_resumed()));
        let streams = Some(Logged::of(member.streams()));
        *logged_view = LoggedView { view: member.view().id, streams, ballots: [None; 2] };
    }

    /// The log will have no record of what is said in this view, so nothing is until it has gone.
    fn end_log(&mut self, cx: &mut Context) {
        if self.logging.is_on || cx.has_logged_state() {
            self.break_log(cx);
            cx.file().remove_log(FileRequest::Delete);
            self.logging.is_on = true;
            if let Role::Member(member) = &mut self.role {
                member.await_disk(cx.now);
            }
        }
    }
}

impl Group {
    /// Whether it is a member whose disk does not yet have its view, with the state that leads there.
    pub fn is_view_unsynced(&self) -> bool {
        self.membership().is_some_and(|member| member.unsynced_since().is_some())
    }

    pub fn disk_lag(&self, now: Time) -> Duration {
        let wait = self.app.inbox.disk_busy_since.map_or(Duration::ZERO, |since| now - since);
        wait.saturating_sub(USUAL_WAITS_ALLOWED * self.logging.usual_wait)
    }

    /// Whether only its own disk can be giving it a state.
    pub fn has_no_donor(&self) -> bool {
        matches!(self.role, Role::Seeker(_))
    }

    /// Returns whether the role has anything new to act on.
    pub(super) fn step_log(&mut self, cx: &mut Context) -> bool {
        if self.step_head_start(cx) {
            return true;
        }
        let learns_durably =
            matches!(&self.role, Role::Learner(it, _) if it.view().configuration.durable);
        self.logging.is_on |= learns_durably;
        if !self.logging.is_on {
            return false;
        } else if self.logging.logged_view.is_some() && cx.file().log.is_failing() {
            warn!(group = %cx.group(), "gave up its place: its log cannot be written");
            self.break_log(cx);
            self.give_up(cx);
            return true;
        }
        self.log_news(cx);
        let split = self.recovery.split();
        if cx.file().logged_head().is_some_and(|it| it.split.as_ref() != split) {
            cx.file().append(Record::Split(split.cloned()));
        }
        let is_durable = self.membership().is_some_and(|it| it.view().configuration.durable);
        if (is_durable || learns_durably) && self.is_checkpoint_due(cx) {
            self.begin_checkpoint(cx);
        }
        self.poll_checkpoint(cx);
        self.release_synced(cx)
    }

    /// Adds whatever the role has come to hold or undertaken since the last call.
    pub(super) fn log_news(&mut self, cx: &mut Context) {
        let Some(logged_view) = &mut self.logging.logged_view else { return };
        let (clock_ms, file) = (cx.wall_clock().as_millis() as u64, cx.file());
        let before = file.log.end();
        self.tails.take_records().for_each(|record| file.append(record));
        let member = match &self.role {
            Role::Member(member) if member.view().id == logged_view.view => Some(member),
            _ => None,
        };
        let closed = self.history.closed().filter(|it| it.view().id == logged_view.view);
        let streams = member.map(|it| it.streams()).or_else(|| closed?.streams());
        if let Some((logged, streams)) = logged_view.streams.as_mut().zip(streams) {
            logged.catch_up(streams, |record| file.append(record));
        }
        if let Some(member) = member.filter(|it| it.ballots() != logged_view.ballots) {
            logged_view.ballots = member.ballots();
            file.append(Record::Voted(Box::new(member.votes())));
        }
        if file.log.end() > before && clock_ms.abs_diff(self.logging.clock_ms) >= CLOCK_STEP_MS {
            self.logging.clock_ms = clock_ms;
            file.append(Record::Clock(clock_ms));
        }
    }

    /// Nobody counts a chunk before a wave has carried it. So one that waits for a wave shares that wave's sync.
    /// Returns whether all that is unsent waits so.
    fn put_off_posts(&self, cx: &mut Context) -> bool {
        let (log, syncing) = (&mut cx.file().log, self.logging.unsynced.back());
        let held = syncing.map(|(_, held, _)| &held[..]);
        log.put_off(
            syncing.is_none_or(|(at, ..)| log.has_sent(*at))
                && self.departure.asked_at().is_none()
                && self.membership().is_some_and(|it| it.has_only_posts_beyond(held)),
        )
    }

    /// Tells the member how much is on disk. Returns whether that lets it do anything.
    fn release_synced(&mut self, cx: &mut Context) -> bool {
        let has_no_state_yet = self.checkpoint_view().is_none();
        let is_put_off = self.put_off_posts(cx);
        let Group { role: Role::Member(member), logging, app, donor, .. } = self else {
            let is_learning = matches!(self.role, Role::Learner(..)) && cx.is_log_whole();
            self.app.inbox.disk_busy_since =
                is_learning.then(|| self.logging.time_syncs(cx)).flatten();
            return false;
        };
        if !member.view().configuration.durable {
            logging.is_on = member.awaits_disk() && !cx.spend_file();
            app.inbox.disk_busy_since = member.unsynced_since().filter(|_| logging.is_on);
            return !logging.is_on && member.stop_awaiting_disk(cx, donor);
        }
        let is_whole = logging.logged_view.is_some() && cx.is_log_whole();
        let (now, log) = (cx.now, &cx.file().log);
        let is_recorded = logging.unsynced.back().is_some_and(|(at, ..)| *at == log.end());
        let is_waiting = member.has_unsynced() || !log.has_synced_votes();
        if logging.logged_view.is_some() && !is_recorded && is_waiting && !is_put_off {
            logging.unsynced.push_back((log.end(), member.streams().all_held(), now));
        }
        // To the others that is a slow disk. A full one is its own bound, and must take what would shrink the state.
        let is_held = log.is_overlong && !log.is_full && member.unsynced_since().is_none();
        let counts = is_whole && !is_held;
        let synced = logging.unsynced.iter().take_while(|(at, ..)| counts && log.has_synced(*at));
        let (count, may_vote) = (synced.count(), is_whole && log.has_synced_votes());
        if let Some((.., since)) = logging.unsynced.front().filter(|_| count > 0) {
            logging.usual_wait = usual_wait_after(logging.usual_wait, now - *since);
        }
        if let Some((_, held, _)) = logging.unsynced.drain(..count).next_back() {
            member.handle_synced(&held);
        }
        let oldest = logging.unsynced.front().map(|(.., since)| *since);
        app.inbox.disk_busy_since =
            member.unsynced_since().filter(|_| !has_no_state_yet).or(oldest);
        // Its application can get a state only from a view, which may take its votes. A crash makes it
        // a server with no state, which never resumes.
        let has_spoken = (may_vote || has_no_state_yet) && member.speak(cx, donor);
        has_spoken || count > 0
    }
}

/// Checkpoints.
impl Group {
    /// The role's view, if the application's state leads there by replays alone. Those tell of no views, and
    /// an application must hear how each of its epochs began.
    fn checkpoint_view(&self) -> Option<ViewId> {
        let state = self.app.inbox.state()?;
        match &self.role {
            Role::Member(member) => Some(member.view().id),
            Role::Learner(learner, _) if self.tails.is_applied() => Some(learner.view().id),
            _ => None,
        }
        .filter(|view| view.epoch == state.view.epoch)
    }

    fn is_checkpoint_due(&mut self, cx: &mut Context) -> bool {
        self.logging.checkpoint.is_none()
            && (self.logging.logged_view.is_none() || cx.file().log.wants_checkpoint)
            && cx.keeps_files()
            && self.restart.clearance.is_none()
            && !self.departure.is_abandoned()
            && !cx.file().log.is_failing()
            && cx.has_come(self.logging.retry_at)
    }

    fn begin_checkpoint(&mut self, cx: &mut Context) {
        let (now, inbox) = (cx.now, &self.app.inbox);
        let Some((id, state)) = self.checkpoint_view().zip(self.held_state(cx)) else { return };
        if !cx.file().may_begin_checkpoint(now) {
            return;
        }
        let (view, records, logged_view) = match &self.role {
            Role::Member(member) => {
                // Its own view's stay in the streams, since a cut may yet leave them out.
                let earlier = inbox.untaken_messages().filter(|it| it.view().id != id);
                let mut records = Record::of_messages(earlier, Record::Replay);
                records.extend(self.history.closed().into_iter().flat_map(|it| it.records()));
                records.extend(member.records(inbox.untaken_chunks(id)));
                let streams = Some(Logged::of(member.streams()));
                (
                    member.view(),
                    records,
                    LoggedView { view: id, streams, ballots: member.ballots() },
                )
            }
            Role::Learner(learner, _) => {
                let mut records = Record::of_messages(inbox.untaken_messages(), Record::Replay);
                records.extend(self.tails.start_recording());
                (
                    learner.view(),
                    records,
                    LoggedView { view: id, streams: None, ballots: [None; 2] },
                )
            }
            Role::Seeker(_) | Role::Installer(_) | Role::Left => return,
        };
        let as_member = logged_view.streams.is_some();
        let mark = StateMark { view: id, as_member };
        let head = Head {
            version: Head::VERSION,
            view: view.clone(),
            is_hearsay: !as_member,
            state: HeldState { mark, extent: Extent::Unstated, ..state },
            saved_at_ms: cx.wall_clock().as_millis() as u64,
            split: self.recovery.split().cloned(),
            has_place: as_member,
            server: cx.server().clone(),
            backings: cx.file().backings().clone(),
            is_broken_off: false,
            is_outdated: false,
        };
        debug!(group = %cx.group(), "began a checkpoint");
        let logging = &mut self.logging;
        (logging.checkpoints, logging.is_first) = (logging.checkpoints + 1, !cx.is_log_whole());
        let saver = Saver::checkpoint(cx, &mut self.app.inbox, logging.checkpoints, head, records);
        logging.checkpoint = Some(Box::new(saver));
        logging.logged_view.get_or_insert(logged_view);
    }

    fn poll_checkpoint(&mut self, cx: &mut Context) {
        let Some(saver) = &mut self.logging.checkpoint else { return };
        let has_application = !self.departure.is_abandoned();
        let outcome = saver.poll(cx, &mut self.app.inbox, has_application, true);
        if let Role::Member(member) = &self.role
            && let Some(began) = member.unsynced_since().filter(|_| self.logging.is_first)
        {
            self.app.inbox.checkpoint_moved_at = saver.progressed_at();
            let is_written = outcome == Some(Ok(()));
            self.app.inbox.disk_excused_until = cx.timing().first_checkpoint_excused_until(
                began,
                saver.progressed_at(),
                is_written,
            );
        }
        let Some(outcome) = outcome else { return };
        self.drop_checkpoint(cx);
        let Err(why) = outcome else { return debug!(group = %cx.group(), "wrote a checkpoint") };
        warn!(group = %cx.group(), %why, "could not write a checkpoint");
        self.journal.catch_ups += u64::from(matches!(self.role, Role::Learner(..)));
        self.logging.retry_at = cx.now + FILE_RETRY_INTERVAL;
        if !cx.is_log_whole() {
            self.break_log(cx);
        }
    }

    pub fn cancel_checkpoint(&mut self, cx: &mut Context) {
        if self.logging.checkpoint.is_some() {
            cx.file().cancel_write(Kind::Log);
            self.drop_checkpoint(cx);
        }
    }

    fn drop_checkpoint(&mut self, cx: &mut Context) {
        (self.logging.checkpoint, self.app.inbox.checkpoint_request) = (None, None);
        cx.offer_room();
    }
}

impl Timing {
    /// Every member of a new epoch must write the whole state before it acknowledges anything, so a slower machine is
    /// seconds behind the rest with nothing wrong. A checkpoint that has got somewhere is given as long again, for up to
    /// 5 s in all. So is one that is written, since the sends that have waited for it then come all at once.
    fn first_checkpoint_excused_until(self, began: Time, moved_at: Time, is_written: bool) -> Time {
        let cap = if is_written { moved_at } else { began } + 50 * self.tick;
        cap.min(moved_at + (moved_at - began))
    }
}
