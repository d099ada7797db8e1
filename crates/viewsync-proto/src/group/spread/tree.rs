//! Large views: a tree, clocked by waves.
//!
//! The root sends everything new down the tree. Each member answers once its children have and its
//! application has caught up, with their joint acknowledgements and whatever they have to send. When
//! the answers reach the root, the next wave starts. That is one write each way on each edge, however
//! many messages there are, and waves go exactly as fast as the machines and the network carry them.
//!
//! A wave wakes everyone, so the root lets a thin one wait a little for company. And unless waves
//! are following each other closely, a member with something to send does not wait to be asked.

use std::time::Duration;

use super::edge::{Edge, Offer, PATIENCE, wait_until};
use super::layout::Branches;
use super::planner::Waves;
use crate::group::context::Context;
use crate::group::stream::{Changes, Streams};
use crate::ranks::{Rank, Ranks};
use crate::settings::Delivery;
use crate::time::Time;
use crate::view::View;
use crate::wire::{Data, Malformed, Progress, Wave};

/// A thin wave waits for company until this many round trips after the last. So the busier the
/// machines or the network are, the fewer waves they are asked to carry.
const FARE_ROUNDS: u32 = 3;
const HIGHEST_FARE: Duration = Duration::from_millis(6);
/// A fare this high means busy machines or a long path, where a write matters more than a wait.
const DEAR_FARE: Duration = Duration::from_millis(4);
/// How often a member may speak unasked between two waves.
const UNASKED_TURNS: u32 = 4;

struct Child {
    edge: Edge,
    subtree: Ranks,
    /// The least progress in its subtree.
    acks: Vec<Progress>,
    /// The last word that it has been sent, and the last wave that it has answered.
    asked: Wave,
    answered: u64,
}

/// The root's account of whether another wave is worth its writes. One message for each member pays
/// for a wave, and so does waiting; a quiet group always has one wave in hand.
#[derive(Default)]
struct Fare {
    /// When the waves so far will have been paid for.
    paid_at: Time,
    messages: usize,
    price: Duration,
}

impl Fare {
    fn earn(&mut self, messages: usize, size: usize) {
        self.messages += messages;
        self.paid_at = self.paid_at - self.price.mul_f64(messages as f64 / size as f64);
    }

    /// Returns whether members should keep their sends for the next wave: because this one is so full
    /// that the next is sure to follow soon, or because each write is dear and it is likely to.
    fn spend(&mut self, now: Time, size: usize) -> bool {
        self.paid_at = self.paid_at.max(now - self.price) + self.price;
        std::mem::take(&mut self.messages) >= if self.price < DEAR_FARE { size * 2 / 3 } else { 2 }
    }
}

pub(super) struct Tree {
    parent: Option<Edge>,
    children: Vec<Child>,
    /// The latest word from above, and the latest wave that this member's subtree has answered.
    wave: Wave,
    answered: u64,
    /// When this member first had the oldest wave that it has not answered.
    asked_at: Option<Time>,
    spoke_at: Time,
    unasked_turns: u32,
    /// Whether chunks have gone up, or reached the root, since the last wave.
    wave_due: bool,
    /// Whether acknowledgements may have moved since they were last passed on.
    acks_moved: bool,
    /// Whether what is agreed may have moved since the children were last considered.
    agreed_moved: bool,
    fare: Fare,
    /// The least progress in this member's subtree.
    acks: Vec<Progress>,
}

