use viewsync_replica::{Answer, EraAge};
use viewsync_resp::{Flow, Handshake};
use viewsync_router::Router;
use viewsync_router::wire::{Event, Reply};

use crate::Outsider;

const JOB: &str = "*2\r\n$4\r\njobs\r\n$1\r\na\r\n";

/// The test plays a list of so many elements.
#[derive(Default)]
struct Jobs {
    len: usize,
    tries: usize,
    probes: usize,
}

impl Outsider {
    /// So many clients have sent this, and have found nothing.
    fn waiting(clients: u64, lines: &str) -> Outsider {
        let mut it = Outsider::new();
        for client in 1..=clients {
            it.router.open(it.now, Handshake::unguarded(client, Router::commands()));
            it.router.handle_input(it.now, client, lines.as_bytes(), false);
        }
        it.poll();
        it.play(0);
        it.give_news(Vec::new());
        assert_eq!(it.play(0).probes, clients as usize, "a change may have come before the feed");
        it
    }

    /// Answers batches until there are none. Each run must have one request.
    fn play(&mut self, len: usize) -> Jobs {
        let mut jobs = Jobs { len, ..Jobs::default() };
        while let Some((_, batch)) = self.measure_sockets(false).batches.front() {
            let replies = Vec::from_iter(batch.runs.iter().map(|run| match &run.requests[3..6] {
                b"BLP" if jobs.len > 0 => {
                    (jobs.tries, jobs.len) = (jobs.tries + 1, jobs.len - 1);
                    format!("+TAKEN 1 7\r\n{JOB}")
                }
                b"BLP" => {
                    jobs.tries += 1;
                    "+WAIT\r\n".into()
                }
                b"PUT" => {
                    jobs.len += 1;
                    ":1\r\n".into()
                }
                b"EXI" => {
                    jobs.probes += 1;
                    format!(":{}\r\n", jobs.len.min(1))
                }
                _ => "+OK\r\n".into(),
            }));
            let (mut out, lengths) =
                (minicbor::Encoder::new(Vec::new()), replies.iter().map(String::len));
            out.map(3).unwrap().u8(0).unwrap().encode(vec![1; replies.len()]).unwrap();
            out.u8(1).unwrap().encode(Vec::from_iter(lengths)).unwrap();
            out.u8(2).unwrap().bytes(replies.concat().as_bytes()).unwrap();
            let replies = minicbor::decode(out.writer()).unwrap();
            self.end(Reply::Answer(Answer::Replies(replies, EraAge::default())));
        }
        jobs
    }

    fn measure_sockets(&mut self, have_hung_up: bool) -> &Outsider {
        let asked = Vec::from_iter((1..=200).filter(|&it| self.router.flow(it) == Flow::Measure));
        asked.iter().for_each(|&it| self.router.handle_unread(it, 0, have_hung_up));
        self.poll();
        if asked.is_empty() { self } else { self.measure_sockets(have_hung_up) }
    }

    fn tell_of_jobs(&mut self) {
        self.follows.drain(..self.follows.len() - 1);
        self.give_news(vec![Event::Changed("jobs".into(), None)]);
    }

    fn served(&mut self, clients: u64) -> Vec<u64> {
        (1..=clients)
            .filter(|it| self.router.poll_output(*it).is_some_and(|it| it == JOB))
            .collect()
    }
}

#[test]
fn a_waiter_is_woken_by_the_feed_and_later_commands_run_only_then() {
    let mut it = Outsider::waiting(1, "BLPOP jobs 0\nSET seat ann\n");
    assert_eq!((it.heard(), it.router.flow(1)), (String::new(), Flow::Read));
    it.tell_of_jobs();
    assert_eq!(it.play(2).len, 1);
    assert_eq!(it.heard(), [JOB, "+OK\r\n"].concat());
}

#[test]
fn a_waiter_that_is_told_nothing_only_reads_and_may_wait_longer_than_any_request() {
    let mut it = Outsider::waiting(1, "BLPOP jobs 0\nSET seat ann\n");
    for _ in 0..30 {
        it.wait(1000);
        assert!(matches!(it.play(0), Jobs { tries: 0, probes: 1.., .. }));
    }
    it.wait(1000);
    it.play(1);
    assert_eq!(it.heard(), [JOB, "+OK\r\n"].concat());
}

