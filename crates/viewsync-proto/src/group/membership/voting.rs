//! A member's votes in its view's flush.

use std::mem::discriminant;

use tracing::warn;

use super::Membership;
use crate::group::context::Context;
use crate::group::disk::Room;
use crate::group::flush::offer;
use crate::group::join::Donor;
use crate::group::stream::Streams;
use crate::ranks::{Rank, Ranks};
use crate::wire::{Ballot, InView, Malformed, Promise, Want};

impl Membership {
    pub(super) fn handle_vote(
        &mut self,
        cx: &mut Context,
        donor: &Donor,
        from: Rank,
        vote: InView,
    ) -> Result<(), Malformed> {
        let (from, is_anothers_request) = match vote {
            // It may have come through a relay.
            InView::Prepare(Ballot { coordinator, .. })
            | InView::Accept(Ballot { coordinator, .. }, _) => {
                (coordinator, coordinator != self.me)
            }
            _ => (from, false),
        };
        let is_member = from < self.view.members.len();
        let answer = match vote {
            InView::Prepare(ballot) | InView::Accept(ballot, _)
                if is_member
                    && self.has_resumed()
                    && self.view.outruns_disks()
                    && ballot <= Ballot::LAST_UNSYNCED =>
            {
                Some(InView::Outbid(Ballot::LAST_UNSYNCED))
            }
            InView::Prepare(ballot) if is_member => {
                self.coordinator.observe(cx, ballot);
                Some(match self.acceptor.promise(cx, &self.view, ballot) {
                    Ok(()) => {
                        self.offer_own_chunks(cx, from);
                        self.desired_configs.handle_promise();
                        InView::Promise(ballot, Box::new(self.promise(cx, donor, ballot)))
                    }
                    Err(higher) => InView::Outbid(higher),
                })
            }
            InView::Accept(ballot, proposal) if is_member && self.could_end_with(&proposal) => {
                self.coordinator.observe(cx, ballot);
                self.acceptor.consider(cx, &self.view, ballot, *proposal).err().map(InView::Outbid)
            }
            InView::Promise(ballot, promise)
                if promise.fits(&self.view)
                    && promise
                        .resumed_as
                        .iter()
                        .all(|it| it.server == self.view.members[from].server)
                    && promise.accepted.iter().all(|(_, it)| self.could_end_with(it)) =>
            {
                let stale = self.coordinator.handle_promise(from, ballot, *promise);
                self.dismiss(cx, stale);
                None
            }
            InView::Accepted { ballot, has_resumed } => {
                self.coordinator.handle_accepted(from, ballot, has_resumed);
                None
            }
            InView::Outbid(ballot) => {
                self.coordinator.observe(cx, ballot);
                None
            }
            _ => return Err(Malformed("a message does not fit its view")),
        };
        if self.is_wedged() {
            self.streams.wedge();
        }
        // A review would hold up the flush. Another's request leads at most to this member's own turn.
        let can_wait =
            is_anothers_request || self.coordinator.needs_more_answers(cx.now, &self.view);
        self.review_at = self.review_at.min(cx.now + self.awaited_after * can_wait.into());
        answer.map_or(Ok(()), |answer| self.send_vote(cx, donor, from, answer))
    }

    /// These members have resumed from old files, and can never have the whole of this view.
    pub(super) fn dismiss(&mut self, cx: &mut Context, stale: Ranks) {
        for rank in stale.iter() {
            let server = &self.view.members[rank].server;
            warn!(group = %cx.group(), %server, "a member has resumed from an old copy of its file");
            match &mut self.resumed {
                Some(resumed) if rank == self.me => resumed.is_stale = true,
                _ => cx.send_to_rank(&self.view, rank, InView::Superseded),
            }
        }
    }

    pub(super) fn send_vote(
        &mut self,
        cx: &mut Context,
        donor: &Donor,
        to: Rank,
        vote: InView,
    ) -> Result<(), Malformed> {
        let waits = !matches!(&vote, InView::Promise(_, it) if it.synced.is_some());
        let Some(disk) = self.disk.as_mut().filter(|_| waits) else {
            return self.say(cx, donor, to, vote);
        };
        // Each asker needs only the latest answer of a kind.
        disk.unsaid.retain(|(rank, it)| (*rank, discriminant(it)) != (to, discriminant(&vote)));
        disk.unsaid.push((to, vote));
        Ok(())
    }

    pub(super) fn say(
        &mut self,
        cx: &mut Context,
        donor: &Donor,
        to: Rank,
        vote: InView,
    ) -> Result<(), Malformed> {
        if to == self.me {
            return self.handle_vote(cx, donor, to, vote);
        }
        cx.send_to_rank(&self.view, to, vote);
        Ok(())
    }

    /// Any chunk that is still on its way is held by its sender. So these let a coordinator hold
    /// the whole cut, a dead sender's chunks aside, without asking.
    pub(super) fn offer_own_chunks(&self, cx: &mut Context, coordinator: Rank) {
        let first = self.spread.held_by(&self.streams, coordinator).max(Streams::VIEW_CHUNK) + 1;
        let want = Want { sender: self.me, first, last: self.streams.held(self.me) };
        offer(cx, &self.view, &self.streams, coordinator, &[want]);
    }

    fn promise(&self, cx: &Context, donor: &Donor, ballot: Ballot) -> Promise {
        let goes_unsynced = self.view.outruns_disks()
            && ballot <= Ballot::LAST_UNSYNCED
            && self.unsynced_since().is_none();
        let senders = 0..self.streams.len();
        Promise {
            held: self.streams.all_held(),
            discarded: self.streams.all_discarded(),
            accepted: self.acceptor.accepted().cloned(),
            learners: donor.sponsored(&self.view),
            leaving: self.leaving || self.room == Room::MustLeave,
            has_taken_view: self.has_taken_view,
            desired: self.desired_configs.own().cloned(),
            window_bytes: donor.window_bytes(cx),
            resumed_as: self.resumed.as_ref().map(|it| it.name.clone()),
            delivered_before: self.delivered_before,
            has_short_queue: Some(self.has_short_queue),
            synced: goes_unsynced.then(|| senders.map(|it| self.streams.synced(it)).collect()),
        }
    }
}
