//! Who carries the bytes, and when: a tree, clocked by waves.
//!
//! Cost follows writes and wake-ups, not messages. So a busy group moves in waves. The root sends
//! everything new down the tree. Each member answers once its children have and its application has
//! caught up, with their joint acknowledgements and whatever they have to send. When the answers
//! reach the root, the next wave starts. That is one write each way on each edge, however many
//! messages there are, and waves go exactly as fast as the machines and the network can carry them.
//!
//! In a quiet group, a member with something to send does not wait to be asked.
//!
//! Nothing here bears on safety. It may lose, repeat or delay whatever it likes, as long as the
//! counters that it reports are true.

use std::sync::Arc;
use std::time::Duration;

use super::edge::{self, Edge};
use super::streams::Streams;
use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::settings::Delivery;
use crate::time::Time;
use crate::view::View;
use crate::wire::{Data, InView, Malformed, Pieces, Progress, Wave};

const FAN_OUT: usize = 6;
/// How many trees there are, their roots sending straight to each other.
const ROOTS: usize = 1;
/// In a view this small, everyone is a root.
pub(crate) const DIRECT: usize = 9;
/// A wave costs this for each member beyond `FREE`. It is paid for by time, or by messages.
const MEMBER_US: u64 = 80;
const MESSAGE_US: u64 = 150;
const FREE: u64 = 5;
/// Whether members keep quiet while the root waits for a wave to be paid for.
const HOLD: bool = false;
/// Nobody waits longer than this for a wave or an answer. So a long, lossy or stuck path makes
/// waves overlap, at a rate that even a small machine can take.
const PATIENCE: Duration = Duration::from_millis(8);
/// This much is worth a write of its own, wave or no wave.
const WORTH_A_WRITE_BYTES: usize = 64 << 10;

fn roots(size: usize) -> usize {
    if size <= DIRECT { size } else { size.min(ROOTS) }
}

fn parent_of(rank: Rank, size: usize) -> Option<Rank> {
    rank.checked_sub(roots(size)).map(|rank| rank / FAN_OUT)
}

/// The member of this rank and everyone below it.
fn subtree(top: Rank, size: usize) -> Ranks {
    (top..size)
        .filter(|&rank| {
            std::iter::successors(Some(rank), |&r| parent_of(r, size)).any(|r| r == top)
        })
        .collect()
}

/// Another root.
struct Peer {
    edge: Edge,
    subtree: Ranks,
    /// The least progress in its subtree, in the streams of ours.
    acks: Vec<Progress>,
    counters: Vec<Progress>,
    sent_at: Time,
}

impl Peer {
    fn has_acks(&self, acks: &[Progress]) -> bool {
        self.edge.has_news(self.subtree, acks, |told, now| told != now)
    }

    fn is_clear(&self, cx: &mut Context) -> bool {
        self.edge.is_acknowledged(&self.acks) || cx.is_due(self.sent_at + PATIENCE)
    }
}

struct Child {
    edge: Edge,
    subtree: Ranks,
    /// The least progress in its subtree.
    acks: Vec<Progress>,
    /// The last wave that it has been sent, and the last that it has answered.
    asked: u64,
    answered: u64,
    /// Whether it has been told to speak only when asked.
    held: bool,
}

pub(crate) struct Spread {
    view: Arc<View>,
    me: Rank,
    parent: Option<Edge>,
    children: Vec<Child>,
    peers: Vec<Peer>,
    subtree: Ranks,
    rested: bool,
    resume_at: Time,
    /// The latest wave to come by, and the latest that this member's subtree has answered.
    wave: u64,
    answered: u64,
    /// When the oldest unanswered wave came.
    wave_came_at: Time,
    /// Whether the latest word from above is to speak only when asked.
    held: bool,
    /// Whether this member has sent chunks unasked since the last wave.
    spoke: bool,
    spoke_at: Time,
    /// At the root: when the waves so far will have been paid for.
    paid_at: Time,
    /// What goes up and what goes down. Kept only to spare allocations.
    acks: Vec<Progress>,
    agreed: Vec<Progress>,
}

