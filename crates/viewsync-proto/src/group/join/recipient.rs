//! One learner, as its donor sees it: its snapshot, its feed, and when it is put forward.

use std::time::Duration;

use bytes::Bytes;
use tracing::debug;

use super::earlier::Earlier;
use super::feed::Feed;
use super::item::{Encoded, Item};
use super::throttle::Throttle;
use crate::action::{SnapshotError, SnapshotId};
use crate::chunk::cost_of;
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::settings::MAX_MESSAGE_BYTES;
use crate::time::Uptime;
use crate::view::{Member, View};
use crate::wire::{Report, Sponsored, Transfer};

pub(super) struct Recipient {
    pub transfer: u64,
    pub learner: Member,
    pub window_bytes: u64,
    /// Until the application has finished it.
    pub snapshot: Option<SnapshotId>,
    /// Whether the application waits to write more of that.
    pub is_awaited: bool,
    /// Whether it goes on from its own state.
    pub is_returning: bool,
    pub feed: Feed,
    /// The snapshot does not end before the last of these has been fed.
    pub earlier: Earlier,
    /// How much of the snapshot may always be on its way: a sixteenth of a window.
    step_bytes: usize,
    throttle: Throttle,
    has_held: bool,
    report: Report,
    heard_at: Uptime,
    /// Whether its application keeps up as well as its donor's does.
    is_fit: bool,
    pub on_probation_since: Option<Uptime>,
    is_sponsored: bool,
}

impl Recipient {
    /// `first` is what the feed begins with.
    pub fn new(
        cx: &Context,
        transfer: u64,
        learner: Member,
        window_bytes: u64,
        first: impl IntoIterator<Item = Encoded>,
    ) -> Recipient {
        let (mut feed, usual) = (Feed::new(window_bytes), cx.settings().feed_bytes() / 2);
        first.into_iter().for_each(|item| feed.push(item));
        Recipient {
            transfer,
            learner,
            window_bytes,
            snapshot: None,
            is_awaited: false,
            is_returning: false,
            // A retained log may be longer than a feed, and that is no reason to stop the senders.
            throttle: Throttle::new(cx.uptime(), usual.max(feed.backlog_bytes() + usual / 2)),
            feed,
            earlier: Earlier::default(),
            step_bytes: (window_bytes.min(cx.settings().window_bytes()) / 16).max(1) as usize,
            has_held: false,
            report: Report::default(),
            heard_at: cx.uptime(),
            is_fit: true,
            on_probation_since: None,
            is_sponsored: false,
        }
    }

    pub fn record(&mut self, item: &Encoded) {
        self.throttle.count_traffic(cost_of(item.1.len()));
        self.feed.push(item.clone());
    }

    /// If the donor must deliver nothing for its sake, until when at most.
    pub fn holds_until(&self) -> Option<Uptime> {
        self.throttle.holds_until(self.feed.backlog_bytes(), self.feed.lag_bytes())
    }

    /// It may hold the group up for as long as a silent member may.
    fn timeout(&self, cx: &Context) -> Duration {
        cx.timing().timeout_for_learner(cx.lateness(), cx.distance(&self.learner.server))
    }

    /// A slow learner would only be evicted again. But in an overloaded group all are slow, and it must still
    /// be able to regain a member.
    pub fn handle_report(&mut self, cx: &Context, report: Report, is_group_overloaded: bool) {
        let progress = self.feed.handle_report(&report);
        self.is_fit = !report.strained || is_group_overloaded;
        let (taken_bytes, is_idle) = match report.is_eligible {
            _ if !self.is_fit => (0, false),
            true => (progress.replayed_bytes, self.feed.lag_bytes() == 0),
            false => (progress.received_bytes, self.feed.bytes() == 0),
        };
        let loaded_bytes = report.loaded_bytes.saturating_sub(self.report.loaded_bytes);
        let work_bytes = taken_bytes.saturating_add(loaded_bytes);
        self.throttle.count_work(cx.uptime(), cx.timing(), self.timeout(cx), work_bytes);
        if is_idle {
            self.throttle.excuse(cx.uptime());
        }
        if report.is_eligible && (self.is_fit || self.throttle.has_ceiling()) {
            self.on_probation_since.get_or_insert(cx.uptime());
        } else {
            self.restart_probation();
        }
        (self.report, self.heard_at) = (report, cx.uptime());
    }

    fn restart_probation(&mut self) {
        self.on_probation_since = None;
        self.throttle.lift_ceiling();
    }

