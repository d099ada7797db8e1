//! Movable groups, whose pieces move.

use viewsync_replica::{Claim, Piece, Serial, request};

use super::*;

pub fn pieces() -> [Piece; 2] {
    [0..100, 100..16384].map(|slots| Share::default().piece("g").in_slots(slots))
}

fn movable() -> GroupSettings {
    GroupSettings { is_movable: true, share: Share::none(), ..GroupSettings::default() }
}

/// It has heard that `g` has both pieces, and nothing of `h`.
fn managed() -> Outsider {
    with_groups(&["g", "h"])
}

fn with_groups(filed: &[&str]) -> Outsider {
    let group = FiledGroup { roster: vec!["a".parse().unwrap()], settings: movable() };
    let read_settings = |_: &_| Ok(movable());
    let config = Config { server: "x".parse().unwrap(), seed: 1, process_id: 1, read_settings };
    let mut it = Outsider { router: Router::new(config), ..Outsider::new() };
    let groups = filed.iter().map(|name| (name.parse().unwrap(), group.clone())).collect();
    it.router.set_layout(Layout { groups, ..Layout::default() });
    it.router.open(Time::default(), Handshake::unguarded(1, Router::commands()));
    claim(&mut it, "g", 1, &pieces());
    it
}

fn claims(group: &str, count: u64, pieces: &[Piece]) -> Vec<Claim> {
    let serial = Serial { count, ..Serial::default() };
    vec![Claim { group: group.parse().unwrap(), serial, pieces: pieces.into() }]
}

pub fn claim(it: &mut Outsider, group: &str, count: u64, pieces: &[Piece]) {
    let output = Output::Pieces(claims(group, count, pieces).remove(0));
    it.router.handle_replica(&group.parse().unwrap(), output);
    it.poll();
}

/// One run's.
pub fn replies(all: &[&str], has_turned_back: bool) -> Answer {
    let mut out = minicbor::Encoder::new(Vec::new());
    out.map(4).unwrap().u8(0).unwrap().encode([all.len()]).unwrap();
    out.u8(1).unwrap().encode(Vec::from_iter(all.iter().map(|it| it.len()))).unwrap();
    out.u8(2).unwrap().bytes(all.concat().as_bytes()).unwrap();
    out.u8(8).unwrap().bool(has_turned_back).unwrap();
    Answer::Replies(minicbor::decode(out.writer()).unwrap(), EraAge::default())
}

pub fn with_two_owners() -> Outsider {
    let mut it = managed();
    it.router
        .handle_replica(&"h".parse().unwrap(), Output::Route(Route::Primary(PLACEMENT.clone())));
    it
}

fn commands(lines: &[&str]) -> Vec<u8> {
    let mut out = Vec::new();
    lines.iter().for_each(|it| request::command(&mut out, &Vec::from_iter(it.split(' '))));
    out
}

#[test]
fn a_scan_asks_every_piece_of_a_share_and_ends_its_page_with_the_shortest() {
    let mut it = managed();
    it.say("SCAN 0\n");
    it.wait(600);
    let mut keys = ["x", "y"];
    keys.sort_by_key(|it| viewsync_engine::order_of_name(it.as_bytes()));
    let end = viewsync_engine::order_of_name(keys[1].as_bytes()).to_string();
    let page =
        |cursor: &str, key| format!("*2\r\n${}\r\n{cursor}\r\n*1\r\n$1\r\n{key}\r\n", cursor.len());
    let batch = it.end(Reply::Answer(replies(&[&page(&end, keys[0]), &page("0", keys[1])], false)));
    let mut wanted = Vec::new();
    pieces().iter().for_each(|piece| request::in_piece(&mut wanted, piece, &["SCAN", "0"]));
    assert_eq!(batch.runs[0].requests, wanted);
    assert_eq!(it.heard(), page(&end, keys[0]));
}

