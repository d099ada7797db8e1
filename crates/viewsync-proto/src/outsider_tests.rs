//! A server that is in the file and on no roster may call, but has no say in a group.

use std::sync::Arc;
use std::time::Duration;

use crate::puppet::{PROCESS, Victim, name, names};
use crate::wire::{
    Announcement, InView, Learn, Message, Place, Recovery, Rivals, Split, Standing, Transfer,
};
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
    a.hear(
        on,
        Recovery::Confirm {
            keepers: None,
            replays: None,
            earlier: None,
            ballot,
            candidate: candidate.clone(),
            founder,
        },
    );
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
            a.hear(on, Recovery::Split(Split { epochs, servers }, None));
            a.node.status(a.now)[0].needs == Some(Need::Choice)
        };
        assert!(stops_for("b") && !stops_for("x"));
    }
}

#[test]
fn an_outsiders_word_of_a_split_counts_only_with_its_own_warrant() {
    let stops_for = |warrant, has_warrants: bool| {
        let (mut a, view) = running();
        let warrants: Warrants = Arc::new(|server| server.as_bytes()[0].into());
        a.node.set_warrants(has_warrants.then_some(warrants));
        let x = a.connect("x");
        let (epochs, servers) = ([view.id.epoch, BALLOT], [name("a"), name("x")]);
        a.hear(x, Recovery::Split(Split { epochs, servers }, warrant));
        a.node.status(a.now)[0].needs == Some(Need::Choice)
    };
    let [own, others] = [b'x', b'b'].map(|it| Some(it.into()));
    assert!(stops_for(own, true));
    assert!(!stops_for(others, true) && !stops_for(None, true) && !stops_for(own, false));
}

#[test]
fn an_outsiders_announcement_is_answered_so_that_it_can_stop_but_stops_nothing_here() {
    let announcement = |server, outlived: bool| {
        let (mut a, view) = running();
        let on = a.connect(server);
        let announcement = Announcement {
            epoch: BALLOT,
            outlived: outlived.then_some(view.id.epoch),
            misses_for: None,
        };
        a.hear(on, Recovery::Announcement(announcement));
        a.wait(Duration::from_millis(500));
        let is_proof =
            |it: &Recovery| matches!(it, Recovery::Announcement(it) if it.outlived == Some(BALLOT));
        (a.hear(on, Recovery::Inquire).iter().any(is_proof), phase(&mut a))
    };
    assert_eq!(announcement("b", true).1, Phase::Seeking);
    assert_eq!([announcement("x", false), announcement("x", true)], [(true, Phase::Primary); 2]);
}

