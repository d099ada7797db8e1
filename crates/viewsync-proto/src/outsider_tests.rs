//! A server that is in the file and on no roster may call, but has no say in a group.

use std::sync::Arc;
use std::time::Duration;

use crate::puppet::{PROCESS, Victim, name, names};
use crate::wire::{Claim, InView, Message, Place, Recovery, Split, Standing, Transfer};
use crate::*;

const BALLOT: Epoch = Epoch { round: 1 << 41, nonce: 1 };

/// Server `a` is a primary by itself. Its file would add `b`, and has `x` on no roster.
fn running() -> (Victim, View) {
    let mut a = Victim::new("abx");
    a.join("a", FirstStart::ByItself { neighbours: Vec::new() });
    a.node.want(a.now, a.group, Some(Configuration::new(names("ab")))).unwrap();
    let view = a.node.status(a.now).remove(0).view.unwrap();
    assert_eq!(phase(&mut a), Phase::Primary);
    (a, view)
}

/// It has lost its place, still has its state, and waits for `b`.
fn seeking() -> (Victim, View) {
    let (mut a, view) = running();
    let b = a.connect("b");
    a.deliver(b, Victim::frame(&Message::InView(view.id, InView::Superseded)));
    a.wait(Duration::from_millis(10));
    assert_eq!(phase(&mut a), Phase::Seeking);
    (a, view)
}

fn phase(a: &mut Victim) -> Phase {
    a.node.status(a.now)[0].phase
}

/// Runs a founder's two rounds. Returns the name that `a` would take, if it promised.
fn canvass(a: &mut Victim, on: ConnectionId, ballot: Epoch) -> Option<Member> {
    let candidate = a.hear(on, Recovery::Prepare(ballot)).into_iter().find_map(|it| match it {
        Recovery::Promise { candidate, .. } => Some(candidate),
        _ => None,
    })?;
    let founder = candidate.clone();
    a.hear(on, Recovery::Confirm { ballot, candidate: candidate.clone(), founder });
    Some(candidate)
}

/// The first view of a later epoch, with `x` on its roster.
fn usurping(view: &View, member: Member) -> Arc<View> {
    let (id, members) = (ViewId { epoch: BALLOT, number: 1 }, vec![member]);
    let configuration = Arc::new(Configuration::new(names("abx")));
    Arc::new(View { id, members, configuration, ..view.clone() })
}

/// `x` calls, and says that it is the one member of a later primary.
fn pose_as_primary(a: &mut Victim, view: &View) {
    let (x, me) = (a.connect("x"), Member { server: name("x"), process: PROCESS, stay: 1 });
    let view = Some(usurping(view, me.clone()));
    let place = Place { view, me: Some(me), primary: true, ..Place::default() };
    let standing = Standing { place, has_joined: true, ..a.blank_standing("x") };
    a.hear(x, Recovery::Inquire);
    a.hear(x, Recovery::Standing(Box::new(standing)));
}

#[test]
fn a_member_with_a_primary_votes_only_for_a_founder_that_it_names() {
    let gives_up_for = |founder| {
        let (mut a, _) = running();
        let on = a.connect(founder);
        canvass(&mut a, on, BALLOT);
        phase(&mut a) == Phase::Seeking
    };
    assert!(gives_up_for("b") && !gives_up_for("x"));
}

#[test]
fn nobody_promises_a_ballot_that_could_never_be_outbid() {
    let (mut a, _) = seeking();
    let b = a.connect("b");
    assert_eq!(canvass(&mut a, b, Epoch { round: u64::MAX, nonce: u64::MAX }), None);
    assert!(canvass(&mut a, b, BALLOT).is_some());
}

#[test]
fn word_of_a_split_counts_only_from_a_server_that_is_named() {
    for setting in [running, seeking] {
        let stops_for = |server| {
            let (mut a, view) = setting();
            let on = a.connect(server);
            a.hear(on, Recovery::Inquire);
            let (epochs, servers) = ([view.id.epoch, BALLOT], [name("a"), name(server)]);
            a.hear(on, Recovery::Split(Split { epochs, servers }));
            a.node.status(a.now)[0].needs == Some(Need::Choice)
        };
        assert!(stops_for("b") && !stops_for("x"));
    }
}

