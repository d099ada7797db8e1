use std::sync::Arc;

use crate::group::flush::{LongFetches, Repair, offer, serve_fetch, take_fetched, take_offer};
use crate::group::rig::{self, A, Arrival, B, C, D, E, Rig, chunk, name};
use crate::group::stream::{Shares, Streams};
use crate::ranks::Rank;
use crate::settings::MAX_MESSAGE_BYTES;
use crate::status::Change;
use crate::view::View;
use crate::wire::{InView, Malformed, Proposal, Want};

/// The member `A` of four, which holds nothing of a cut.
struct Fetcher {
    rig: Rig,
    streams: Streams,
    repair: Repair,
}

impl Fetcher {
    fn new(proposal: impl FnOnce(&Rig) -> Proposal) -> Fetcher {
        let rig = Rig::new(4, A);
        Fetcher { streams: rig.streams(&[]), repair: Repair::new(&proposal(&rig)), rig }
    }

    /// Polls, and returns whom it asks for which sender's chunks, from which to which.
    fn requests(&mut self) -> Vec<(Rank, Rank, u64, u64)> {
        let view = self.rig.view.clone();
        self.repair.poll(&mut self.rig.cx(), &view, &self.streams);
        let mut requests = Vec::new();
        for sent in self.rig.take_sent() {
            let InView::Fetch(wants) = sent.body else { panic!("{:?}", sent.body) };
            requests.extend(wants.iter().map(|it| (sent.to, it.sender, it.first, it.last)));
        }
        requests
    }

    fn receive(&mut self, from: Rank, chunks: &[(Rank, u64)], bytes: usize) {
        let (cx, arrival) = (self.rig.cx(), Arrival::of(chunks, bytes));
        self.repair.handle_repair(&cx, &mut self.streams, &name(from), arrival.pieces()).unwrap();
    }
}

#[test]
fn each_holder_is_asked_for_its_part_and_again_only_when_it_has_answered() {
    let mut fetcher = Fetcher::new(|rig| Proposal {
        holders: vec![A, B, C, B],
        ..rig.proposal(&[1, 4, 2, 2], A)
    });
    assert_eq!(fetcher.requests(), [(B, B, 2, 4), (B, D, 2, 2), (C, C, 2, 2)]);
    assert_eq!(fetcher.requests(), []);
    fetcher.receive(B, &[(B, 2), (D, 2)], 8);
    assert_eq!(fetcher.requests(), [(B, B, 3, 4)]);
}

#[test]
fn only_the_next_chunk_of_a_stream_is_taken_and_none_beyond_the_cut() {
    let mut fetcher = Fetcher::new(|rig| rig.proposal(&[1, 3, 3, 1], B));
    fetcher.receive(B, &[(B, 2), (B, 2), (B, 3), (B, 4), (C, 3), (E, 2)], 8);
    assert_eq!(fetcher.streams.all_held(), [1, 3, 1, 1]);
}

#[test]
fn after_a_tick_without_progress_everyone_is_asked_and_whoever_answers_is_the_holder() {
    let changes = vec![(name(E), Change::Joined)];
    let mut fetcher = Fetcher::new(|rig| Proposal { changes, ..rig.proposal(&[1, 5, 1, 1], B) });
    fetcher.requests();
    fetcher.rig.wait(60);
    fetcher.receive(B, &[(B, 2)], 8);
    assert_eq!(fetcher.requests(), [(B, B, 3, 5)]);
    assert_eq!(fetcher.repair.progressed_at(), Some(fetcher.rig.now));
    assert_eq!(fetcher.rig.timer(), Some(100));

    fetcher.rig.wait(100);
    assert_eq!(fetcher.requests(), [B, C, D, E].map(|to| (to, B, 3, 3)));
    fetcher.receive(E, &[(B, 3)], 8);
    assert_eq!(fetcher.requests(), [(E, B, 4, 5)]);
}