impl Spread {
    pub fn new(view: Arc<View>, me: Rank) -> Spread {
        let size = view.members.len();
        let nothing = vec![Progress::default(); size];
        let child = |rank| {
            let subtree = subtree(rank, size);
            let edge = Edge::new(rank, Ranks::all(size) - subtree);
            Child { edge, subtree, acks: nothing.clone(), asked: 0, answered: 0, held: false }
        };
        let peer = |rank| Peer {
            edge: Edge::new(rank, subtree(me, size)),
            subtree: subtree(rank, size),
            acks: nothing.clone(),
            counters: nothing.clone(),
            sent_at: Time::default(),
        };
        Spread {
            peers: (0..roots(size))
                .filter(|&rank| rank != me && me < roots(size))
                .map(peer)
                .collect(),
            subtree: subtree(me, size),
            rested: false,
            parent: parent_of(me, size).map(|rank| Edge::new(rank, subtree(me, size))),
            children: (0..size)
                .filter(|&rank| parent_of(rank, size) == Some(me))
                .map(child)
                .collect(),
            view,
            me,
            resume_at: Time::default(),
            wave: 0,
            answered: 0,
            wave_came_at: Time::default(),
            held: false,
            spoke: false,
            spoke_at: Time::default(),
            paid_at: Time::default(),
            acks: nothing.clone(),
            agreed: nothing,
        }
    }

    fn edges(&self) -> impl Iterator<Item = &Edge> {
        self.parent
            .iter()
            .chain(self.children.iter().map(|child| &child.edge))
            .chain(self.peers.iter().map(|peer| &peer.edge))
    }

    fn edge_to(&mut self, rank: Rank) -> Option<&mut Edge> {
        let children = self.children.iter_mut().map(|child| &mut child.edge);
        self.parent
            .iter_mut()
            .chain(children)
            .chain(self.peers.iter_mut().map(|peer| &mut peer.edge))
            .find(|edge| edge.rank == rank)
    }

    /// The members that this one exchanges data with, and so must keep an eye on.
    pub fn neighbours(&self) -> Ranks {
        self.edges().map(|edge| edge.rank).collect()
    }

    /// The neighbours that have not yet said where to resume.
    pub fn unresumed(&self) -> Ranks {
        self.edges().filter(|edge| !edge.is_resumed()).map(|edge| edge.rank).collect()
    }

    pub fn handle_reconnect(&mut self, rank: Rank) {
        self.edge_to(rank).into_iter().for_each(Edge::suspend);
        self.resume_at = Time::default();
        // The last wave, or its answer, may have been lost.
        if let Some(child) = self.children.iter_mut().find(|child| child.edge.rank == rank) {
            child.asked = child.answered;
        } else if parent_of(self.me, self.acks.len()) == Some(rank) {
            (self.answered, self.held, self.spoke) = (0, false, false);
        }
    }

    pub fn handle_resume(
        &mut self,
        cx: &mut Context,
        streams: &Streams,
        from: Rank,
        held: &[u64],
        answer: bool,
    ) {
        self.edge_to(from).into_iter().for_each(|edge| edge.resume(held));
        if !answer {
            cx.send_to_rank(
                &self.view,
                from,
                InView::Resume { held: streams.all_held(), answer: true },
            );
        }
    }

