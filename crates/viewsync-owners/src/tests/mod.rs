//! One partition through one view, under every interleaving that the broadcast allows.
//!
//! The owner counts. Streams reach each member in order but at any pace, notices are lost and reordered,
//! sends are refused, successors take over at random, and the view ends with any cut that a flush might choose.

mod assignments;
mod following;
mod stories;
mod views;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use viewsync_proto::{Refusal, SendError, Time, Uncommitted, View, ViewId};

use crate::assignment::{Membership, Panel};
use crate::log::Log;
use crate::partition::Partition;
use crate::wire::{HEADER_BYTES, Header, Kind, Notice, Outlet, Place};
use crate::{Apply, Assignment, Decision, Policy, Stage, Term};

/// The furthest stage that it has reached, or its refusal.
#[derive(Clone, Default)]
struct Receipt(Arc<Mutex<Option<Result<Stage, Refusal>>>>);

impl Receipt {
    fn set(&self, outcome: Result<Stage, Refusal>) {
        *self.0.lock().unwrap() = Some(outcome);
    }
}

impl crate::Receipt for Receipt {
    fn has_reached(&mut self, stage: Stage, _: &Waker) -> bool {
        matches!(*self.0.lock().unwrap(), Some(Ok(it)) if it == stage || it == Stage::Stable)
    }

    fn refusal(&self) -> Option<Refusal> {
        self.0.lock().unwrap().and_then(Result::err)
    }
}

type Message = (Header, Bytes, Receipt);

#[derive(Default)]
struct Network {
    waiting: VecDeque<Message>,
    sealed: Vec<Message>,
    notices: Vec<(usize, Term, Notice)>,
    /// Those that have yet to pass.
    barriers: Vec<Receipt>,
    is_full: bool,
    /// What a broadcast with a payload gets while another is waiting.
    second_piece_gets: Option<SendError>,
}

impl Outlet for Network {
    fn broadcast(
        &mut self,
        header: Header,
        payload: &[u8],
    ) -> Result<Box<dyn crate::Receipt>, SendError> {
        assert!(header.encode_with(&[]).len() <= HEADER_BYTES);
        if self.is_full {
            return Err(SendError::Full);
        } else if !payload.is_empty() && !self.waiting.is_empty() {
            self.second_piece_gets.map_or(Ok(()), Err)?;
        }
        let receipt = Receipt::default();
        self.waiting.push_back((header, Bytes::copy_from_slice(payload), receipt.clone()));
        Ok(Box::new(receipt))
    }

    fn barrier(&mut self) -> Box<dyn crate::Receipt> {
        let receipt = Receipt::default();
        self.barriers.push(receipt.clone());
        Box::new(receipt)
    }

    fn tell(&mut self, rank: usize, term: Term, notice: Notice) {
        // Takeovers come from the dice here, and not from the watch.
        if let Notice::Confirm(_) | Notice::Check(_) | Notice::Checked(_) = notice {
            self.notices.push((rank, term, notice));
        }
    }

    fn distance(&self, _: usize) -> Duration {
        Duration::ZERO
    }
}

struct Member {
    partition: Partition,
    log: Log,
    applied: Vec<Bytes>,
    out: Network,
    /// How much of each member's stream.
    held: Vec<usize>,
    delivered: Vec<usize>,
}

struct Request {
    /// Empty for a read.
    write: Bytes,
    count: usize,
    /// The highest count that had been answered when it was made.
    at_least: usize,
    verdict: Decision,
}

struct World {
    members: Vec<Member>,
    requests: Vec<Request>,
    dice: fastrand::Rng,
    now: Time,
    loses_notices: bool,
}

impl World {
    fn new(seed: u64, size: usize) -> World {
        World::settling_at(Stage::Committed, seed, size)
    }

