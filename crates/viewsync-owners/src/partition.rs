//! One member's part in one partition: confirming its owner's decisions, and changing its owner.
//!
//! It is Raft's change of leader among three members, with the broadcast doing the replication. The
//! owner needs one of its two followers to confirm each decision. The successor needs one of the other
//! two to stop, and starts from a log that is as long as that one's. If it stalls before it has opened
//! its term, the old owner and the arbiter skip that term. `docs/protocol.md` has the argument.

use std::time::Duration;

use bytes::Bytes;
use viewsync_proto::{SendError, Time};

use crate::assignment::{Membership, Panel, Term};
use crate::decision::{Apply, Decision};
use crate::log::Log;
use crate::network::Receipt;
use crate::tenure::Tenure;
use crate::watch::{Turnover, Watch};
use crate::wire::{Header, Kind, Notice, Outlet, Place};

/// How soon a broadcast that found no room, or was refused, is tried again.
const RETRY_AFTER: Duration = Duration::from_millis(10);

pub(super) struct Partition {
    membership: Membership,
    term: Term,
    panel: Panel,
    /// This member decides and confirms nothing in terms with lower numbers than this.
    fenced_below: u32,
    /// The length that it last confirmed in this term.
    confirmed: u64,
    /// Its reply to the latest fence, until that has been delivered.
    reply: Option<(Header, Once)>,
    /// As the owner.
    tenure: Option<Tenure>,
    /// As the successor, one and then the other. An owner that has been fenced is the next term's successor.
    watch: Option<Watch>,
    takeover: Option<Takeover>,
    /// `None` in a view's first term.
    turnover: Option<Turnover>,
    /// The application or the disk has long had a backlog.
    pub is_behind: bool,
}

#[derive(Default)]
struct Takeover {
    /// The number of the term that it ends: the present one, or the next.
    ends: u32,
    /// The arbiter had not reached that term when it was fenced, so has confirmed nothing of it.
    may_skip: bool,
    fence: Once,
    /// How long the log must be, once someone has replied.
    length: Option<u64>,
    opening: Once,
}

/// A broadcast that must go out, and only once.
#[derive(Default)]
struct Once(Option<Box<dyn Receipt>>);

impl Once {
    /// Returns whether it is on its way.
    fn send(&mut self, out: &mut impl Outlet, header: Header) -> bool {
        if self.0.as_ref().is_none_or(|it| it.refusal().is_some()) {
            self.0 = out.broadcast(header, &[]).ok();
        }
        self.0.is_some()
    }
}

