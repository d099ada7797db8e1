use super::ballot;
use crate::group::flush::Acceptor;
use crate::group::rig::{A, B, C, Rig};
use crate::wire::{Ballot, InView};

/// The acceptor of the last of three members.
struct Scene {
    rig: Rig,
    acceptor: Acceptor,
}

impl Scene {
    fn new() -> Scene {
        Scene { rig: Rig::new(3, C), acceptor: Acceptor::default() }
    }

    fn prepare(&mut self, ballot: Ballot) -> Result<(), Ballot> {
        let view = self.rig.view.clone();
        self.acceptor.promise(&self.rig.cx(), &view, ballot)
    }

    fn propose(&mut self, ballot: Ballot, cut: &[u64]) -> Result<(), Ballot> {
        let (view, proposal) = (self.rig.view.clone(), self.rig.proposal(cut, A));
        self.acceptor.consider(&self.rig.cx(), &view, ballot, proposal)
    }

    /// Returns the ballot that it accepts, now that it holds this much.
    fn poll(&mut self, held: &[u64]) -> Option<Ballot> {
        let (view, streams) = (self.rig.view.clone(), self.rig.streams(held));
        self.acceptor.poll(&mut self.rig.cx(), &view, &streams)
    }

    fn accepted_cut(&self) -> Option<&[u64]> {
        self.acceptor.accepted().map(|(_, proposal)| &proposal.cut[..])
    }
}

#[test]
fn the_first_promise_wedges_and_every_promise_bars_lower_ballots() {
    let mut scene = Scene::new();
    let began = scene.rig.now;
    assert_eq!(scene.prepare(ballot(1, A)), Ok(()));
    scene.rig.wait(10);
    assert_eq!(scene.prepare(ballot(1, B)), Ok(()));
    assert_eq!(scene.prepare(ballot(1, B)), Ok(()), "a request may be repeated");

    assert_eq!(scene.prepare(ballot(1, A)), Err(ballot(1, B)));
    assert_eq!(scene.propose(ballot(1, A), &[1, 1, 1]), Err(ballot(1, B)));
    assert_eq!(scene.poll(&[1, 1, 1]), None);
    assert_eq!(scene.acceptor.wedged_at(), Some(began));
    assert_eq!(scene.acceptor.promised(), Some((ballot(1, B), scene.rig.now)));
}

#[test]
fn a_proposal_is_accepted_only_once_its_cut_is_held() {
    let mut scene = Scene::new();
    scene.propose(ballot(1, A), &[3, 1, 1]).unwrap();
    assert_eq!((scene.poll(&[2, 1, 1]), scene.accepted_cut()), (None, None));
    assert_eq!(scene.poll(&[3, 1, 1]), Some(ballot(1, A)));
    assert_eq!(scene.accepted_cut(), Some(&[3, 1, 1][..]));
}

/// Otherwise it would vote, in the higher ballot, for a value that nobody had proposed in it.
#[test]
fn a_higher_promise_drops_a_proposal_whose_cut_is_still_being_fetched() {
    let mut scene = Scene::new();
    scene.propose(ballot(1, A), &[3, 1, 1]).unwrap();
    scene.prepare(ballot(2, B)).unwrap();
    assert_eq!((scene.poll(&[3, 1, 1]), scene.accepted_cut()), (None, None));
}

#[test]
fn a_higher_proposal_replaces_one_whose_cut_is_still_being_fetched() {
    let mut scene = Scene::new();
    scene.propose(ballot(1, A), &[3, 1, 1]).unwrap();
    scene.propose(ballot(2, B), &[2, 1, 1]).unwrap();
    assert_eq!(scene.poll(&[3, 1, 1]), Some(ballot(2, B)));
    assert_eq!(scene.accepted_cut(), Some(&[2, 1, 1][..]));
}

#[test]
fn a_repeated_request_neither_drops_the_proposal_nor_restarts_its_fetch() {
    let mut scene = Scene::new();
    let is_fetch = |body: &InView| matches!(body, InView::Fetch(_));
    scene.propose(ballot(1, A), &[3, 1, 1]).unwrap();
    scene.poll(&[1, 1, 1]);
    assert_eq!(scene.rig.take_recipients(is_fetch), [A]);

    scene.propose(ballot(1, A), &[3, 1, 1]).unwrap();
    scene.prepare(ballot(1, A)).unwrap();
    scene.poll(&[1, 1, 1]);
    assert_eq!(scene.rig.take_recipients(is_fetch), []);
    assert_eq!(scene.poll(&[3, 1, 1]), Some(ballot(1, A)));
}

#[test]
fn a_fetch_carries_over_to_a_decision_only_if_it_is_for_the_same_cut() {
    for (decided, carries_over) in [([3, 1, 1], true), ([2, 1, 1], false)] {
        let mut scene = Scene::new();
        scene.propose(ballot(1, A), &[3, 1, 1]).unwrap();
        scene.poll(&[1, 1, 1]);
        let repair = scene.acceptor.into_repair(&scene.rig.proposal(&decided, A));
        assert_eq!(repair.progressed_at().is_some(), carries_over);
    }
}
