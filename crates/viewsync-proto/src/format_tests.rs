//! A server whose build is older than its group's format, or too new for it.

use std::sync::Arc;
use std::time::Duration;

use crate::puppet::{PROCESS, Victim, name};
use crate::view::tests::view_of;
use crate::wire::{Place, Recovery, Standing};
use crate::*;

/// Server `a` has an empty disk, and finds `b` running the group.
fn beside_a_primary_of(format: Format) -> (GroupStatus, Option<Format>) {
    let mut a = Victim::new("ab");
    a.join("ab", FirstStart::ByItself { neighbours: Vec::new() });
    let me = Member { server: name("b"), process: PROCESS, stay: 1 };
    let mut view = View { members: vec![me.clone()], window_bytes: 1 << 20, ..view_of("b", "ab") };
    Arc::make_mut(&mut view.configuration).format = format;
    let place = Place { view: Some(view.into()), me: Some(me), primary: true, ..Place::default() };
    let (b, standing) =
        (a.connect("b"), Standing { place, has_joined: true, ..a.blank_standing("b") });
    for _ in 0..3 {
        a.hear(b, Recovery::Standing(Box::new(standing.clone())));
        a.wait(Duration::from_millis(5));
    }
    (a.node.status(a.now).remove(0), a.node.peers(a.now)[0].format)
}

#[test]
fn it_stays_out_and_says_why_and_keeps_the_connection_for_its_other_groups() {
    let (status, _) = beside_a_primary_of(Format::NEWEST);
    assert_eq!((status.phase, status.needs), (Phase::Learning, None));

    let (status, agreed) = beside_a_primary_of(Format(Format::NEWEST.0 + 1));
    assert_eq!((status.phase, status.needs), (Phase::Seeking, Some(Need::Upgrade)));
    assert_eq!((status.identity, agreed), (None, Some(Format::NEWEST)));
}
