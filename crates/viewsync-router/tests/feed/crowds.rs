//! Feeds beside thousands of listeners.

use std::cell::Cell;
use std::ops::Range;

use viewsync_replica::{Claim, Serial};
use viewsync_router::{ClientId, Time};

use super::*;

const CROWD: Range<ClientId> = 2..2002;

fn published(channel: &str, text: impl ToString) -> Event {
    let (channel, message) = (channel.to_owned().into(), text.to_string().into());
    Event::Published { channel, message, is_sharded: false }
}

fn numbered(numbers: Range<usize>) -> Vec<Event> {
    numbers.map(|it| published("news", it)).collect()
}

fn message(text: impl ToString) -> String {
    let text = text.to_string();
    format!("*3\r\n$7\r\nmessage\r\n$4\r\nnews\r\n${}\r\n{text}\r\n", text.len())
}

fn news() -> News {
    News { has_gap: false, events: Vec::new(), to: position(5), pieces: None, behind_ms: None }
}

impl Outsider {
    /// Each has sent this, and has read its replies.
    fn with(mut self, clients: Range<ClientId>, lines: &str) -> Outsider {
        for client in clients.clone() {
            self.router.open(self.now, Handshake::unguarded(client, Router::commands()));
            self.router.handle_input(self.now, client, lines.as_bytes(), false);
        }
        self.wait(50);
        self.answer_follow(news());
        clients.for_each(|client| assert_ne!(self.read(client), ""));
        self
    }

    /// Each step of work for a crowd takes half a millisecond.
    fn on_a_slow_machine(self) -> Outsider {
        thread_local!(static MICROS: Cell<u64> = const { Cell::new(0) });
        let read = || Time::from_micros(MICROS.replace(MICROS.get() + 500));
        Outsider { router: self.router.with_stopwatch(read), ..self }
    }

    fn answer_follow(&mut self, news: News) {
        let ticket = self.follows.pop_back().expect("news has been asked for");
        self.follows.clear();
        self.reply(ticket, Reply::News(news));
    }

    fn tell(&mut self, events: Vec<Event>) {
        self.answer_follow(News { events, ..news() });
    }

    fn read(&mut self, client: ClientId) -> String {
        let bytes = Vec::from_iter(std::iter::from_fn(|| self.router.poll_output(client))).concat();
        if !bytes.is_empty() {
            self.router.handle_written(client, bytes.len());
        }
        String::from_utf8(bytes).unwrap()
    }

    /// The owner answers every 100 ms, with nothing.
    fn idle(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 100 {
            self.wait(100);
            self.tell(Vec::new());
        }
    }
}

#[test]
fn an_invalidation_does_not_wait_for_other_clients_messages() {
    let mut it = Outsider::tracking("BCAST").with(CROWD, "SUBSCRIBE news\n");
    it.tell(numbered(0..5000));
    it.tell(vec![Event::Changed("seat".into(), None)]);
    assert_eq!(it.heard(), SEAT_IS_STALE);
    assert!(!it.read(CROWD.end - 1).ends_with(&message(4999)), "the messages did not wait");
}

#[test]
fn messages_that_take_longer_than_a_feed_may_be_silent_all_arrive_in_order() {
    let mut it = Outsider::new().with(CROWD, "SUBSCRIBE news\n").on_a_slow_machine();
    it.tell(numbered(0..300));
    it.tell(numbered(300..600));
    it.idle(4000);
    let (all, early) = (String::from_iter((0..600).map(message)), it.read(CROWD.end - 1));
    assert!(early.len() < all.len(), "the real time was not charged");
    it.idle(6000);
    assert!(early + &it.read(CROWD.end - 1) == all && it.read(CROWD.start) == all);
    assert!(CROWD.into_iter().all(|client| it.router.flow(client) == Flow::Read));
}

#[test]
fn a_subscriber_gets_no_message_that_was_waiting_when_it_came() {
    let mut it = Outsider::new().with(CROWD, "SUBSCRIBE news\n");
    it.tell(numbered(0..2000));
    let mut it = it.with(1..2, "SUBSCRIBE news\n");
    it.tell(numbered(2000..2001));
    it.idle(1000);
    assert_eq!(it.read(1), message(2000));
}

#[test]
fn a_client_with_several_topics_gets_their_messages_in_the_order_of_publishing() {
    let mut it = Outsider::new().with(1..2, "SUBSCRIBE news other\nPSUBSCRIBE n*\n");
    it.idle(100);
    it.read(1);
    it.tell(vec![published("other", 1), published("news", 2), published("other", 3)]);
    let heard = it.read(1);
    let words = heard.lines().filter(|it| it.ends_with("message") || it.len() == 1);
    assert!(words.eq(["message", "1", "message", "2", "pmessage", "2", "message", "3"]), "{heard}");
}

#[test]
fn subscribers_are_closed_once_too_many_messages_wait_for_them() {
    let mut it = Outsider::new().with(CROWD, "SUBSCRIBE news\n");
    it.tell(numbered(0..5000));
    for mib in 0..33 {
        assert_eq!(it.router.flow(CROWD.end - 1), Flow::Read, "at {mib} MiB");
        it.tell(vec![published("news", "x".repeat((1 << 20) - 1000))]);
    }
    it.read(CROWD.end - 1);
    assert_eq!(it.router.flow(CROWD.end - 1), Flow::Finish);
}