#[test]
fn a_timeout_is_on_time_but_never_drops_what_a_try_has_taken() {
    let mut it = Outsider::waiting(1, "BLPOP jobs 0.25\n");
    it.wait(240);
    assert_eq!(it.heard(), "");
    it.wait(10);
    assert_eq!(it.heard(), "*-1\r\n");

    let mut it = Outsider::waiting(1, "BLPOP jobs 0.25\n");
    it.tell_of_jobs();
    it.measure_sockets(false);
    it.wait(500);
    it.play(1);
    assert_eq!(it.heard(), JOB);
}

#[test]
fn a_change_that_overtakes_an_empty_reply_is_not_lost() {
    let mut it = Outsider::waiting(1, "BLPOP jobs 0\n");
    it.tell_of_jobs();
    it.measure_sockets(false);
    it.tell_of_jobs();
    assert_eq!(it.play(0).tries, 2);
}

#[test]
fn waiters_are_served_in_order_and_an_element_costs_a_few_tries_however_many_wait() {
    let mut it = Outsider::waiting(200, "BLPOP jobs 0\n");
    it.tell_of_jobs();
    assert_eq!((it.play(1).tries, it.served(200)), (3, vec![1]));
    it.tell_of_jobs();
    assert!(it.play(50).tries <= 101);
    assert_eq!(it.served(200), Vec::from_iter(2..52));
}

#[test]
fn a_client_that_has_hung_up_takes_nothing_and_its_place_passes_on() {
    let mut it = Outsider::waiting(2, "BLPOP jobs 0\nBLPOP jobs 0\n");
    it.router.handle_end_of_input(1);
    it.tell_of_jobs();
    assert_eq!(it.play(1).len, 0);
    assert_eq!((it.served(2), it.router.flow(1)), (vec![2], Flow::Finish));
}

#[test]
fn nor_does_one_whose_end_of_input_is_still_in_its_socket() {
    let mut it = Outsider::waiting(1, "BLPOP jobs 0\n");
    it.tell_of_jobs();
    it.measure_sockets(true);
    assert_eq!((it.play(1).len, it.router.flow(1)), (1, Flow::Finish));
}

#[test]
fn nor_does_one_that_hangs_up_while_its_group_has_no_owner() {
    let mut it = Outsider::new();
    it.is_loading = true;
    it.say("BLPOP jobs 0\n");
    it.measure_sockets(false);
    it.router.handle_end_of_input(1);
    it.wait(500);
    it.is_loading = false;
    it.wait(1000);
    assert_eq!((it.play(1).len, it.heard(), it.router.flow(1)), (1, String::new(), Flow::Finish));
}

#[test]
fn what_waits_at_a_server_has_a_limit() {
    let mut it = Outsider::new();
    let keys = String::from_iter((0..1500).map(|it| format!("$8000\r\n{it:08000}\r\n")));
    it.say(&format!("*1502\r\n$5\r\nBLPOP\r\n{keys}$1\r\n0\r\n"));
    it.measure_sockets(false);
    let replies = minicbor::decode(b"\xa3\x00\x81\x01\x01\x81\x07\x02\x47+WAIT\r\n");
    it.end(Reply::Answer(Answer::Replies(replies.unwrap(), EraAge::default())));
    assert!(it.heard().starts_with("-ERR the commands that wait at this server"));
}

#[test]
fn a_long_wait_does_not_count_against_a_deadline() {
    let mut it = Outsider::waiting(1, "CLIENT DEADLINE 200\nBLPOP jobs 0\n");
    // More than a modest connection has.
    it.say(&format!("SET seat {}\n", "a".repeat(10_000)).repeat(2));
    it.wait(900);
    it.tell_of_jobs();
    it.play(1);
    assert_eq!(it.heard(), ["+OK\r\n", JOB, "+OK\r\n+OK\r\n"].concat());
}