#[test]
fn a_long_cut_is_fetched_from_the_senders_that_are_kept() {
    let mut fetcher = Fetcher::new(|rig| {
        let next = Arc::new(View { id: rig.view.id.next(), ..rig::view(3) });
        Proposal { next, ..rig.proposal(&[1, 1, 5, 5], B) }
    });
    fetcher.requests();
    fetcher.receive(B, &[(C, 2)], 100 << 10);
    assert_eq!(fetcher.requests(), [(B, C, 3, 5), (B, D, 2, 5)]);
    fetcher.receive(B, &[(C, 3)], 30 << 10);
    assert_eq!(fetcher.requests(), [(B, D, 2, 5), (C, C, 4, 5)]);
}

#[test]
fn an_offer_carries_up_to_48_kib_and_an_answer_a_whole_frame() {
    let mut rig = Rig::new(2, A);
    let (view, mut streams) = (rig.view.clone(), rig.streams(&[]));
    (0..40).for_each(|_| _ = streams.push(A, chunk(10 << 10)));
    let wants = [Want { sender: A, first: 3, last: 41 }];
    let up_to = |last| (3..=last).map(|number| (A, number)).collect::<Vec<_>>();

    offer(&mut rig.cx(), &view, &streams, B, &wants);
    serve_fetch(&mut rig.cx(), &view, &streams, &name(B), &wants);
    let frames: Vec<_> = rig.take_sent().into_iter().map(|it| (it.to, it.chunks)).collect();
    assert_eq!(frames, [(B, up_to(7)), (B, up_to(28))]);
}

#[test]
fn nothing_is_sent_by_one_that_lacks_the_chunks_or_to_one_that_is_not_reading() {
    let mut rig = Rig::new(2, A);
    let (view, streams) = (rig.view.clone(), rig.streams(&[2, 1]));
    for (sender, frames) in [(B, 0), (A, 2)] {
        let wants = [Want { sender, first: 2, last: 2 }];
        (0..10).for_each(|_| serve_fetch(&mut rig.cx(), &view, &streams, &name(B), &wants));
        assert_eq!(rig.take_sent().len(), frames);
    }
}

#[test]
fn a_large_chunk_is_not_sent_again_for_each_search() {
    let (mut rig, mut fetches) = (Rig::new(2, A), LongFetches::default());
    let (view, mut streams) = (rig.view.clone(), rig.streams(&[]));
    streams.push(A, chunk(100 << 10));
    let search = [Want { sender: A, first: 2, last: 2 }];
    let copies = [100, 100, 400, 0].map(|wait| {
        assert!(fetches.take(rig.now, view.id, &streams, &name(B), &search));
        fetches.poll(&mut rig.cx(), |_| Some((&view, &streams)));
        rig.wait(wait);
        fetches.poll(&mut rig.cx(), |_| Some((&view, &streams)));
        rig.take_sent().len()
    });
    assert_eq!(copies, [1, 0, 0, 1], "only once it may have been dropped");
}

#[test]
fn an_offer_is_taken_but_for_chunks_in_the_members_own_name() {
    let mut streams = Rig::new(2, A).streams(&[]);
    take_offer(&mut streams, A, Arrival::of(&[(A, 2), (B, 2), (C, 2)], 8).pieces()).unwrap();
    assert_eq!(streams.all_held(), [1, 2]);
}

/// With the smallest budget, nearly all that a member may hold is the allowance for large messages.
fn small_streams() -> (Rig, Streams, usize) {
    let (rig, budget_bytes) = (Rig::new(10, A), 1 << 20);
    let streams = Streams::new(&rig.view, budget_bytes as u64 / 4);
    (rig, streams, budget_bytes + (10 + 3) * MAX_MESSAGE_BYTES)
}

#[test]
fn offers_without_end_are_dropped_before_they_outgrow_the_budget() {
    let (_, mut streams, allowed) = small_streams();
    for number in 2..200 {
        let _ =
            take_offer(&mut streams, A, Arrival::of(&[(B, number)], MAX_MESSAGE_BYTES).pieces());
    }
    assert!((10 * MAX_MESSAGE_BYTES..=allowed).contains(&streams.bytes()), "{}", streams.bytes());
}

