//! Managed groups, whose pieces move.

use std::sync::Arc;

use viewsync_replica::{Piece, Serial, request};

use super::*;

fn pieces() -> [Arc<Piece>; 2] {
    [0..100, 100..16384].map(|slots| Arc::new(Piece { slots, ..Share::default().piece("g") }))
}

/// It has heard that `g` has both pieces, and nothing of `h`.
fn managed() -> Outsider {
    let settings = GroupSettings { is_managed: true, ..GroupSettings::default() };
    let group = FiledGroup { roster: vec!["a".parse().unwrap()], settings };
    let read_settings = |_: &_| Ok(GroupSettings { is_managed: true, ..GroupSettings::default() });
    let config = Config { server: "x".parse().unwrap(), seed: 1, process_id: 1, read_settings };
    let mut it = Outsider { router: Router::new(config), ..Outsider::new() };
    let groups = ["g", "h"].map(|name| (name.parse().unwrap(), group.clone())).into();
    it.router.set_layout(Layout { groups, ..Layout::default() });
    it.router.open(Time::default(), Handshake::unguarded(1, Router::commands()));
    claim(&mut it, "g", 1, &pieces());
    it
}

fn claim(it: &mut Outsider, group: &str, count: u64, pieces: &[Arc<Piece>]) {
    let serial = Serial { count, ..Serial::default() };
    it.router.hear_of_pieces(&group.parse().unwrap(), serial, pieces.into());
    it.poll();
}

#[test]
fn a_scan_names_each_piece_and_fails_until_every_groups_are_known() {
    let mut it = managed();
    it.say("SCAN 0\n");
    it.wait(600);
    assert!(it.heard().starts_with("-CLUSTERDOWN") && it.batches.is_empty());
    claim(&mut it, "h", 1, &[]);
    for (piece, [cursor, next]) in pieces().iter().zip([[0, 1u64 << 40], [1 << 40, 0]]) {
        it.say(&format!("SCAN {cursor}\n"));
        it.wait(600);
        let page = minicbor::decode(b"\xa3\x00\x81\x01\x01\x81\x0f\x02\x4f*2\r\n$1\r\n0\r\n*0\r\n");
        let batch = it.end(Reply::Answer(Answer::Replies(page.unwrap(), EraAge::default())));
        let mut wanted = Vec::new();
        request::scan(&mut wanted, piece, &["SCAN", "0"]);
        assert_eq!(batch.runs[0].requests, wanted);
        assert!(it.heard().ends_with(&format!("\n{next}\r\n*0\r\n")));
    }
}

#[test]
fn a_connection_sends_nothing_to_a_pieces_new_group_until_the_old_one_has_answered() {
    let mut it = managed();
    it.router
        .handle_replica(&"h".parse().unwrap(), Output::Route(Route::Primary(PLACEMENT.clone())));
    it.say("SET seat ann\n");
    claim(&mut it, "h", 2, &pieces());
    it.say("SET seat bob\n");
    it.wait(200);
    assert_eq!(it.batches.len(), 1);
    assert_ne!(it.serve().session, it.serve().session);
    assert_eq!(it.heard(), "+OK\r\n+OK\r\n");
}