#[test]
fn a_job_is_put_back_however_its_client_goes_while_the_try_is_under_way() {
    let ways: [fn(&mut Outsider); 3] = [
        |it| it.router.handle_end_of_input(1),
        |it| it.router.close(1),
        |it| {
            it.end(Reply::Answer(crate::pieces::replies(
                &[&format!("+TAKEN 1 7\r\n{JOB}")],
                false,
            )));
            it.measure_sockets(true);
        },
    ];
    for (way, left) in ways.into_iter().zip([1, 1, 0]) {
        let mut it = Outsider::waiting(1, "BLPOP jobs 0\nSET seat ann\n");
        it.tell_of_jobs();
        it.measure_sockets(false);
        way(&mut it);
        assert_eq!((it.play(left).len, it.heard()), (1, String::new()));
        assert!(matches!(it.router.flow(1), Flow::Finish | Flow::Abort));
    }
}

#[test]
fn a_job_goes_back_with_its_receipt_and_is_offered_to_a_full_group_for_a_minute() {
    let mut it = Outsider::waiting(1, "BLPOP jobs 0\n");
    it.tell_of_jobs();
    it.measure_sockets(false);
    it.router.close(1);
    let answer = |reply: &str| Reply::Answer(crate::pieces::replies(&[reply], false));
    let pop = it.end(answer(&format!("+TAKEN 2 5000\r\n{JOB}")));
    assert_eq!(pop.runs[0].caller.wants_receipts, Some(true));
    let receipt = viewsync_engine::Receipt::take(&mut &b"+TAKEN 2 5000\r\n"[..]).unwrap();
    let began = it.now;
    while !it.router.end_pops() {
        it.wait(10);
        if !it.batches.is_empty() {
            let push = it.end(answer("-OOM\r\n"));
            assert_eq!(push.runs[0].caller.puts_back, Some(receipt));
        }
    }
    assert_eq!((it.now - began).as_secs(), 60);
}

#[test]
fn a_job_whose_reply_is_in_doubt_only_after_a_pause_is_put_back() {
    let mut it = Outsider::waiting(1, "BLPOP jobs 0\n");
    it.tell_of_jobs();
    it.measure_sockets(false);
    it.now = it.now + std::time::Duration::from_secs(1);
    it.end(Reply::Answer(crate::pieces::replies(&[&format!("+TAKEN 1 7\r\n{JOB}")], false)));
    it.end(Reply::Answer(Answer::Forgotten));
    assert_eq!(it.play(0).len, 1);
    assert_eq!(it.heard(), "-INDOUBT the write may or may not have happened\r\n");
    it.say("PING\n");
    assert_eq!(it.heard(), "+PONG\r\n");
}

#[test]
fn a_connection_that_has_been_closed_lasts_no_longer_than_its_try() {
    let mut it = Outsider::waiting(1, "BLPOP jobs 0\n");
    it.tell_of_jobs();
    it.measure_sockets(false);
    it.router.close(1);
    it.wait(15_000);
    assert_eq!(it.router.flow(1), Flow::Abort);
}

#[test]
fn after_a_flood_a_try_waits_until_the_rest_of_the_input_has_come() {
    for has_hung_up in [true, false] {
        let mut it = Outsider::new();
        it.say(&format!("BLPOP jobs 0\n{}", "PING\n".repeat(10_000)));
        for _ in 0..10 {
            assert_eq!((it.play(1).len, it.router.flow(1)), (1, Flow::Read));
            it.say("PING\n");
            it.wait(100);
        }
        it.wait(200);
        it.measure_sockets(has_hung_up);
        assert_eq!(it.play(1).len, usize::from(has_hung_up));
    }
}

#[test]
fn a_stop_waits_for_the_reply_to_a_pop_and_starts_no_other() {
    let mut it = Outsider::waiting(1, "BLPOP jobs 0\nBLPOP jobs 0\n");
    it.tell_of_jobs();
    it.measure_sockets(false);
    assert!(!it.router.end_pops());
    assert_eq!(it.play(2).len, 1);
    assert!(!it.router.end_pops());
    assert_eq!(it.heard(), JOB);
    it.router.handle_written(1, JOB.len());
    assert!(it.router.end_pops());

    let mut it = Outsider::waiting(1, "BLPOP jobs 0\n");
    assert!(it.router.end_pops());
    it.tell_of_jobs();
    assert_eq!(it.play(1).tries, 0);
}