    fn settling_at(settle_at: Stage, seed: u64, size: usize) -> World {
        let (now, term) =
            (Time::default(), Term { view: ViewId::default(), partition: 0, number: 0 });
        let member = |me| {
            let (membership, log) =
                (Membership { me, members: size, first_home: 0, settle_at }, Log::default());
            let (partition, applied, out) =
                (Partition::new(membership, term, &log, now), vec![], Network::default());
            Member { partition, log, applied, out, held: vec![0; size], delivered: vec![0; size] }
        };
        let members = (0..size).map(member).collect();
        World {
            members,
            requests: Vec::new(),
            dice: fastrand::Rng::with_seed(seed),
            now,
            loses_notices: false,
        }
    }

    fn answered(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter().filter(|it| it.verdict.peek() == Some(Ok(())))
    }

    fn skips(&self) -> usize {
        let sealed = self.members.iter().flat_map(|it| &it.out.sealed);
        sealed.filter(|it| matches!(it.0, Header::Entry(_, Place { kind: Kind::Skip, .. }))).count()
    }

    fn request(&mut self, at: usize, is_write: bool) -> Option<Decision> {
        let at_least = self.answered().map(|it| it.count).max().unwrap_or(0);
        let Member { partition, log, applied, out, .. } = &mut self.members[at];
        let count = applied.len() + partition.unapplied(log).count() + usize::from(is_write);
        let write = Bytes::from(if is_write {
            format!("{count} {}", self.requests.len())
        } else {
            String::new()
        });
        let verdict =
            partition.decide(out, log, write.clone(), Apply::OnceSettled, self.now)?.unwrap();
        self.requests.push(Request { write, count, at_least, verdict: verdict.clone() });
        Some(verdict)
    }

    fn seal(&mut self, at: usize) {
        let Member { out, held, .. } = &mut self.members[at];
        out.sealed.extend(out.waiting.pop_front());
        held[at] = out.sealed.len();
    }

    fn refuse(&mut self, at: usize) {
        let refused = Err(Refusal::Minority);
        self.members[at].out.waiting.drain(..).for_each(|it| it.2.set(refused));
    }

    fn hold(&mut self, at: usize, from: usize) {
        let sealed = self.members[from].out.sealed.len();
        self.members[at].held[from] = sealed.min(self.members[at].held[from] + 1);
    }

    /// The view has no successor yet, so any barrier may pass.
    fn commit(&mut self, from: usize) {
        self.members[from].out.barriers.drain(..).for_each(|it| it.set(Ok(Stage::Stable)));
        for (index, (.., receipt)) in self.members[from].out.sealed.iter().enumerate() {
            if self.members.iter().filter(|it| it.held[from] > index).count()
                > self.members.len() / 2
            {
                receipt.set(Ok(Stage::Committed));
            }
            if self.members.iter().all(|it| it.delivered[from] > index) {
                receipt.set(Ok(Stage::Stable));
            }
        }
    }

    fn deliver(&mut self, at: usize, from: usize) {
        let next = self.members[at].delivered[from];
        if next < self.members[at].held[from] {
            let (header, payload, _) = self.members[from].out.sealed[next].clone();
            let Member { partition, log, delivered, .. } = &mut self.members[at];
            delivered[from] += 1;
            if let Header::Entry(term, place) = header {
                log.insert(term.number, place, payload);
            }
            partition.handle_broadcast(log, from, header, self.now);
        }
    }

    fn pass_notice(&mut self, from: usize, is_lost: bool) {
        let notices = &mut self.members[from].out.notices;
        if !notices.is_empty() {
            let (to, term, notice) = notices.swap_remove(self.dice.usize(..notices.len()));
            let Member { partition, out, .. } = &mut self.members[to];
            (!is_lost).then(|| partition.handle_notice(out, from, (term, notice), self.now));
        }
    }

    /// Returns when the member asks to be polled again.
    fn poll(&mut self, at: usize) -> Option<Time> {
        let Member { partition, log, applied, out, .. } = &mut self.members[at];
        let again_at = partition.poll(out, log, self.now);
        while let Some(entry) = log.take_settled() {
            partition.tenure().into_iter().for_each(|tenure| tenure.answer(Waker::noop(), log));
            applied.extend(Some(entry).filter(|it| !it.is_empty()));
        }
        again_at
    }