    pub fn handle_data(
        &mut self,
        streams: &mut Streams,
        from: Rank,
        data: Data,
        pieces: Pieces,
    ) -> Result<(), Malformed> {
        if data.counters.iter().any(|&(sender, _)| usize::from(sender) >= streams.len()) {
            return Err(Malformed("a counter names an impossible sender"));
        }
        let counters =
            data.counters.into_iter().map(|(sender, progress)| (Rank::from(sender), progress));
        if let Some(child) = self.children.iter_mut().find(|child| child.edge.rank == from) {
            child.answered = child.answered.max(data.wave.number);
            counters.for_each(|(sender, progress)| {
                child.acks[sender] = child.acks[sender].most(progress)
            });
        } else if parent_of(self.me, self.acks.len()) == Some(from) {
            counters.for_each(|(sender, progress)| streams.agree(sender, progress));
            if data.wave.number > self.wave {
                self.begin_wave(data.wave.number);
            }
            self.held = data.wave.hold;
        } else if let Some(peer) = self.peers.iter_mut().find(|peer| peer.edge.rank == from) {
            for (sender, progress) in counters {
                if peer.subtree.contains(sender) {
                    streams.agree(sender, progress);
                } else {
                    peer.acks[sender] = peer.acks[sender].most(progress);
                }
            }
        } else {
            return Err(Malformed("data came from a member that is no neighbour"));
        }
        let messages = edge::receive(streams, self.me, pieces)?;
        self.credit(messages);
        Ok(())
    }

    fn begin_wave(&mut self, number: u64) {
        if self.answered >= self.wave {
            self.wave_came_at = Time::NEVER;
        }
        (self.wave, self.spoke) = (number, false);
    }

    pub fn credit(&mut self, messages: usize) {
        self.paid_at = Time::from_micros(
            self.paid_at.as_micros().saturating_sub(messages as u64 * MESSAGE_US),
        );
    }

    /// Works out how far this member's subtree has got, which at the root is everyone.
    pub fn gather(&mut self, streams: &mut Streams) {
        for (sender, ack) in self.acks.iter_mut().enumerate() {
            *ack = streams.progress(sender);
        }
        for child in &self.children {
            self.acks
                .iter_mut()
                .zip(&child.acks)
                .for_each(|(ack, theirs)| *ack = ack.least(*theirs));
        }
        if self.parent.is_none() {
            for sender in self.subtree.iter() {
                let acks = self.peers.iter().map(|peer| peer.acks[sender]);
                streams.agree(sender, acks.fold(self.acks[sender], Progress::least));
            }
        }
    }

    fn children_answered(&self) -> u64 {
        self.children.iter().map(|child| child.answered).fold(self.wave, u64::min)
    }

    /// Whether it is this member's turn to send what it has: up, or from the root down.
    /// `busy_since` is when the oldest event that the application is working on was queued.
    pub fn is_my_turn(
        &mut self,
        cx: &mut Context,
        streams: &Streams,
        has_sends: bool,
        busy_since: Option<Time>,
    ) -> bool {
        let Some(parent) = &self.parent else {
            self.answered = self.children_answered();
            if self.children.is_empty() && !self.peers.is_empty() {
                self.rested = busy_since.is_none_or(|since| cx.is_due(since + PATIENCE));
                return has_sends
                    && self.rested
                    && self
                        .peers
                        .iter()
                        .any(|peer| peer.has_acks(&self.acks) || peer.is_clear(cx));
            }
            self.rested = self.answered == self.wave
                || !self.peers.is_empty() && cx.is_due(self.spoke_at + PATIENCE);
            let has_chunks =
                has_sends || self.children.iter().any(|child| child.edge.backlog(streams, 1) > 0);
            let clear =
                self.answered == self.wave || has_chunks && cx.is_due(self.spoke_at + PATIENCE);
            let go = has_chunks && clear && cx.is_due(self.paid_at);
            if go {
                let busy = self.answered < self.wave || self.spoke;
                let price =
                    Duration::from_micros((streams.len() as u64).saturating_sub(FREE) * MEMBER_US);
                let slack =
                    Time::from_micros(cx.now.as_micros().saturating_sub(price.as_micros() as u64));
                self.held = busy && (self.paid_at <= slack || HOLD);
                self.paid_at = self.paid_at.max(slack) + price;
                self.begin_wave(self.wave + 1);
                (self.spoke, self.spoke_at) = (true, cx.now);
            } else if clear && (!has_chunks || !HOLD) {
                (self.held, self.spoke) = (false, false);
            }
            return go;
        };
        if self.answered < self.wave {
            self.wave_came_at = self.wave_came_at.min(cx.now);
            let caught_up = busy_since.is_none_or(|since| since > self.wave_came_at);
            return caught_up && self.children_answered() > self.answered
                || cx.is_due(self.wave_came_at + PATIENCE);
        }
        let has_chunks = has_sends || parent.backlog(streams, 1) > 0;
        let has_acks = parent.has_news(Ranks::all(streams.len()), &self.acks, |told, now| {
            told.delivered < now.delivered || told.held < now.held && !self.spoke
        });
        let free = !(self.held || self.spoke);
        (has_chunks || has_acks) && (free || cx.is_due(self.spoke_at + PATIENCE))
    }