/// The slots of `b` and `c` are 3300 and 7365.
#[test]
fn what_is_turned_back_goes_on_in_order_and_is_divided_if_only_some_of_its_keys_have_moved() {
    let mut it = with_two_owners();
    it.say("SET b 1\nSET c 1\nMGET c b c\nDEL b c\n");
    let moved = claims("h", 2, &[pieces()[1].in_slots(7000..8000)]);
    it.end(Reply::TurnedBack(replies(&["+OK\r\n"], true), None, moved));
    let at_g = it.end(Reply::Answer(replies(&["*1\r\n$1\r\nb\r\n", ":1\r\n"], false)));
    let at_h = it
        .end(Reply::Answer(replies(&["+OK\r\n", "*2\r\n$1\r\nc\r\n$1\r\nc\r\n", ":1\r\n"], false)));
    assert_eq!(at_g.runs[0].requests, commands(&["MGET b", "DEL b"]));
    assert_eq!(at_h.runs[0].requests, commands(&["SET c 1", "MGET c c", "DEL c"]));
    assert_eq!(at_h.gained.unwrap().count, 2);
    assert_eq!(it.heard(), "+OK\r\n+OK\r\n*3\r\n$1\r\nc\r\n$1\r\nb\r\n$1\r\nc\r\n:2\r\n");
}

#[test]
fn redissons_renewals_are_divided_both_during_a_move_and_after_it() {
    #[rustfmt::skip]
    let renewals = [
        ("6a3d31570dc6f4b0bd32bcdc8e75667747c6f635", "3 c b {c}2 30 x y z", "1 b 30 y", "2 c {c}2 30 x z"),
        ("38d2b478dfbe264ab67c221b7e4be62245f00ba0", "6 c {c} b {b} {c}2 {c} 30 2 w x 1 y 1 z", "2 b {b} 30 1 y", "4 c {c} {c}2 {c} 30 2 w x 1 z"),
    ];
    for (digest, whole, at_g, at_h) in renewals {
        let (mut it, line) = (with_two_owners(), |rest| format!("EVALSHA {digest} {rest}"));
        for is_moving in [true, false] {
            it.say(&(line(whole) + "\n"));
            if is_moving {
                let moved = claims("h", 2, &[pieces()[1].in_slots(7000..8000)]);
                it.end(Reply::TurnedBack(replies(&[], true), None, moved));
            }
            for _ in 0..2 {
                let sent = it.batches[0].1.runs[0].requests.clone();
                let is_for_g = sent == commands(&[&line(at_g)]);
                assert!(is_for_g || sent == commands(&[&line(at_h)]), "{sent:?}");
                let reply = if is_for_g { "*1\r\n:1\r\n" } else { "*2\r\n:0\r\n:1\r\n" };
                it.end(Reply::Answer(replies(&[reply], false)));
            }
            assert_eq!(it.heard(), "*3\r\n:0\r\n:1\r\n:1\r\n");
        }
        it.say(&format!("{}\nEVAL return 2 b c 30 x y\n", line("2 b c 30")));
        assert_eq!(it.heard().matches("-CROSSSLOT").count(), 2);
    }
}

#[test]
fn a_write_that_is_in_doubt_stays_with_the_group_that_can_settle_that() {
    let mut it = with_two_owners();
    it.say("SET seat ann\n");
    claim(&mut it, "h", 2, &pieces());
    let first = it.end(Reply::Answer(Answer::InDoubt));
    it.wait(200);
    assert_eq!(it.serve().id(), first.id());
    assert!(it.batches.is_empty() && it.heard() == "+OK\r\n");
}

#[test]
fn a_request_that_is_always_turned_back_is_given_up_on() {
    let mut it = managed();
    it.say("SET seat ann\n");
    for _ in 0..50 {
        it.wait(200);
        it.end(Reply::TurnedBack(replies(&[], true), None, Vec::new()));
    }
    assert!(it.heard().starts_with("-CLUSTERDOWN") && it.batches.is_empty());
}

