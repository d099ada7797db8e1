mod crowds;
mod owner;

use viewsync_replica::{Answer, EraAge, Position};
use viewsync_resp::{Flow, Handshake};
use viewsync_router::Router;
use viewsync_router::wire::{Event, News, Reply};

use crate::Outsider;

const SEAT_IS_STALE: &str = ">2\r\n$10\r\ninvalidate\r\n*1\r\n$4\r\nseat\r\n";
const OTHER_IS_STALE: &str = ">2\r\n$10\r\ninvalidate\r\n*1\r\n$5\r\nother\r\n";
const ALL_IS_STALE: &str = ">2\r\n$10\r\ninvalidate\r\n_\r\n";

fn position(edits: u64) -> Position {
    Position { edits, ..Position::default() }
}

impl Outsider {
    /// Its client has read the key `other`.
    fn tracking(mode: &str) -> Outsider {
        let mut it = Outsider::new();
        it.say(&format!("HELLO 3\nCLIENT TRACKING ON {mode}\nGET other\n"));
        it.give_news(Vec::new());
        it.serve();
        it.heard();
        it
    }

    pub fn give_news(&mut self, events: Vec<Event>) {
        let ticket = self.follows.pop_front().expect("news has been asked for");
        self.reply(
            ticket,
            Reply::News(News {
                has_gap: false,
                events,
                to: position(5),
                pieces: None,
                behind_ms: None,
            }),
        );
    }

    fn tell_of_sale(&mut self) {
        self.give_news(vec![Event::Decision(position(5)), Event::Changed("seat".into(), None)]);
    }
}

#[test]
fn news_is_taken_although_clients_have_subscribed_since_it_was_asked_for() {
    let mut it = Outsider::tracking("BCAST");
    it.follows.clear();
    for client in 2..5 {
        it.router.open(it.now, Handshake::unguarded(client, Router::commands()));
        it.router.handle_input(it.now, client, b"SUBSCRIBE news\n", false);
        it.wait(10);
    }
    it.tell_of_sale();
    assert_eq!(it.heard(), SEAT_IS_STALE);
    assert!(it.router.poll_output(2).is_some() && it.router.poll_output(4).is_none());
    it.give_news(Vec::new());
    assert!(it.router.poll_output(4).is_some());
}

#[test]
fn a_read_that_is_answered_while_the_feed_is_lost_is_invalidated_at_once() {
    for (mode, null) in [("", ""), ("BCAST", ALL_IS_STALE)] {
        let mut it = Outsider::tracking(mode);
        it.wait(4000);
        assert_eq!(it.heard(), [ALL_IS_STALE, OTHER_IS_STALE].concat());
        it.say("GET seat\n");
        it.serve();
        assert_eq!(it.heard(), format!("+OK\r\n{null}{SEAT_IS_STALE}"));
    }
}

#[test]
fn a_bcast_client_is_told_of_no_key_outside_its_prefixes() {
    let mut it = Outsider::tracking("BCAST PREFIX seat");
    it.wait(4000);
    assert_eq!(it.heard(), ALL_IS_STALE);
}

#[test]
fn a_bcast_client_may_not_keep_a_key_that_its_script_did_not_name() {
    for (mode, invalidation) in [("BCAST", SEAT_IS_STALE), ("BCAST PREFIX other", "")] {
        let mut it = Outsider::tracking(mode);
        it.say("EVAL script 0\n");
        let touched_seat = b"\xa3\x00\x81\x01\x01\x81\x0e\x02\x4e\0\x82\x81\x44seat\xf4+OK\r\n";
        let answer = Answer::Replies(minicbor::decode(touched_seat).unwrap(), EraAge::default());
        let batch = it.end(Reply::AnswerAfter(answer, position(5)));
        assert_eq!(batch.runs[0].caller.wants_touched_keys, Some(true));
        assert_eq!(it.heard(), format!("+OK\r\n{invalidation}"));
    }
}

#[test]
fn a_key_that_a_bcast_client_has_read_with_a_write_is_named_after_a_missed_change() {
    let writes = [("GETEX seat", true), ("SET seat ann NX GET", true), ("SET seat get", false)];
    for (write, is_named) in writes {
        let mut it = Outsider::tracking("BCAST");
        it.say(&format!("{write}\n"));
        it.serve();
        it.wait(4000);
        assert_eq!(it.heard().contains(SEAT_IS_STALE), is_named, "{write}");
    }
}

