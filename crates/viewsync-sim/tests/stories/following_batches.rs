//! A cache's connection has several batches under way. Whatever goes wrong, its replies are those of a single Redis.

use viewsync_owners::Stage as AnswerAt;
use viewsync_proto::Format;
use viewsync_sim::{MS, Micros, SECOND};

use crate::member_reads::cache;
use crate::stage::Stage;

const FOLLOWS: &str = "sent a batch that follows others";
/// Several come within one round.
const APART: Micros = MS / 2;
/// Enough for a lane to count as smooth.
const WARM_UP: usize = 200;

/// One connection, with the replies that it is owed. Half of its batches make no edit.
struct Client {
    console: (usize, usize),
    said: usize,
    count: usize,
    owed: String,
}

impl Client {
    fn warm(stage: &mut Stage, console: (usize, usize)) -> Client {
        let mut client = Client { console, said: 0, count: 0, owed: String::new() };
        client.say(stage, &format!("SET n{} 0", console.0), "+OK");
        client.go_on(stage, WARM_UP);
        client
    }

    fn say(&mut self, stage: &mut Stage, request: &str, reply: &str) {
        stage.say(self.console, request);
        self.owed.extend([reply, "\r\n"]);
    }

    fn go_on(&mut self, stage: &mut Stage, requests: usize) {
        let key = format!("n{}", self.console.0);
        for _ in 0..requests {
            self.said += 1;
            if self.said % 5 < 2 {
                self.count += 1;
                self.say(stage, &format!("INCR {key}"), &format!(":{}", self.count));
            }
            // It is a read that no other member answers.
            if !self.said.is_multiple_of(5) {
                let value = format!("${}\r\n{}", self.count.to_string().len(), self.count);
                self.say(stage, &format!("SET {key} lost NX GET"), &value);
            }
            stage.wait(APART);
        }
    }

    #[track_caller]
    fn check(mut self, stage: &mut Stage) {
        self.go_on(stage, 20);
        stage.wait(3 * SECOND);
        let heard = stage.heard(self.console);
        let wrong = heard.lines().zip(self.owed.lines()).find(|(heard, owed)| heard != owed);
        assert_eq!((wrong, heard.len()), (None, self.owed.len()));
    }
}

/// Plays the fault at each moment of a few rounds, for a client at a member. Its arguments are the owner and the others.
fn at_each_moment(fault: impl Fn(&mut Stage, &mut Client, [usize; 3])) {
    for answer_at in [AnswerAt::Stable, AnswerAt::Committed] {
        for moment in 0..10 {
            let (mut stage, cast @ [_, member, _]) = cache(answer_at, Format::V8);
            let mut client = Client::warm(&mut stage, (member, 0));
            client.go_on(&mut stage, moment);
            assert!(stage.count(FOLLOWS) > 0);
            fault(&mut stage, &mut client, cast);
            client.check(&mut stage);
        }
    }
}

#[test]
fn a_connections_requests_wait_for_no_earlier_batch_but_only_in_format_8() {
    for format in [Format::V7, Format::V8] {
        let (mut stage, cast) = cache::<3>(AnswerAt::Stable, format);
        for server in cast {
            let before = stage.count(FOLLOWS);
            Client::warm(&mut stage, (server, 0)).check(&mut stage);
            assert_eq!(stage.count(FOLLOWS) > before, format == Format::V8);
        }
    }
}

#[test]
fn they_keep_their_order_when_the_owner_dies() {
    at_each_moment(|stage, _, [owner, ..]| stage.crash(owner));
}

#[test]
fn and_when_it_dies_with_decisions_that_only_some_have() {
    at_each_moment(|stage, client, [owner, member, _]| {
        stage.mute(owner, &[member]);
        client.go_on(stage, 3);
        stage.lose_last_words(owner);
        stage.crash(owner);
        stage.heal();
    });
}

#[test]
fn and_when_a_connection_to_it_breaks() {
    at_each_moment(|stage, _, [owner, member, _]| stage.reset(owner, member));
}

#[test]
fn and_when_that_breaks_while_later_edits_are_not_stable() {
    at_each_moment(|stage, client, [owner, member, third]| {
        stage.mute(third, &[owner]);
        stage.reset(owner, member);
        client.go_on(stage, 40);
        stage.unmute(third, &[owner]);
    });
}

#[test]
fn and_when_the_owner_ends_a_batch_early() {
    let (mut stage, [owner, ..]) = cache::<3>(AnswerAt::Stable, Format::V8);
    stage.say((owner, 1), "SETRANGE large 1048575 x");
    stage.wait(SECOND);
    let mut client = Client::warm(&mut stage, (owner, 0));
    client.say(&mut stage, "GET large", &format!("$1048576\r\n{}x", "\0".repeat(1_048_575)));
    client.check(&mut stage);
}