impl Tree {
    pub fn new(now: Time, layout: u64, size: usize, me: Rank) -> Tree {
        // A view's first wave goes without saying: everyone has a gate to open and the sends that
        // waited out the flush, and answers with both at once.
        let wave = if layout == 0 { Wave { number: 1, hold: true } } else { Wave::default() };
        let branches = Branches::new(layout, size);
        let nothing = vec![Progress::default(); size];
        let child = |rank| {
            let subtree = branches.subtree(rank);
            let edge = Edge::new(rank, layout, Ranks::all(size) - subtree);
            Child { edge, subtree, acks: nothing.clone(), asked: wave, answered: 0 }
        };
        Tree {
            parent: branches
                .parent_of(me)
                .map(|rank| Edge::new(rank, layout, branches.subtree(me))),
            children: branches.children_of(me).map(child).collect(),
            wave,
            answered: 0,
            asked_at: None,
            spoke_at: now,
            unasked_turns: 0,
            // Whatever was under way in the last layout has to be done again.
            wave_due: layout > 0,
            acks_moved: false,
            agreed_moved: false,
            fare: Fare::default(),
            acks: nothing,
        }
    }

    pub fn neighbours(&self) -> Ranks {
        let children = self.children.iter().map(|child| &child.edge);
        self.parent.iter().chain(children).map(|edge| edge.rank).collect()
    }

    pub fn parent(&self) -> Option<Rank> {
        self.parent.as_ref().map(|edge| edge.rank)
    }

    fn edges(&mut self) -> impl Iterator<Item = &mut Edge> {
        self.parent.iter_mut().chain(self.children.iter_mut().map(|child| &mut child.edge))
    }

    pub fn edge_to(&mut self, rank: Rank) -> Option<&mut Edge> {
        self.edges().find(|edge| edge.rank == rank)
    }

    pub fn handle_data(
        &mut self,
        streams: &mut Streams,
        from: Rank,
        data: &Data,
    ) -> Result<(), Malformed> {
        let counters =
            data.counters.iter().map(|&(sender, progress)| (Rank::from(sender), progress));
        if self.parent.as_ref().is_some_and(|parent| parent.rank == from) {
            counters.for_each(|(sender, progress)| streams.agree(sender, progress));
            if data.wave.number > self.wave.number {
                (self.unasked_turns, self.wave_due) = (0, false);
            }
            self.wave = Wave { number: data.wave.number.max(self.wave.number), ..data.wave };
            self.agreed_moved = true;
        } else if let Some(child) = self.children.iter_mut().find(|child| child.edge.rank == from) {
            counters.for_each(|(sender, ack)| child.acks[sender] = child.acks[sender].most(ack));
            child.answered = child.answered.max(data.wave.number);
            self.acks_moved = true;
        } else {
            return Err(Malformed("data came from a member that is no neighbour"));
        }
        Ok(())
    }

    pub fn gather(&mut self, streams: &mut Streams, changes: &Changes) {
        if !changes.grown.is_empty() {
            self.edges().for_each(|edge| edge.note(changes));
        }
        self.acks_moved |= !(changes.grown | changes.delivered).is_empty();
        if self.parent.is_none() && std::mem::take(&mut self.acks_moved) {
            self.wave_due |= !changes.grown.is_empty();
            self.fare.earn(changes.messages, streams.len());
            self.add_up_acks(streams);
            self.acks.iter().enumerate().for_each(|(sender, &ack)| streams.agree(sender, ack));
            self.agreed_moved = true;
        }
    }

    fn add_up_acks(&mut self, streams: &Streams) {
        self.acks.copy_from_slice(streams.all_progress());
        for child in &self.children {
            self.acks
                .iter_mut()
                .zip(&child.acks)
                .for_each(|(ack, theirs)| *ack = ack.least(*theirs));
        }
    }

    pub fn set_round_trip(&mut self, round: Duration) {
        self.fare.price = (FARE_ROUNDS * round).min(HIGHEST_FARE);
    }

    /// Only the root knows.
    pub fn waves(&self) -> Option<Waves> {
        self.parent
            .is_none()
            .then(|| Waves { started: self.wave.number, answered: self.children_answered() })
    }

    fn children_answered(&self) -> u64 {
        self.children.iter().map(|child| child.answered).fold(self.wave.number, u64::min)
    }