    /// Its view has ended without it. If it was passed over, trying again at once would be a storm of views.
    pub fn handle_decision(&mut self) {
        if std::mem::take(&mut self.is_sponsored) {
            self.restart_probation();
        }
    }

    /// After its probation, brings it level and puts it forward. `probation` is `None` if the view would not
    /// admit it. Returns whether it is put forward.
    pub fn review(
        &mut self,
        cx: &Context,
        view: &View,
        streams: &Streams,
        probation: Option<Duration>,
    ) -> bool {
        self.feed_earlier();
        self.earlier.review(streams);
        // Only a report ends probation, since a learner that is stalled cannot say that it is behind.
        let is_proven = (self.on_probation_since.zip(probation))
            .is_some_and(|(since, probation)| self.heard_at >= since + probation);
        let (lag, level) = (self.feed.lag_bytes(), streams.history_limit_bytes() as u64 / 2);
        let is_ready = probation.is_some() && self.position_in(view).is_some();
        self.is_sponsored &= is_ready;
        if is_proven && !self.is_sponsored {
            self.is_sponsored = is_ready && self.is_fit && lag <= level;
            let ceiling = level.saturating_sub(self.feed.largest_bytes() as u64);
            match self.is_sponsored {
                true => self.throttle.hold_for_flush(cx.uptime(), ceiling),
                false => self.throttle.close_in(cx.uptime(), cx.timing(), lag),
            }
        }
        if !self.throttle.review(cx.uptime(), self.timeout(cx)) && self.throttle.has_ceiling() {
            self.restart_probation();
        }
        self.is_sponsored
    }

    fn position_in(&self, view: &View) -> Option<&Vec<u64>> {
        let (id, position) = self.report.ready.as_ref()?;
        (*id == view.id && position.len() == view.members.len()).then_some(position)
    }

    pub fn sponsored(&self, view: &View) -> Option<Sponsored> {
        let position = self.position_in(view).filter(|_| self.is_sponsored)?.clone();
        Some(Sponsored { member: self.learner.clone(), position, window_bytes: self.window_bytes })
    }

    /// Returns whether it is still fed. `room_bytes` is all that the budget has for its feed.
    pub fn poll(&mut self, cx: &mut Context, room_bytes: usize) -> bool {
        let backlog_bytes = self.feed.backlog_bytes().saturating_sub(self.feed.largest_bytes());
        let behind = self.throttle.is_outrun(backlog_bytes);
        if behind {
            cx.send_transfer(&self.learner.server, self.transfer, Transfer::Outrun);
        }
        let is_lost = cx.has_crashed(&self.learner)
            || cx.uptime() - self.heard_at > cx.timing().learner_timeout();
        if behind || is_lost || backlog_bytes > room_bytes {
            debug!(learner = %self.learner, behind, is_lost, "gave up on a learner");
            return false;
        }
        if let Some(until) = self.holds_until() {
            cx.has_waited_until(until);
            if !std::mem::replace(&mut self.has_held, true) {
                debug!(learner = %self.learner, "slowed down for a learner");
            }
        }
        self.feed.transmit(cx, &self.learner.server, self.transfer);
        true
    }
}

/// The snapshot.
impl Recipient {
    /// Goes only as fast as the learner receives, since each item is a copy.
    pub fn feed_earlier(&mut self) {
        while self.feed.preamble_bytes() <= 2 * self.step_bytes
            && let Some((sender, chunk)) = self.earlier.pop()
        {
            self.feed.push(Item::Earlier(sender, chunk).encode());
            self.end_snapshot_if_whole();
        }
    }

    /// All the donor's `snapshots` share a quarter of a window.
    pub fn has_room_for_part(&self, snapshots: usize) -> bool {
        let most = (4 * self.step_bytes / snapshots).max(self.step_bytes);
        self.feed.parts_bytes() < self.feed.fair_parts_bytes().clamp(self.step_bytes, most)
    }

    pub fn write_snapshot(&mut self, part: Bytes, snapshots: usize) -> Result<(), SnapshotError> {
        if part.len() > MAX_MESSAGE_BYTES {
            return Err(SnapshotError::TooLarge);
        } else if !self.has_room_for_part(snapshots) {
            self.is_awaited = true;
            return Err(SnapshotError::Full);
        }
        self.feed.push(Item::Part(part).encode());
        Ok(())
    }

    pub fn finish_snapshot(&mut self) {
        self.snapshot = None;
        self.end_snapshot_if_whole();
    }

    fn end_snapshot_if_whole(&mut self) {
        if self.snapshot.is_none() && self.earlier.is_empty() {
            self.feed.push(Item::End.encode());
        }
    }
}