    /// Some members and paths are much slower than others for a while.
    fn run_wild(&mut self) {
        let size = self.members.len();
        let pace: Vec<u8> =
            (0..size * size).map(|_| [0, 30, 255, 255][self.dice.usize(..4)]).collect();
        for _ in 0..60 * size {
            let (at, from) = (self.dice.usize(..size), self.dice.usize(..size));
            let is_open = at == from || self.dice.u8(..) < pace[at * size + from];
            match self.dice.u8(..64) {
                0 => self.members[at].partition.take_over(),
                1 => self.refuse(at),
                2 => self.pass_notice(from, true),
                3 => self.now = self.now + Duration::from_millis(60),
                roll @ 4..12 => drop(self.request(at, roll > 6)),
                12..20 => self.seal(at),
                20..24 => self.commit(at),
                24..32 => self.pass_notice(from, false),
                32..42 => _ = self.poll(at),
                42..46 if is_open => self.hold(at, from),
                _ if is_open => {
                    self.hold(at, from);
                    self.deliver(at, from);
                }
                _ => {}
            }
        }
    }

    /// The two owners keep taking the keys from each other, and the arbiter hears one of them late.
    /// So about one change of owner in five is a skip, which [`World::run_wild`] seldom comes to.
    fn run_rivals(&mut self) {
        let (size, late) = (self.members.len(), self.dice.usize(..2));
        for _ in 0..150 * size {
            let (at, from) = (self.dice.usize(..size), self.dice.usize(..size));
            let is_successor = self.members[at].partition.tenure().is_none();
            let next = self.members[at].out.waiting.front().map(|it| it.0);
            let stalls = matches!(next, Some(Header::Entry(_, Place { kind: Kind::Opening, .. })));
            match self.dice.u8(..64) {
                0 if self.dice.u8(..4) == 0 => self.refuse(at),
                0 => self.now = self.now + Duration::from_millis(60),
                1 => self.members[at].partition.take_over(),
                2..8 if !is_successor => self.members[at].partition.take_over(),
                roll @ 8..12 => drop(self.request(at, roll > 8)),
                12..22 if !stalls || self.dice.u8(..8) == 0 => self.seal(at),
                22..26 => self.commit(at),
                26..32 => self.pass_notice(from, false),
                32..42 => _ = self.poll(at),
                42.. if (at, from) != (2, late) || self.dice.bool() => {
                    self.hold(at, from);
                    self.deliver(at, from);
                }
                _ => {}
            }
        }
    }

    /// Whatever has gone before, some member comes to own the partition, and its next write is settled.
    fn run_calm(&mut self) -> bool {
        let (size, mut verdict) = (self.members.len(), None);
        (0..500).any(|_| {
            self.now = self.now + Duration::from_millis(20);
            for at in 0..size {
                self.poll(at);
                self.seal(at);
                self.commit(at);
                for from in 0..size {
                    self.hold(at, from);
                    self.deliver(at, from);
                    self.pass_notice(from, false);
                }
                verdict.take_if(|it: &mut Decision| matches!(it.peek(), Some(Err(_))));
                verdict = verdict.take().or_else(|| self.request(at, true));
            }
            verdict.as_ref().is_some_and(|it| it.peek() == Some(Ok(())))
        })
    }

    /// These members do all that they can, and the rest do nothing.
    fn run_among(&mut self, awake: &[usize]) {
        for &at in awake.iter().cycle().take(20 * awake.len()) {
            self.poll(at);
            self.seal(at);
            self.commit(at);
            for &from in awake {
                self.hold(at, from);
                self.deliver(at, from);
                self.pass_notice(from, self.loses_notices);
            }
        }
    }

    /// Returns what the survivors have applied, which is the same for all.
    fn end_view(&mut self) -> Vec<Bytes> {
        self.end_view_among(self.members.len() / 2 + 1).0
    }

