//! Routing what arrives, and telling whoever is out of date.

use tracing::debug;

use super::context::Context;
use super::flush::ClosedView;
use super::{Group, Role};
use crate::link::{Notice, Source};
use crate::view::ViewId;
use crate::wire::{Anew, InView, Malformed, Message, Pieces, Transfer};

impl Group {
    pub fn handle_notice(&mut self, cx: &mut Context, notice: &Notice) {
        match (notice, &mut self.role) {
            (Notice::Connected(server), role) => {
                match role {
                    Role::Member(member) => member.handle_reconnect(server),
                    Role::Installing(installing) => installing.hopeful_at = cx.now,
                    Role::Seeking | Role::Learning(_) | Role::Left => {}
                }
                self.donor.handle_reconnect(server);
                self.survey.handle_connected(cx, server);
            }
            (Notice::Crashed(_), Role::Member(member)) => member.review_soon(),
            (Notice::Crashed(server), _) => self.survey.forget(server),
            (Notice::Drained, _) => {}
        }
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        source: &Source,
        message: Message,
        pieces: Pieces,
    ) -> Result<(), Malformed> {
        match message {
            Message::InView(view, body) => self.handle_in_view(cx, source, view, body, pieces),
            Message::Transfer(transfer, body) => {
                self.handle_transfer(cx, source, transfer, body, pieces)
            }
            Message::Anew(body) => self.handle_anew(cx, source, body),
        }
    }

    /// The view whose end this server is still concerned with.
    fn unfinished_view(&self) -> Option<ViewId> {
        match &self.role {
            Role::Member(member) => Some(member.view.id),
            Role::Installing(_) => self.closed.as_ref().map(|closed| closed.view.id),
            Role::Learning(learner) => learner.committed_in(),
            Role::Seeking | Role::Left => None,
        }
    }

    fn handle_in_view(
        &mut self,
        cx: &mut Context,
        source: &Source,
        view: ViewId,
        body: InView,
        pieces: Pieces,
    ) -> Result<(), Malformed> {
        if self.unfinished_view() != Some(view) {
            self.answer_other_view(cx, source, view, &body);
            return Ok(());
        }
        match (body, &mut self.role) {
            (InView::Superseded, _) => self.supersede(cx),
            (InView::Decided(decision), Role::Member(member)) if decision.follows(&member.view) => {
                self.close_view(cx, *decision)
            }
            (InView::Decided(decision), Role::Learning(learner)) => {
                if let Some(lesson) = learner.handle_decision(decision) {
                    self.end_learning(cx, lesson);
                }
            }
            (body, Role::Member(member)) => {
                member.handle(cx, &mut self.app, &self.donor, source, body, pieces)?
            }
            (InView::Repair, Role::Installing(installing)) => {
                if let Some(streams) =
                    self.closed.as_mut().and_then(|closed| closed.streams.as_mut())
                {
                    installing.repair.handle_repair(cx, streams, &source.server, pieces)?;
                }
            }
            (body, _) => self.answer_other_view(cx, source, view, &body),
        }
        Ok(())
    }

    fn answer_other_view(
        &mut self,
        cx: &mut Context,
        source: &Source,
        view: ViewId,
        body: &InView,
    ) {
        let from = &source.server;
        let views_ahead_of = |other: ViewId| {
            (view.epoch == other.epoch).then(|| i128::from(view.number) - i128::from(other.number))
        };
        if let Some(closed) = self.closed.as_ref().filter(|closed| closed.view.id == view) {
            closed.answer(cx, from, body);
        } else if !body.expects_answer() {
        } else if let Some(mine) = self.unfinished_view()
            && let Some(ahead @ 1..) = views_ahead_of(mine)
        {
            // News of the next view is no reason to leave this one: without its decision, this
            // member may still be needed as an acceptor.
            if ahead > 1 {
                self.supersede(cx);
            } else if !matches!(self.role, Role::Installing(_)) {
                debug!("heard of a view before its decision");
                cx.send_in(mine, from, InView::Behind);
            }
        } else if let Some(ahead @ ..-1) =
            self.known.as_ref().and_then(|known| views_ahead_of(known.id))
        {
            // Until the view after next has been installed all round, the straggler may yet be
            // needed to decide it again. Meanwhile those who still are in the next will answer it.
            let is_settled =
                |closed: &ClosedView| closed.streams.is_none() && closed.view.id == view.next();
            if ahead < -2 || self.closed.as_ref().is_some_and(is_settled) {
                cx.send_in(view, from, InView::Superseded);
            }
        } else if self.founding.awaits(view.epoch) {
            cx.send_anew(from, Anew::Inquire);
        } else if !matches!(body, InView::Fetch(_) | InView::Behind) {
            cx.send_in(view, from, InView::Gone);
        }
    }

    fn handle_transfer(
        &mut self,
        cx: &mut Context,
        source: &Source,
        transfer: u64,
        body: Transfer,
        pieces: Pieces,
    ) -> Result<(), Malformed> {
        let from = &source.server;
        let fed = match (body, &mut self.role) {
            (body @ (Transfer::Feed | Transfer::Decline(_)), role) => {
                match (body, role) {
                    (_, Role::Learning(learner))
                        if learner.transfer != transfer || !source.is(&learner.donor) => {}
                    (Transfer::Decline(binding_in), Role::Learning(learner)) => {
                        learner.handle_decline(binding_in)
                    }
                    (_, Role::Learning(learner)) => {
                        learner.handle_feed(cx, &mut self.app.inbox, &mut self.backlog, pieces)?
                    }
                    _ => {}
                }
                return Ok(());
            }
            (Transfer::Learn { member: learner, window_bytes }, Role::Member(member))
                if source.is(&learner)
                    && cx.charter.roster.contains(from)
                    && member.view.rank_of_server(from).is_none()
                    && !self.app.is_minority()
                    && self.leaving_since.is_none()
                    && self.donor.has_place(self.app.inbox.snapshots_untaken()) =>
            {
                let id = self.donor.begin(
                    cx,
                    transfer,
                    learner,
                    window_bytes,
                    &member.view,
                    &member.streams,
                );
                self.app.inbox.push_snapshot_request(cx.now, id);
                true
            }
            (Transfer::Learn { .. }, _) => false,
            (Transfer::Report(report), _) => {
                self.donor.handle_report(cx.now, from, transfer, report)
            }
            (Transfer::Withdraw, _) => {
                self.donor.handle_withdraw(from, transfer);
                false
            }
        };
        if !fed {
            // A wedged member may have sponsored the learner in a promise already.
            let binding_in = match &self.role {
                Role::Member(member) if !member.is_wedged() => Some(member.view.id),
                _ => None,
            };
            cx.send_transfer(from, transfer, Transfer::Decline(binding_in));
        }
        Ok(())
    }
}