#[test]
fn an_outsiders_announcements_neither_hide_a_real_split_nor_put_the_outsider_in_it() {
    let higher = (1..=8).map(|nonce| Epoch { round: u64::MAX, nonce });
    for made_up in [Vec::from_iter(higher), vec![BALLOT]] {
        let (mut a, view) = running();
        let (b, x) = (a.connect("b"), a.connect("x"));
        let announcement = |epoch| {
            let announcement =
                Announcement { epoch, outlived: Some(view.id.epoch), misses_for: None };
            Victim::frame(&Message::Recovery(Recovery::Announcement(announcement)))
        };
        a.deliver(b, announcement(BALLOT));
        made_up.into_iter().for_each(|epoch| a.deliver(x, announcement(epoch)));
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
    assert_eq!(canvass(&mut a, x, BALLOT), None);
    // It goes on as if it had the vote, and guesses what that would have said.
    let candidate = Member { stay: view.members[0].stay + 1, ..view.members[0].clone() };
    assert_eq!(candidate.server, name("a"));
    let place = Place { view: Some(usurping(&view, candidate)), ..Place::default() };
    let standing = Standing { place, ..a.blank_standing("x") };
    a.hear(x, Recovery::Standing(Box::new(standing)));
    let member = Member { server: name("x"), process: PROCESS, stay: 1 };
    let learn = Transfer::Learn(Learn { member, window_bytes: view.window_bytes, position: None });
    a.deliver(x, Victim::frame(&Message::Transfer(1, learn)));
    assert_eq!(phase(&mut a), Phase::Seeking);
}

#[test]
fn a_server_with_no_place_looks_for_a_primary_that_it_names_before_it_follows_a_caller() {
    // One that remembers the group would not follow in any case.
    let (mut a, (_, view)) = (restarted(SavedNote::Blank), running());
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
fn a_server_that_finds_no_primary_follows_no_outsider_that_poses_as_one() {
    let (mut a, view) = seeking();
    a.wait(Duration::from_secs(2));
    pose_as_primary(&mut a, &view);
    assert_ne!(phase(&mut a), Phase::Learning, "a server on no roster disturbed the group");
}

/// Restarts `a`, whose file has `a` and `b`.
fn restarted(note: SavedNote) -> Victim {
    let mut a = Victim::new("abx");
    let (wanted, first_start) = (Some(Configuration::new(names("ab"))), FirstStart::WhenTold);
    let config = GroupConfig { name: name("g"), wanted, note, first_start, spill: None };
    a.group = a.node.join(a.now, config).unwrap();
    a.wait(Duration::from_millis(10));
    a
}

#[test]
fn a_restarted_server_follows_no_caller_while_a_server_that_it_names_is_silent_or_has_a_state() {
    let (mut survivor, view) = seeking();
    let held = survivor.node.standing(survivor.now, &name("g")).held;
    for b_answers in [false, true] {
        let mut a = restarted(SavedNote::Legible(Note::of(&view)));
        a.wait(Duration::from_secs(2));
        if b_answers {
            let (b, standing) = (a.connect("b"), a.blank_standing("b"));
            a.hear(b, Recovery::Standing(Box::new(Standing { held: held.clone(), ..standing })));
        }
        pose_as_primary(&mut a, &view);
        let status = a.node.status(a.now).remove(0);
        assert_eq!((status.phase, status.needs), (Phase::Seeking, Some(Need::File)));
    }
}

#[test]
fn a_server_that_needs_the_new_file_follows_as_soon_as_it_has_it() {
    let (mut a, view) = seeking();
    a.wait(Duration::from_secs(2));
    a.node.want(a.now, a.group, Some(Configuration::new(names("abx")))).unwrap();
    a.wait(Duration::from_millis(10));
    pose_as_primary(&mut a, &view);
    assert_eq!(phase(&mut a), Phase::Learning);
}

#[test]
fn a_survivor_founds_no_epoch_on_a_roster_that_only_a_caller_has_noted() {
    let founds_on_the_word_of = |server| {
        let (mut a, view) = seeking();
        let b = (a.connect("b"), a.blank_standing("b"));
        let x = (a.connect("x"), a.blank_standing("x"));
        let note = Note::of(&usurping(&view, view.members[0].clone()));
        let mut is_asked = false;
        for (on, blank) in [x, b].iter().cycle().take(200) {
            let note = if blank.server == name(server) { note.clone() } else { Note::of(&view) };
            let standing =
                Standing { note: SavedNote::Legible(note), has_joined: true, ..blank.clone() };
            let rivals = Rivals::default();
            let sent = [
                Recovery::Inquire,
                Recovery::Standing(Box::new(standing)),
                Recovery::Rivals(rivals),
            ]
            .map(|it| a.hear(*on, it));
            is_asked |= sent.iter().flatten().any(|it| matches!(it, Recovery::Prepare(_)));
        }
        (is_asked, a.node.status(a.now)[0].needs)
    };
    assert_eq!(founds_on_the_word_of("b"), (true, None));
    assert_eq!(founds_on_the_word_of("x"), (false, Some(Need::File)));
}

#[test]
fn callers_do_not_crowd_out_the_roster_with_made_up_names() {
    let (mut a, view) = seeking();
    a.node.set_fleet(a.now, ["a", "b", "a0", "a1"].map(name));
    let b = a.connect("b");
    // Their own names come first, and so are not crowded out.
    for caller in ["a0", "a1"] {
        let list = |list| {
            let made_up = (0..MAX_MEMBERS).map(|it| name(&format!("a{caller}{list}{it:02}")));
            Arc::new(Configuration::new(made_up))
        };
        let note = SavedNote::Legible(Note { configuration: list(0), ..Note::of(&view) });
        let standing = Standing { note, wanted: Some(list(1)), ..a.blank_standing(caller) };
        let on = a.connect(caller);
        a.hear(on, Recovery::Inquire);
        a.hear(on, Recovery::Standing(Box::new(standing)));
    }
    a.hear(b, Recovery::Inquire);
    a.wait(Duration::from_millis(250));
    assert!(a.hear(b, Recovery::Inquire).iter().any(|it| matches!(it, Recovery::Inquire)));
}

/// This is just what a newcomer sees when one edit replaces every server of a group.
#[test]
#[should_panic(expected = "a server on no roster disturbed the group")]
// stated limit: docs/security.md
fn a_server_with_no_note_follows_an_outsider_that_poses_as_a_primary() {
    let (mut a, (_, view)) = (restarted(SavedNote::Blank), running());
    a.wait(Duration::from_secs(2));
    pose_as_primary(&mut a, &view);
    assert_ne!(phase(&mut a), Phase::Learning, "a server on no roster disturbed the group");
}

/// This is just what a survivor sees when `force` makes a founder of a server that it never knew, so that needs a file.
#[test]
fn a_server_that_finds_no_primary_votes_for_no_outsider() {
    let (mut a, _) = seeking();
    let x = a.connect("x");
    assert_eq!(canvass(&mut a, x, BALLOT), None, "a server on no roster took part in a recovery");
}

#[test]
fn a_split_that_rests_on_a_callers_word_is_told_to_that_caller_alone() {
    let (mut a, view) = seeking();
    a.wait(Duration::from_secs(2));
    let (b, x) = (a.connect("b"), a.connect("x"));
    let me = Member { server: name("x"), process: PROCESS, stay: 1 };
    let rival =
        View { identity: Identity(!view.identity.0), ..View::clone(&usurping(&view, me.clone())) };
    let place = Place { view: Some(rival.into()), me: Some(me), primary: true, ..Place::default() };
    let standing = Standing { place, has_joined: true, ..a.blank_standing("x") };
    let mut told = [false; 2];
    for _ in 0..500 {
        let sent = [
            a.hear(b, Recovery::Inquire),
            [Recovery::Inquire, Recovery::Standing(Box::new(standing.clone()))]
                .map(|it| a.hear(x, it))
                .concat(),
        ];
        for (told, sent) in told.iter_mut().zip(sent) {
            *told |= sent.iter().any(|it| matches!(it, Recovery::Split(..)));
        }
    }
    assert_eq!(told, [false, true]);
    assert_eq!(a.node.standing(a.now, &name("g")).split, None);
}

/// `a` has not joined, and its file has this roster. Says whom it believes, once each caller has
/// claimed that the agreed roster lists it.
fn missed_by(file: &str, callers: &str) -> (Victim, Vec<Name>) {
    let mut a = Victim::new("abcxy");
    a.node.know_of([(name("g"), Some(Configuration::new(names(file))), SavedNote::Blank)]);
    for caller in callers.chars() {
        let (on, misses_for) = (a.connect(&caller.to_string()), Some(Duration::MAX));
        a.hear(
            on,
            Recovery::Announcement(Announcement { epoch: BALLOT, outlived: None, misses_for }),
        );
    }
    let believed = a.node.missed_by(a.now);
    (a, believed)
}

#[test]
fn a_server_believes_that_a_group_misses_it_only_from_two_callers_or_one_on_its_files_roster() {
    assert_eq!(missed_by("y", "xxx").1, []);
    assert_eq!(missed_by("by", "b").1, names("b"));
    let (mut a, believed) = missed_by("y", "bc");
    assert_eq!(believed, names("bc"));
    a.wait(Duration::from_secs(31));
    assert_eq!(a.node.missed_by(a.now), []);
}

#[test]
fn a_lone_callers_word_that_a_group_misses_this_server_is_reported_apart() {
    let (mut a, believed) = missed_by("xy", "b");
    assert_eq!((believed, a.node.claimed_by(a.now)), (Vec::new(), names("b")));
    a.wait(Duration::from_secs(31));
    assert_eq!(a.node.claimed_by(a.now), []);
}