#[test]
fn an_outsiders_claim_is_answered_so_that_it_can_stop_but_stops_nothing_here() {
    let claim = |server, outlived: bool| {
        let (mut a, view) = running();
        let on = a.connect(server);
        let claim = Claim { epoch: BALLOT, outlived: outlived.then_some(view.id.epoch) };
        a.hear(on, Recovery::Claim(claim));
        a.wait(Duration::from_millis(500));
        let is_proof =
            |it: &Recovery| matches!(it, Recovery::Claim(it) if it.outlived == Some(BALLOT));
        (a.hear(on, Recovery::Inquire).iter().any(is_proof), phase(&mut a))
    };
    assert_eq!(claim("b", true).1, Phase::Seeking);
    assert_eq!([claim("x", false), claim("x", true)], [(true, Phase::Primary); 2]);
}

#[test]
fn an_outsiders_claims_neither_hide_a_real_split_nor_put_the_outsider_in_it() {
    let higher = (1..=8).map(|nonce| Epoch { round: u64::MAX, nonce });
    for made_up in [Vec::from_iter(higher), vec![BALLOT]] {
        let (mut a, view) = running();
        let (b, x) = (a.connect("b"), a.connect("x"));
        let claim = |epoch| {
            let claim = Claim { epoch, outlived: Some(view.id.epoch) };
            Victim::frame(&Message::Recovery(Recovery::Claim(claim)))
        };
        a.deliver(b, claim(BALLOT));
        made_up.into_iter().for_each(|epoch| a.deliver(x, claim(epoch)));
        a.wait(Duration::from_millis(500));
        let split = a.node.standing(a.now, &name("g")).split;
        assert_eq!(split.map(|it| it.servers), Some([name("a"), name("b")]));
    }
}

#[test]
fn a_server_that_is_cut_off_takes_its_state_into_no_epoch_of_an_outsiders() {
    let (mut a, view) = seeking();
    a.wait(Duration::from_secs(2));
    let x = a.connect("x");
    let candidate = canvass(&mut a, x, BALLOT).unwrap();
    let place = Place { view: Some(usurping(&view, candidate)), ..Place::default() };
    let standing = Standing { place, ..a.blank_standing("x") };
    a.hear(x, Recovery::Standing(Box::new(standing)));
    let member = Member { server: name("x"), process: PROCESS, stay: 1 };
    let learn = Transfer::Learn { member, window_bytes: view.window_bytes };
    a.deliver(x, Victim::frame(&Message::Transfer(1, learn)));
    assert_eq!(phase(&mut a), Phase::Seeking);
}

#[test]
fn a_server_with_no_place_looks_for_a_primary_that_it_names_before_it_follows_a_caller() {
    let (mut a, view) = seeking();
    pose_as_primary(&mut a, &view);
    assert_eq!(phase(&mut a), Phase::Seeking);

    let b = a.connect("b");
    for _ in 0..20 {
        let place = Place { primary: true, ..Place::default() };
        let standing = Standing { place, ..a.blank_standing("b") };
        a.hear(b, Recovery::Standing(Box::new(standing)));
        pose_as_primary(&mut a, &view);
        a.wait(Duration::from_millis(100));
        assert_eq!(phase(&mut a), Phase::Seeking);
    }
}

/// This is just what a server sees that has slept through a move, and is called by the new roster.
#[test]
#[should_panic(expected = "a server on no roster disturbed the group")]
fn known_issue_a_server_that_finds_no_primary_follows_an_outsider_that_poses_as_one() {
    let (mut a, view) = seeking();
    a.wait(Duration::from_secs(2));
    pose_as_primary(&mut a, &view);
    assert_ne!(phase(&mut a), Phase::Learning, "a server on no roster disturbed the group");
}