#[test]
fn a_transaction_may_begin_before_a_move_and_end_after_it() {
    let mut it = with_two_owners();
    it.say("MULTI\nSET b 1\n");
    claim(&mut it, "h", 2, &pieces());
    it.say("SET c 1\nEXEC\n");
    assert_eq!(it.serve().gained.unwrap().count, 2);
    assert!(!it.heard().contains("CROSSSLOT"));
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

#[test]
fn a_waiter_whose_keys_are_parted_while_it_probes_is_answered_once() {
    let mut it = with_two_owners();
    it.say("BRPOP b c 0\nSET b ann NX\n");
    assert_eq!(it.router.flow(1), Flow::Measure);
    it.router.handle_unread(1, 0, false);
    it.poll();
    it.end(Reply::Answer(replies(&["+WAIT\r\n"], false)));
    while it.batches.is_empty() {
        it.wait(100);
    }
    let moved = claims("h", 2, &[pieces()[1].in_slots(7000..8000)]);
    let probe = it.end(Reply::TurnedBack(replies(&[], true), None, moved));
    assert_eq!(probe.runs[0].requests, commands(&["EXISTS b c"]));
    let claim = it.end(Reply::Answer(replies(&["$-1\r\n"], false)));
    assert_eq!(claim.runs[0].requests, commands(&["SET b ann NX"]));
    it.wait(2000);
    let heard = it.heard();
    assert!(heard.starts_with("-CROSSSLOT") && heard.lines().skip(1).eq(["$-1"]), "{heard}");
}

/// Its file lacks `h`, and no record has told it that a piece has moved there.
#[test]
fn a_router_that_lacks_a_group_and_the_record_refuses_a_listing() {
    let page = "*2\r\n$1\r\n0\r\n*0\r\n";
    for (line, of_g) in [("SCAN 0\n", page), ("KEYS *\n", "*0\r\n"), ("DBSIZE\n", ":0\r\n")] {
        let mut it = with_groups(&["g"]);
        it.say(line);
        it.wait(600);
        let moved = claims("h", 2, &pieces()[1..]);
        it.end(Reply::TurnedBack(replies(&[], true), None, moved));
        // The second time, it knows of the move beforehand.
        for _ in 0..2 {
            for _ in 0..60 {
                while !it.batches.is_empty() {
                    it.end(Reply::Answer(replies(&[of_g], false)));
                }
                it.wait(200);
            }
            let heard = it.heard();
            assert!(heard.starts_with("-CLUSTERDOWN"), "{line} got {heard:?}");
            it.say(line);
        }
    }
}

#[test]
fn a_listing_fails_if_its_group_turns_out_to_have_keys_that_began_in_an_unknown_one() {
    for (line, error) in [("DBSIZE\n", "-CLUSTERDOWN"), ("FLUSHDB\n", "-INDOUBT")] {
        let mut it = with_groups(&["g"]);
        it.say(line);
        it.wait(600);
        let merged = Piece { origin: "gala".into(), prefix: "gala:".into(), ..pieces()[0].clone() };
        it.end(Reply::TurnedBack(replies(&[], true), None, claims("g", 2, &[merged])));
        it.end(Reply::Answer(replies(&[":1\r\n"; 2], false)));
        assert!(it.heard().starts_with(error));

        it.say("DBSIZE\n");
        it.wait(600);
        it.end(Reply::Answer(replies(&[":1\r\n"; 3], false)));
        assert_eq!(it.heard(), ":3\r\n");
    }
}

#[test]
fn a_census_brings_word_of_the_pieces_from_a_server_that_has_a_later_record() {
    let (mut informed, mut it) = (managed(), with_two_owners());
    let merged = Piece { origin: "gala".into(), prefix: "gala:".into(), ..pieces()[0].clone() };
    let record = [claims("g", 1, &pieces()), claims("h", 2, &[merged])].concat();
    informed.router.hear_of_record(it.now, Serial { count: 3, ..Serial::default() }, &record);
    let group = FiledGroup { roster: vec!["a".parse().unwrap()], settings: movable() };
    let servers = std::collections::BTreeSet::from(
        ["a", "x"].map(|it| it.parse::<viewsync::Name>().unwrap()),
    );
    let groups = ["g", "h"].map(|name| (name.parse().unwrap(), group.clone())).into();
    it.router.set_layout(Layout { groups, servers: Box::new(servers) });
    it.router.handle_input(it.now, 1, b"DBSIZE\n", false);
    it.router.poll(it.now);
    for action in Vec::from_iter(std::iter::from_fn(|| it.router.poll_action())) {
        let Action::Ask(ticket, _, question) = action else { continue };
        informed.router.handle_question(it.now, &"y".parse().unwrap(), ticket, &question);
    }
    while let Some(action) = informed.router.poll_action() {
        let Action::Reply(ticket, reply) = action else { continue };
        it.router.handle_reply(it.now, ticket, Ok(reply));
    }
    it.wait(600);
    assert_eq!(it.batches.len(), 2, "one for each group");
}

#[test]
fn a_scan_does_not_number_the_shares_while_it_knows_only_the_name_of_a_group() {
    let mut it = with_groups(&["g"]);
    it.router.hear_of(&"a-target".parse().unwrap(), vec!["a".parse().unwrap()]);
    // It would be the first share, and `g` the second.
    it.say(&format!("SCAN {}\n", 1u64 << viewsync_engine::CURSOR_BITS));
    it.wait(15_000);
    assert!(it.batches.is_empty());
    assert!(it.heard().starts_with("-CLUSTERDOWN"));
}