#[test]
fn a_burst_waits_for_prompt_subscribers_to_read_and_not_for_deaf_ones() {
    for are_deaf in [false, true] {
        let mut it = Outsider::new().with(1..CROWD.end, "SUBSCRIBE news\n");
        let (text, mut readers) = ("x".repeat(10_000), CROWD.cycle());
        it.tell((0..30).map(|_| published("news", &text)).collect());
        let mut heard = 0;
        for _ in 0..200 {
            it.wait(10);
            readers
                .by_ref()
                .take(if are_deaf { 0 } else { 20 })
                .for_each(|client| drop(it.read(client)));
            heard += it.read(1).len();
        }
        assert_eq!(heard, 30 * message(&text).len());
        assert_eq!(CROWD.into_iter().any(|client| it.router.flow(client) == Flow::Abort), are_deaf);
    }
}

#[test]
fn a_near_cache_is_emptied_for_as_long_as_its_owner_has_late_changes() {
    let mut it = Outsider::tracking("BCAST PREFIX seat");
    it.answer_follow(News { behind_ms: Some(100), ..news() });
    it.wait(190);
    assert_eq!(it.heard(), "");
    for _ in 0..3 {
        it.wait(300);
        assert_eq!(it.heard(), ALL_IS_STALE);
    }
    it.idle(1000);
    assert_eq!(it.heard(), "");
}

#[test]
fn a_near_cache_is_told_in_time_behind_other_clients_invalidations() {
    let crowd = Outsider::new().with(CROWD, "HELLO 3\nCLIENT TRACKING ON BCAST PREFIX map\n");
    let mut it = crowd.with(1..2, "HELLO 3\nCLIENT TRACKING ON BCAST PREFIX seat\n");
    let keys = (0..5000).map(|it| format!("map:{it}")).chain(["seat".into()]);
    let decisions =
        keys.map(|key| [Event::Decision(position(5)), Event::Changed(key.into(), None)]);
    it.tell(decisions.flatten().collect());
    it.wait(310);
    let heard = it.read(1);
    assert!(heard.ends_with(SEAT_IS_STALE) || heard.ends_with(ALL_IS_STALE));
    it.wait(200);
    assert!(!it.follows.is_empty(), "the feed has not caught up");
}

#[test]
fn the_oldest_read_makes_room_and_those_of_closed_clients_take_none() {
    for (mode, visitors_close) in [("", true), ("", false), ("BCAST", true), ("BCAST", false)] {
        let mut it = Outsider::tracking(mode);
        let key = |client, number| format!("a{client:02}:{number:02}:{}", "x".repeat(8000));
        for client in 2..100 {
            let keys =
                String::from_iter((0..100).map(|it| format!("$8007\r\n{}\r\n", key(client, it))));
            let lines =
                format!("HELLO 3\r\nCLIENT TRACKING ON {mode}\r\n*101\r\n$4\r\nMGET\r\n{keys}");
            it.router.open(it.now, Handshake::unguarded(client, Router::commands()));
            it.router.handle_input(it.now, client, lines.as_bytes(), false);
            it.wait(10);
            if it.batches.is_empty() {
                it.tell(Vec::new());
            }
            it.serve();
            if visitors_close {
                it.router.close(client);
            }
        }
        assert_eq!(it.heard(), if visitors_close { "" } else { OTHER_IS_STALE }, "{mode}");
    }
}

#[test]
fn a_pattern_subscriber_is_closed_before_it_hears_from_a_group_that_has_gained_keys() {
    let gained = |count| {
        let (group, serial) = ("g".parse().unwrap(), Serial { count, ..Serial::default() });
        Some((count, vec![Claim { group, serial, pieces: Vec::new() }]))
    };
    let mut it = Outsider::new().with(1..2, "PSUBSCRIBE n*\n");
    it.answer_follow(News { pieces: gained(1), ..news() });
    it.answer_follow(News { pieces: gained(1), events: numbered(0..1), ..news() });
    assert!(it.read(1).contains("pmessage"));
    it.answer_follow(News { pieces: gained(2), events: numbered(9..10), ..news() });
    assert_eq!((it.read(1), it.router.flow(1)), (String::new(), Flow::Finish));
}

#[test]
fn blocked_commands_are_tried_again_in_slices_of_real_time() {
    let mut it = Outsider::new();
    for client in CROWD {
        it.router.open(it.now, Handshake::unguarded(client, Router::commands()));
        it.router.handle_input(it.now, client, b"SUBSCRIBE news\n", false);
    }
    it.wait(50);
    let mut it = it.on_a_slow_machine();
    it.tell(Vec::new());
    assert!(!it.read(CROWD.start).is_empty() && it.read(CROWD.end - 1).is_empty());
    it.idle(3000);
    assert!(CROWD.skip(1).all(|client| it.read(client).contains("subscribe")));
}