    pub fn is_my_turn(&mut self, cx: &mut Context, streams: &Streams, offer: Offer) -> bool {
        match &self.parent {
            None => self.start_wave(cx, streams, offer),
            Some(_) if self.answered < self.wave.number => {
                let asked_at = *self.asked_at.get_or_insert(cx.now);
                let caught_up = offer.busy_since.is_none_or(|since| since > asked_at);
                caught_up && self.children_answered() > self.answered
                    || (offer.has_sends || self.acks_moved) && wait_until(cx, asked_at + PATIENCE)
            }
            Some(parent) => {
                let has_news =
                    offer.has_sends || parent.has_chunks() || self.has_acks_for_parent(streams);
                let free = !self.wave.hold && self.unasked_turns < UNASKED_TURNS;
                has_news && (free || wait_until(cx, self.spoke_at + PATIENCE))
            }
        }
    }

    fn has_acks_for_parent(&mut self, streams: &Streams) -> bool {
        // Chunks that have gone up bring a wave, and its answer will say all that there is to say.
        if !self.acks_moved || self.wave_due {
            return false;
        }
        self.add_up_acks(streams);
        let told = |sender| self.parent.as_ref().and_then(|parent| parent.told(sender));
        self.acks_moved =
            self.acks.iter().enumerate().any(|(sender, &ack)| told(sender) != Some(ack));
        self.acks_moved
    }

    fn start_wave(&mut self, cx: &mut Context, streams: &Streams, offer: Offer) -> bool {
        let answered = self.children_answered() == self.wave.number;
        // A chunk that the root had from an earlier layout brings no wave, yet somebody below may be
        // waiting for one, to pass it on or to acknowledge it. So waves go on until all is stable.
        let is_unstable = |sender| streams.agreed(sender).delivered < streams.held(sender);
        let has_chunks = offer.has_sends
            || self.wave_due
            || answered
                && (0..streams.len()).any(is_unstable)
                && wait_until(cx, self.spoke_at + cx.beat() / 4);
        let go = has_chunks
            && (answered || wait_until(cx, self.spoke_at + PATIENCE))
            && wait_until(cx, self.fare.paid_at);
        if go {
            self.wave =
                Wave { number: self.wave.number + 1, hold: self.fare.spend(cx.now, streams.len()) };
            self.spoke_at = cx.now;
        } else if answered && !has_chunks {
            self.wave.hold = false;
        }
        go
    }

    pub fn transmit(&mut self, cx: &mut Context, view: &View, streams: &Streams, my_turn: bool) {
        self.transmit_down(cx, view, streams);
        self.wave_due &= !(my_turn && self.parent.is_none());
        if !self.parent.as_ref().is_some_and(|parent| my_turn || parent.is_pressing()) {
            return;
        }
        if my_turn {
            if self.answered == self.wave.number {
                self.unasked_turns += 1;
            }
            self.wave_due |= self.parent.as_ref().is_some_and(Edge::has_chunks);
            (self.answered, self.asked_at, self.spoke_at) =
                (self.children_answered(), None, cx.now);
        }
        self.add_up_acks(streams);
        self.acks_moved = false;
        let wave = Wave { number: self.answered, hold: false };
        self.parent.iter_mut().for_each(|parent| parent.flush(cx, view, streams, &self.acks, wave));
    }

    fn transmit_down(&mut self, cx: &mut Context, view: &View, streams: &Streams) {
        // Between waves, only those who are waiting for news are woken by it.
        let between_waves = !self.wave.hold && std::mem::take(&mut self.agreed_moved);
        let safe = view.configuration.delivery == Delivery::Safe;
        for Child { edge, subtree, asked, .. } in &mut self.children {
            let is_awaited = |sender: Rank| {
                let (told, agreed) =
                    (edge.told(sender).unwrap_or_default(), streams.agreed(sender));
                told != agreed && subtree.contains(sender) || safe && told.held < agreed.held
            };
            let senders = if safe { Ranks::all(streams.len()) } else { *subtree };
            if *asked != self.wave
                || edge.is_pressing()
                || between_waves && senders.iter().any(is_awaited)
            {
                edge.flush(cx, view, streams, streams.all_agreed(), self.wave);
                *asked = self.wave;
            }
        }
    }
}