    /// Also returns the cut.
    fn end_view_among(&mut self, count: usize) -> (Vec<Bytes>, Vec<usize>) {
        let size = self.members.len();
        let mut survivors = Vec::from_iter(0..size);
        self.dice.shuffle(&mut survivors);
        survivors.truncate(count);
        let most = |from: usize| survivors.iter().map(|&it| self.members[it].held[from]).max();
        let cut: Vec<_> = (0..size).filter_map(most).collect();
        let states = survivors.iter().map(|&at| {
            self.members[at].held = cut.clone();
            while self.members[at].delivered != cut {
                let from = self.dice.usize(..size);
                self.deliver(at, from);
            }
            let rest = std::mem::take(&mut self.members[at].log).into_rest();
            let all = self.members[at].applied.iter().cloned().chain(rest);
            all.filter(|it| !it.is_empty()).collect()
        });
        let states: Vec<Vec<Bytes>> = states.collect();
        assert!(states.iter().all(|it| *it == states[0]), "survivors differ: {states:?}");
        (states[0].clone(), cut)
    }

    fn judge(&self, state: &[Bytes]) {
        for (count, write) in (1..).zip(state) {
            assert!(write.starts_with(format!("{count} ").as_bytes()), "miscounted: {state:?}");
        }
        assert!(self.members.iter().all(|it| state.starts_with(&it.applied)), "a write was undone");
        for Request { write, count, at_least, .. } in self.answered() {
            assert!(*count >= at_least + usize::from(!write.is_empty()), "answered from the past");
            assert!(*count <= state.len(), "an answer rests on a write that was lost");
            assert!(write.is_empty() || state[count - 1] == write, "an answered write was lost");
        }
        for Request { write, verdict, .. } in &self.requests {
            let is_refused = matches!(verdict.peek(), Some(Err(Uncommitted::Refused(_))));
            assert!(!is_refused || !state.contains(write), "a refused write was applied");
        }
    }
}

#[test]
fn no_interleaving_loses_an_answered_write_or_answers_from_the_past() {
    let (mut terms, mut answers, mut skips) = (0, 0, 0);
    let first = std::env::var("OWNERS_FROM").map_or(0, |it| it.parse().unwrap());
    for seed in first..first + 12_000 {
        let mut world = World::new(seed, [3, 4, 5][seed as usize % 3]);
        (0..1 + seed % 7).for_each(|_| world.run_wild());
        assert!(seed % 5 > 0 || world.run_calm(), "seed {seed} is stuck");
        terms += world.members.iter().map(|it| it.log.term).max().unwrap();
        answers += world.answered().count();
        skips += world.skips();
        let state = world.end_view();
        world.judge(&state);
    }
    assert!(terms > 6000 && answers > 12_000, "only {terms} takeovers and {answers} answers");
    assert!(skips > 200, "only {skips} skips");
}

#[test]
fn no_run_of_skipped_terms_loses_an_answered_write_or_answers_from_the_past() {
    let (mut answers, mut skips) = (0, 0);
    let first = std::env::var("OWNERS_FROM").map_or(0, |it| it.parse().unwrap());
    for seed in first..first + 3000 {
        let size = 3 + seed as usize % 4;
        let mut world = World::new(seed, size);
        for _ in 0..1 + seed % 7 {
            if world.dice.u8(..4) == 0 { world.run_wild() } else { world.run_rivals() }
        }
        assert!(seed % 5 > 0 || world.run_calm(), "seed {seed} is stuck");
        (answers, skips) = (answers + world.answered().count(), skips + world.skips());
        let (state, _) = world.end_view_among(size.div_ceil(2));
        world.judge(&state);
    }
    assert!(skips > 1000 && answers > 3000, "only {skips} skips and {answers} answers");
}

