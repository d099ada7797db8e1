//! A member of a durable view says nothing before it is on its disk.

use super::Membership;
use crate::group::context::Context;
use crate::group::disk::Disk;
use crate::group::join::Donor;
use crate::time::Time;
use crate::wire::Ballot;

impl Membership {
    /// From now on its acknowledgements wait for [`Membership::handle_synced`], and its votes for
    /// [`Membership::speak`].
    pub fn await_disk(&mut self, now: Time) {
        self.disk = Some(Disk::new(now));
        self.streams.mark_synced(&self.streams.all_held());
    }

    pub fn awaits_disk(&self) -> bool {
        self.disk.is_some()
    }

    /// Returns whether it had been waiting.
    pub fn stop_awaiting_disk(&mut self, cx: &mut Context, donor: &Donor) -> bool {
        self.handle_synced(&vec![u64::MAX; self.streams.len()]);
        let Some(disk) = self.disk.take() else { return false };
        disk.unsaid.into_iter().for_each(|(to, vote)| _ = self.say(cx, donor, to, vote));
        true
    }

    /// When it installed the view, if that is not on disk yet.
    pub fn unsynced_since(&self) -> Option<Time> {
        self.disk.as_ref()?.view_unsynced_since
    }

    pub fn has_unsynced(&self) -> bool {
        let is_ahead = |sender| self.streams.held(sender) > self.streams.synced(sender);
        self.unsynced_since().is_some() || (0..self.streams.len()).any(is_ahead)
    }

    /// Whether all that is neither synced nor `syncing` waits for a wave that has been promised.
    pub fn has_only_posts_beyond(&self, syncing: Option<&[u64]>) -> bool {
        let is_post = |sender| {
            let asked = syncing.and_then(|it| it.get(sender).copied());
            let asked = asked.unwrap_or_else(|| self.streams.synced(sender));
            asked >= self.streams.held(sender) || self.spread.awaits_wave(sender, asked + 1)
        };
        self.is_steady() && (0..self.streams.len()).all(is_post)
    }

    /// The ballots that it has promised and accepted, as far as its log needs them. An acceptance would wait behind the
    /// sync of a needless record.
    pub fn ballots(&self) -> [Option<Ballot>; 2] {
        let is_needed = |it: &Ballot| *it > Ballot::LAST_UNSYNCED || !self.view.outruns_disks();
        [
            self.acceptor.promised().map(|it| it.0).filter(is_needed),
            self.acceptor.accepted().map(|it| it.0),
        ]
    }

    /// The view is on disk, and so are the chunks up to these.
    pub fn handle_synced(&mut self, lasts: &[u64]) {
        let Some(disk) = &mut self.disk else { return };
        self.streams.mark_synced(lasts);
        if self.view.outruns_disks() {
            self.streams.deliver_unsynced();
        }
        if disk.view_unsynced_since.take().is_some() && self.has_taken_view {
            self.streams.mark_view_delivered();
        }
    }

    /// All that it has undertaken is on disk. Returns whether anything was waiting for that.
    pub fn speak(&mut self, cx: &mut Context, donor: &Donor) -> bool {
        let Some(disk) = &mut self.disk else { return false };
        let was_waiting = !std::mem::replace(&mut disk.has_spoken, true) || !disk.unsaid.is_empty();
        let unsaid = std::mem::take(&mut disk.unsaid);
        unsaid.into_iter().for_each(|(to, vote)| _ = self.say(cx, donor, to, vote));
        was_waiting
    }
}