fn fetch_without_end(rig: &mut Rig, streams: &mut Streams) -> Result<(), Malformed> {
    let mut repair = Repair::new(&rig.proposal(&vec![200; streams.len()], B));
    (2..200).try_for_each(|number| {
        let arrival = Arrival::of(&[(B, number)], MAX_MESSAGE_BYTES);
        repair.handle_repair(&rig.cx(), streams, &name(B), arrival.pieces())
    })
}

#[test]
fn a_forged_cut_does_not_outgrow_a_small_budget() {
    let (mut rig, mut streams, allowed) = small_streams();
    let _ = fetch_without_end(&mut rig, &mut streams);
    assert!(streams.bytes() <= allowed, "promise 6 allows less than {}", streams.bytes());
}

#[test]
fn a_true_cut_of_two_large_chunks_from_each_sender_is_fetched_within_a_small_budget() {
    let (mut rig, mut streams, allowed) = small_streams();
    streams.mark_view_delivered();
    for sender in 0..streams.len() {
        streams.push(sender, chunk(MAX_MESSAGE_BYTES));
        streams.next_to_queue(sender, 2);
        streams.mark_delivered(sender, 2);
    }
    streams.wedge();
    streams.set_final_shares(&Shares::new(rig.now, &streams, A));
    let cut = vec![3; streams.len()];
    let mut repair = Repair::new(&rig.proposal(&cut, B));
    for sender in 0..streams.len() {
        let arrival = Arrival::of(&[(sender, 3)], MAX_MESSAGE_BYTES);
        repair.handle_repair(&rig.cx(), &mut streams, &name(B), arrival.pieces()).unwrap();
        assert!(streams.bytes() <= allowed, "promise 6 allows less than {}", streams.bytes());
    }
    assert!(streams.holds(&cut) && streams.is_stable_within(&[2; 10]));
}

/// A founder may truly lack two large chunks of each sender, and need both for its replay.
#[test]
fn a_founders_fetch_outgrows_a_small_budget() {
    for (members, budget_bytes, in_queues) in [(10, 1 << 20, 3), (3, 1 << 20, 3), (12, 4 << 20, 0)]
    {
        let mut streams = Streams::new(&Rig::new(members, A).view, budget_bytes as u64 / 4);
        for number in 2..200 {
            let arrival = Arrival::of(&[(B, number)], MAX_MESSAGE_BYTES);
            let _ = take_fetched(&mut streams, &vec![200; members], arrival.pieces());
        }
        let needed = 2 * members * MAX_MESSAGE_BYTES;
        let allowed = budget_bytes + needed + in_queues * MAX_MESSAGE_BYTES;
        assert!(streams.bytes() >= needed, "a replay may need more than {}", streams.bytes());
        assert!(streams.bytes() <= allowed, "promise 6 allows less than {}", streams.bytes());
    }
}

#[test]
fn a_cut_without_end_is_malformed_before_it_outgrows_the_default_budget() {
    let mut rig = Rig::new(2, A);
    let mut streams = rig.streams(&[]);
    let fetched = fetch_without_end(&mut rig, &mut streams);
    assert_eq!(fetched, Err(Malformed("a cut is larger than any window")));
    assert_eq!(streams.bytes() >> 20, 37, "twice a window, its history and two large chunks");
}

#[test]
#[should_panic(expected = "a server spoke as another")]
// stated limit: docs/security.md
fn a_member_forges_the_sender_of_a_message() {
    let mut fetcher = Fetcher::new(|rig| rig.proposal(&[1, 1, 2, 1], B));
    // `C` has sent nothing. Had it sent this and died, the very same bytes would come from `B`.
    fetcher.receive(B, &[(C, 2)], 8);
    assert_eq!(fetcher.streams.held(C), Streams::VIEW_CHUNK, "a server spoke as another");
}