/// An epoch that says that nothing was lost begins from what only half of the last view holds.
#[test]
fn half_of_any_view_has_every_answered_write_and_at_stable_every_member_has() {
    let mut answers = [[0; 5]; 2];
    for seed in 0..6000 {
        let (size, is_stable) = (1 + seed as usize % 5, seed % 4 == 0);
        let settle_at = if is_stable { Stage::Stable } else { Stage::Committed };
        let mut world = World::settling_at(settle_at, seed, size);
        (0..1 + seed % 7).for_each(|_| world.run_wild());
        assert!(seed % 3 > 0 || world.run_calm(), "seed {seed} is stuck");
        for Member { log, applied, .. } in world.members.iter().filter(|_| is_stable) {
            let known = applied.len() + log.unapplied().filter(|it| !it.is_empty()).count();
            assert!(world.answered().all(|it| it.count <= known), "seed {seed}: not stable");
        }
        answers[usize::from(is_stable)][size - 1] += world.answered().count();
        let (state, _) = world.end_view_among(size.div_ceil(2));
        world.judge(&state);
    }
    assert!(answers.as_flattened().iter().all(|&it| it > 300), "only {answers:?} answers");
}

#[test]
fn a_partition_has_three_different_keepers_and_each_owner_is_the_last_ones_successor() {
    for (members, partition) in (3..8).flat_map(|it| (0..10).map(move |partition| (it, partition)))
    {
        let panel = |number| {
            Panel::of(
                Term { view: ViewId::default(), partition, number },
                members,
                0,
                Stage::Committed,
            )
        };
        for number in 0..4 {
            let (owner, (successor, arbiter)) =
                (panel(number).owner, panel(number).followers.unwrap());
            assert!(owner != successor && successor != arbiter && arbiter != owner);
            assert_eq!(panel(number + 1).owner, successor);
        }
    }
}

#[test]
fn a_successor_decides_once_a_majority_has_its_opening_and_no_sooner() {
    let mut world = World::new(0, 5);
    world.members[1].partition.take_over();
    world.run_among(&[1, 2]);
    assert_eq!(world.members[1].log.term, 1);
    assert!(world.request(1, true).is_none());
    world.run_among(&[1, 2, 4]);
    let write = world.request(1, true).unwrap();
    world.run_among(&[1, 2, 4]);
    assert_eq!(write.peek(), Some(Ok(())));
}

/// A member owns every other term, and a notice may be late by any amount.
#[test]
fn only_a_followers_confirmation_of_this_very_term_settles_a_decision() {
    let mut world = World::new(0, 5);
    let write = world.request(0, true).unwrap();
    world.run_among(&[0, 3, 4]);
    for (from, number, expected) in [(3, 0, None), (1, 2, None), (1, 0, Some(Ok(())))] {
        let Member { partition, out, .. } = &mut world.members[0];
        let term = Term { number, ..partition.term() };
        partition.handle_notice(out, from, (term, Notice::Confirm(1)), world.now);
        world.poll(0);
        assert_eq!(write.peek(), expected);
    }
}

#[test]
fn an_idle_owner_makes_up_for_lost_notes_has_everyone_apply_and_then_falls_silent() {
    let mut world = World::new(0, 3);
    let run = |world: &mut World, loses_notices| {
        (world.now, world.loses_notices) = (world.now + Duration::from_secs(1), loses_notices);
        world.run_among(&[0, 1, 2]);
        world.members.iter().map(|it| it.out.sealed.len()).sum::<usize>()
    };
    world.members[1].partition.take_over();
    run(&mut world, true);
    assert!(world.request(1, true).is_none());
    (0..2).for_each(|_| _ = run(&mut world, false));

    let write = world.request(1, true).unwrap();
    run(&mut world, true);
    assert_eq!(write.peek(), None);
    run(&mut world, false);
    assert_eq!(write.peek(), Some(Ok(())));
    let broadcasts = run(&mut world, false);
    assert!(world.members.iter().all(|it| it.applied.len() == 1));
    assert_eq!(run(&mut world, false), broadcasts);
}