    pub fn transmit(&mut self, cx: &mut Context, streams: &Streams, my_turn: bool) {
        let unresumed = self.unresumed();
        if !unresumed.is_empty() && cx.every(cx.beat(), &mut self.resume_at) {
            cx.send_to_ranks(
                &self.view,
                unresumed,
                InView::Resume { held: streams.all_held(), answer: false },
            );
        }
        self.transmit_down(cx, streams);
        for peer in &mut self.peers {
            for sender in 0..streams.len() {
                if peer.subtree.contains(sender) {
                    peer.counters[sender] = self.acks[sender];
                } else if self.subtree.contains(sender) {
                    peer.counters[sender] = streams.agreed(sender);
                }
            }
            let backlog = peer.edge.backlog(streams, WORTH_A_WRITE_BYTES);
            let safe = cx.charter.delivery == Delivery::Safe
                && peer
                    .edge
                    .has_news(self.subtree, &peer.counters, |told, now| told.held < now.held);
            let due = backlog >= WORTH_A_WRITE_BYTES
                || self.rested
                    && (safe || peer.has_acks(&self.acks) || backlog > 0 && peer.is_clear(cx));
            if due && peer.edge.flush(cx, &self.view, streams, &peer.counters, Wave::default()) {
                peer.sent_at = cx.now;
            }
        }
        let answered =
            if my_turn { self.children_answered().max(self.answered) } else { self.answered };
        let Some(parent) = &mut self.parent else { return };
        let backlog = parent.backlog(streams, WORTH_A_WRITE_BYTES);
        if (my_turn || backlog >= WORTH_A_WRITE_BYTES)
            && parent.flush(
                cx,
                &self.view,
                streams,
                &self.acks,
                Wave { number: answered, hold: false },
            )
            && my_turn
        {
            self.spoke |= self.answered == self.wave && backlog > 0;
            (self.answered, self.spoke_at, self.wave_came_at) = (answered, cx.now, cx.now);
        }
    }

    fn transmit_down(&mut self, cx: &mut Context, streams: &Streams) {
        if self.children.is_empty() {
            return;
        }
        for (sender, agreed) in self.agreed.iter_mut().enumerate() {
            *agreed = streams.agreed(sender);
        }
        let everyone = Ranks::all(streams.len());
        for child in &mut self.children {
            // Between waves, only those who are waiting for news are woken by it.
            let awaited = || {
                child.edge.has_news(child.subtree, &self.agreed, |told, now| told != now)
                    || cx.charter.delivery == Delivery::Safe
                        && child
                            .edge
                            .has_news(everyone, &self.agreed, |told, now| told.held < now.held)
            };
            let due = child.asked < self.wave
                || !self.held && (child.held || awaited())
                || child.edge.backlog(streams, WORTH_A_WRITE_BYTES) >= WORTH_A_WRITE_BYTES;
            if due
                && child.edge.flush(
                    cx,
                    &self.view,
                    streams,
                    &self.agreed,
                    Wave { number: self.wave, hold: self.held },
                )
            {
                (child.asked, child.held) = (self.wave, self.held);
            }
        }
    }
}
