//! Frames that no correct server sends, which only a test inside the crate can make.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::wire::{self, Frame, Head, Hello, InView, Message, Proposal, Want};
use crate::*;

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

/// Server `a` is alone in a view with one message, and its file would add `b`.
fn running() -> (Node, ViewId, Time) {
    let (cluster, server, settings) = (name("c"), name("a"), Settings::default());
    let mut now = Time::default();
    let mut node = Node::new(
        Config { cluster, server, seed: 1, wall_clock: Default::default(), settings },
        now,
    );
    let wanted = Some(Configuration::new([name("a")]));
    let first_start = FirstStart::ByItself { neighbours: Vec::new() };
    let config =
        GroupConfig { name: name("g"), wanted, note: Default::default(), first_start, spill: None };
    let group = node.join(now, config).unwrap();
    node.set_fleet(now, ["a", "b", "stranger"].map(name));
    let mut taken = 0;
    for _ in 0..10 {
        now = now + Duration::from_millis(1);
        node.poll(now);
        taken += std::iter::from_fn(|| node.poll_event(group)).count() as u64;
        node.acknowledge(group, taken);
    }
    node.send(group, b"a secret", None).unwrap();
    node.want(now, group, Some(Configuration::new([name("a"), name("b")]))).unwrap();
    node.poll(now);
    let view = node.status(now).remove(0).view.unwrap().id;
    (node, view, now)
}

/// Has `from` connect and say this of the present view. Returns the phase afterwards, and the reply.
fn hear(from: &str, body: InView) -> (Phase, Vec<u8>) {
    let (mut node, view, now) = running();
    let mut bytes = Vec::new();
    Hello { cluster: name("c"), server: name(from), process: 7, generation: 9, via: None }
        .encode(&mut bytes);
    let head = Head::Group(wire::digest(["g"]), &Message::InView(view, body));
    Frame::new(&head).finish(|part| bytes.extend(part));

    let connection = node.handle_accepted(now, Some(name(from)));
    node.handle_bytes(now, connection, &bytes);
    let mut reply = VecDeque::new();
    node.poll_transmit(connection, &mut reply);
    (node.status(now)[0].phase, Vec::from(reply).concat())
}

#[test]
fn a_server_with_no_part_in_a_group_cannot_end_a_members_stay() {
    assert_eq!(hear("b", InView::Superseded).0, Phase::Seeking);
    assert_eq!(hear("stranger", InView::Superseded).0, Phase::Primary);
}

#[test]
fn a_server_with_no_part_in_a_group_cannot_fetch_its_messages() {
    let is_served = |from| {
        let (_, reply) = hear(from, InView::Fetch(vec![Want { sender: 0, first: 2, last: 2 }]));
        reply.windows(8).any(|bytes| bytes == b"a secret")
    };
    assert!(is_served("b") && !is_served("stranger"));
}

#[test]
fn a_decision_whose_cut_omits_a_stable_chunk_is_not_acted_on() {
    let (mut node, _, now) = running();
    let view = node.status(now).remove(0).view.unwrap();
    let phase_after_cut_at = |last| {
        let decision = Proposal {
            next: Arc::new(View { id: view.id.next(), ..View::clone(&view) }),
            cut: vec![last],
            base: vec![last],
            holders: vec![0],
            all_have_room: true,
            delivered: None,
            changes: Vec::new(),
        };
        hear("b", InView::Decided(Box::new(decision))).0
    };
    assert_eq!([0, 2].map(phase_after_cut_at), [Phase::Primary, Phase::Flushing]);
}