#[test]
fn a_stale_key_is_named_although_its_script_touched_too_many_to_list() {
    let mut it = Outsider::tracking("");
    it.say("EVAL script 1 seat\n");
    it.tell_of_sale();
    let seat_and_more = b"\xa3\x00\x81\x01\x01\x81\x0e\x02\x4e\0\x82\x81\x44seat\xf5+OK\r\n";
    let answer = Answer::Replies(minicbor::decode(seat_and_more).unwrap(), EraAge::default());
    it.end(Reply::AnswerAfter(answer, position(4)));
    assert_eq!(it.heard(), format!("+OK\r\n{ALL_IS_STALE}{SEAT_IS_STALE}"));
}

#[test]
fn a_change_that_overtakes_a_scripts_reply_invalidates_the_key_unless_the_script_saw_it() {
    for (seen, invalidation) in [(4, SEAT_IS_STALE), (5, "")] {
        let mut it = Outsider::tracking("");
        it.say("EVAL script 1 other\n");
        it.tell_of_sale();
        let touched_seat = b"\xa3\x00\x81\x01\x01\x81\x0e\x02\x4e\0\x82\x81\x44seat\xf4+OK\r\n";
        let answer = Answer::Replies(minicbor::decode(touched_seat).unwrap(), EraAge::default());
        it.end(Reply::AnswerAfter(answer, position(seen)));
        assert_eq!(it.heard(), format!("+OK\r\n{invalidation}"));
    }
}

#[test]
fn a_client_drops_everything_if_an_invalidation_waits_behind_a_stalled_reply() {
    let mut it = Outsider::tracking("BCAST");
    it.say("GET stalled\n");
    it.tell_of_sale();
    it.wait(200);
    assert_eq!(it.heard(), "");
    it.wait(300);
    assert_eq!(it.heard(), ALL_IS_STALE);
    it.wait(1000);
    it.serve();
    assert_eq!(it.heard(), format!("+OK\r\n{SEAT_IS_STALE}"));
}

#[test]
fn a_client_that_subscribes_to_a_lost_feed_is_closed_once_it_has_restored_every_subscription() {
    let mut it = Outsider::tracking("BCAST");
    it.wait(4000);
    for command in ["subscribe", "psubscribe", "ssubscribe"] {
        it.say(&format!("{command} news\n"));
        it.wait(200);
        assert!(it.heard().contains(command) && it.router.flow(1) == Flow::Read);
    }
    it.wait(110);
    assert_eq!(it.router.flow(1), Flow::Finish);
}

#[test]
fn a_client_that_is_being_closed_is_told_of_changes_while_its_replies_are_stalled() {
    for (mode, told) in [("BCAST", 1), ("BCAST REDIRECT 2", 2)] {
        let mut it = Outsider::new();
        it.router.open(it.now, Handshake::unguarded(2, Router::commands()));
        it.router.handle_input(it.now, 2, b"HELLO 3\n", false);
        it.say(&format!("HELLO 3\nCLIENT TRACKING ON {mode}\nGET stalled\nQUIT\n"));
        it.give_news(Vec::new());
        while it.router.poll_output(told).is_some() {}
        it.tell_of_sale();
        it.wait(500);
        assert_eq!(it.router.poll_output(told).unwrap_or_default(), ALL_IS_STALE, "{mode}");
    }
}

#[test]
fn a_redirected_invalidation_waits_until_the_reply_is_in_its_socket() {
    for ending in ["written", "late", "closed"] {
        let mut it = Outsider::new();
        it.router.open(it.now, Handshake::unguarded(2, Router::commands()));
        it.router.handle_input(it.now, 2, b"HELLO 3\n", false);
        it.say("CLIENT TRACKING ON BCAST REDIRECT 2\nGET seat\n");
        it.give_news(Vec::new());
        it.serve();
        let taken = it.router.poll_output(1).unwrap();
        it.router.poll_output(2);
        it.tell_of_sale();
        it.router.handle_written(1, taken.len() - 1);
        it.wait(100);
        assert_eq!(it.router.poll_output(2), None);
        match ending {
            "written" => it.router.handle_written(1, 1),
            "late" => it.wait(500),
            _ => it.router.close(1),
        }
        let told = if ending == "late" { ALL_IS_STALE } else { SEAT_IS_STALE };
        assert_eq!(it.router.poll_output(2).unwrap_or_default(), told, "{ending}");
    }
}

#[test]
fn a_gift_has_tracking_clients_drop_what_they_have_read_from_that_group() {
    let mut it = Outsider::tracking("");
    it.give_news(vec![Event::Decision(position(5)), Event::Given]);
    assert_eq!(it.heard(), [ALL_IS_STALE, OTHER_IS_STALE].concat());
}