impl Partition {
    pub fn new(membership: Membership, term: Term, log: &Log, now: Time) -> Partition {
        let panel =
            Panel::of(term, membership.members, membership.first_home, membership.settle_at);
        let tenure =
            (panel.owner == membership.me).then(|| Tenure::new(term, log, membership, panel, now));
        let watch = (panel.followers.filter(|&(successor, _)| successor == membership.me))
            .map(|(_, arbiter)| Watch::new(term, panel.owner, arbiter, now));
        let (fenced_below, confirmed, reply, takeover, turnover, is_behind) = Default::default();
        Partition {
            membership,
            term,
            panel,
            fenced_below,
            confirmed,
            reply,
            tenure,
            watch,
            takeover,
            turnover,
            is_behind,
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    fn is_fenced(&self) -> bool {
        self.term.number < self.fenced_below
    }

    /// Whether this member may decide. A new owner first applies all that it has inherited.
    pub fn is_owner(&self, log: &Log) -> bool {
        self.tenure.is_some() && !self.is_fenced() && log.applied >= log.opened_at
    }

    pub fn tenure(&mut self) -> Option<&mut Tenure> {
        self.tenure.as_mut()
    }

    pub fn mark(&self) -> Option<u64> {
        self.tenure.as_ref().map(Tenure::mark)
    }

    pub fn unapplied<'a>(&'a self, log: &'a Log) -> impl DoubleEndedIterator<Item = &'a Bytes> {
        let own = self.tenure.iter().flat_map(|tenure| tenure.beyond(log.len()));
        log.unapplied().chain(own).filter(|entry| !entry.is_empty())
    }

    /// `None` if this member is not the owner.
    pub fn decide(
        &mut self,
        out: &mut impl Outlet,
        log: &Log,
        payload: Bytes,
        apply: Apply,
        now: Time,
    ) -> Option<Result<Decision, SendError>> {
        let is_owner = self.is_owner(log);
        Some(self.tenure.as_mut().filter(|_| is_owner)?.decide(out, payload, apply, now))
    }

    /// Call it once the log has taken the broadcast in. Returns whether a new term has begun.
    pub fn handle_broadcast(&mut self, log: &Log, from: usize, header: Header, now: Time) -> bool {
        let me = self.membership.me;
        match header {
            Header::Entry(term, _) if term == self.term => {
                self.watch.iter_mut().for_each(Watch::hear_from_owner);
            }
            Header::Fence(term) if from != me && term.number >= self.fenced_below => {
                let panel = Panel::of(
                    term,
                    self.membership.members,
                    self.membership.first_home,
                    self.membership.settle_at,
                );
                if panel.owner == me || panel.has_follower(me) {
                    self.fenced_below = term.number.saturating_add(1);
                    // The owner's decisions all go ahead of its reply, so its length does not matter.
                    let length = if log.term == term.number { log.len() } else { 0 };
                    self.reply = Some((Header::Fenced(term, length), Once::default()));
                }
            }
            Header::Fenced(term, _) if from == me => {
                self.reply.take_if(|_| term.number.saturating_add(1) == self.fenced_below);
            }
            Header::Fenced(term, length) => {
                if let Some(takeover) = self.takeover.as_mut().filter(|it| it.ends == term.number) {
                    takeover.length = Some(takeover.length.map_or(length, |it| it.min(length)));
                    let is_arbiter =
                        self.panel.followers.is_some_and(|(_, arbiter)| from == arbiter);
                    takeover.may_skip |= is_arbiter && length == 0;
                }
            }
            _ => {}
        }
        let is_new = log.term != self.term.number;
        if is_new {
            let mut next =
                Partition::new(self.membership, Term { number: log.term, ..self.term }, log, now);
            let turnover = *next.turnover.insert(Turnover::next(self.turnover, now));
            next.watch.iter_mut().for_each(|watch| watch.turnover = turnover);
            // The term that it meant to skip has opened after all. Its fence stands.
            if let Some(takeover) = self.takeover.take_if(|it| it.ends == log.term) {
                (next.watch, next.takeover) = (None, Some(takeover));
            }
            *self = Partition { fenced_below: self.fenced_below, reply: self.reply.take(), ..next };
        }
        is_new
    }

    pub fn handle_notice(
        &mut self,
        out: &mut impl Outlet,
        from: usize,
        (term, notice): (Term, Notice),
        now: Time,
    ) {
        match notice {
            Notice::Ping if self.is_behind && self.tenure.is_some() => {
                out.tell(from, term, Notice::Behind)
            }
            Notice::Ping => out.tell(from, term, Notice::Pong),
            _ if term != self.term => {}
            // That is as good as silence, unless this member would do no better.
            Notice::Behind if !self.is_behind => {}
            Notice::Pong | Notice::Behind => {
                let Some(watch) = &mut self.watch else { return };
                if self.is_behind {
                    watch.restart_probation(now);
                }
                if watch.handle_pong(from, now) {
                    self.take_over();
                }
            }
            Notice::Confirm(length) => {
                if let Some(tenure) = &mut self.tenure {
                    tenure.handle_confirm(from, length);
                }
            }
            Notice::Check(_) if self.is_fenced() => {}
            Notice::Check(number) => out.tell(from, term, Notice::Checked(number)),
            Notice::Checked(number) => {
                self.tenure.iter_mut().for_each(|it| it.handle_checked(number))
            }
        }
    }

    pub fn suspect(&mut self, out: &mut impl Outlet, now: Time) {
        match &mut self.watch {
            Some(watch) => watch.suspect(out, now),
            // The group evicts a member that keeps a direct message waiting.
            None if self.tenure.is_none() => out.tell(self.panel.owner, self.term, Notice::Ping),
            None => {}
        }
    }

    /// Does nothing unless this member is the successor, or an owner that [watches](Self::watch_successor) that.
    pub fn take_over(&mut self) {
        if self.watch.take().is_some() {
            let ends = self.term.number.saturating_add(self.tenure.is_some().into());
            self.fenced_below = self.fenced_below.max(ends.saturating_add(1));
            self.takeover = Some(Takeover { ends, ..Takeover::default() });
        }
    }

    /// Until an owner's opening is settled its own term may be skipped, so it cannot skip the next.
    fn watch_successor(&mut self, log: &Log, now: Time) {
        let is_fenced_owner =
            self.tenure.is_some() && self.is_fenced() && log.settled >= log.opened_at;
        if is_fenced_owner && self.watch.is_none() && self.takeover.is_none() {
            let watch =
                |(successor, arbiter)| Watch::on_successor(self.term, successor, arbiter, now);
            self.watch = self.panel.followers.map(watch);
        }
    }

    /// Sends whatever is due, and settles what it can. Returns when to call it again.
    pub fn poll(&mut self, out: &mut impl Outlet, log: &mut Log, now: Time) -> Option<Time> {
        self.confirm(out, log);
        let is_fenced = self.is_fenced();
        // A skip drops whatever is not settled, so an owner that may make one settles no more.
        let tenure = self.tenure.as_mut().filter(|_| self.takeover.is_none());
        let remind_at = tenure.and_then(|tenure| {
            tenure.settle(out.waker(), log);
            if is_fenced { None } else { tenure.remind(out, log, now) }
        });
        self.watch_successor(log, now);
        let watch_at = self.watch.as_mut().and_then(|watch| watch.poll(out, now));
        let has_replied = self.reply.as_mut().is_none_or(|(header, once)| once.send(out, *header));
        let is_sent = self.advance_takeover(out, log) && has_replied;
        [remind_at, watch_at, (!is_sent).then(|| now + RETRY_AFTER)].into_iter().flatten().min()
    }

    /// Followers confirm every decision, and everyone confirms a term's opening.
    fn confirm(&mut self, out: &mut impl Outlet, log: &Log) {
        let is_asked = self.panel.has_follower(self.membership.me) || log.settled < log.opened_at;
        if is_asked && self.tenure.is_none() && !self.is_fenced() && self.confirmed < log.len() {
            self.confirmed = log.len();
            out.tell(self.panel.owner, self.term, Notice::Confirm(log.len()));
        }
    }

    /// Returns whether all that is due has been sent.
    fn advance_takeover(&mut self, out: &mut impl Outlet, log: &Log) -> bool {
        let Some(takeover) = &mut self.takeover else { return true };
        let start = match takeover.ends == self.term.number {
            // With a shorter log than the arbiter's, it would drop decisions that have been answered.
            true => takeover
                .length
                .is_some_and(|it| log.len() >= it)
                .then_some((Kind::Opening, log.len())),
            // A member that has opened the skipped term may have dropped all that is not settled.
            false => takeover.may_skip.then_some((Kind::Skip, log.settled)),
        };
        let Some((kind, last)) = start else {
            return takeover
                .fence
                .send(out, Header::Fence(Term { number: takeover.ends, ..self.term }));
        };
        let next = Term { number: takeover.ends.saturating_add(1), ..self.term };
        takeover
            .opening
            .send(out, Header::Entry(next, Place { index: last + 1, settled: 0, kind, pieces: 1 }))
    }
}
