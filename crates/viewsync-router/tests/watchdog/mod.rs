//! Redisson's renewals, beside a group that is slow or refuses them.

use super::pieces::replies;
use super::*;

const RENEW: &str = "EVALSHA 6a3d31570dc6f4b0bd32bcdc8e75667747c6f635";
const HELD: &str = "*1\r\n:1\r\n";
const GONE: &str = "*1\r\n:0\r\n";

fn renew(it: &mut Outsider, lock: &str) {
    it.say(&format!("{RENEW} 1 {lock} 30000 ann:1\n"));
}

/// A pass whose locks have each taken 100 ms, until one was answered at once. That one is under way, and is returned.
fn impatient() -> (Outsider, String) {
    let mut it = Outsider::new();
    for number in 0..20 {
        let lock = format!("seat{number}");
        renew(&mut it, &lock);
        if it.heard() == HELD {
            assert_eq!(number, 6, "a pass waits for half a second");
            return (it, lock);
        }
        it.wait(100);
        it.end(Reply::Answer(replies(&[GONE], false)));
        assert_eq!(it.heard(), GONE);
    }
    panic!("a pass waits for every lock")
}

#[test]
fn a_long_pass_is_answered_at_once_and_its_locks_are_still_renewed() {
    let (mut it, _) = impatient();
    it.say("PING\n");
    assert_eq!(it.heard(), "+PONG\r\n");
    it.end(Reply::Answer(replies(&[HELD], false)));
    assert_eq!(it.heard(), "");

    it.say(&format!("{RENEW} 1 seat 30000 bob:1\n"));
    assert_eq!(it.heard(), "", "another client's pass has its own time");
    it.end(Reply::Answer(replies(&[GONE], false)));
    assert_eq!(it.heard(), GONE);
}

#[test]
fn a_lock_that_proves_to_be_gone_after_its_answer_gets_a_true_one_next() {
    let (mut it, lock) = impatient();
    it.end(Reply::Answer(replies(&[GONE], false)));
    renew(&mut it, &lock);
    assert_eq!(it.heard(), "");
    it.end(Reply::Answer(replies(&[GONE], false)));
    assert_eq!(it.heard(), GONE);
}

#[test]
fn a_renewal_that_its_group_refuses_is_sent_again_until_the_next_pass() {
    let (mut it, _) = impatient();
    for _ in 0..3 {
        it.end(Reply::Answer(replies(&["-OOM full\r\n"], false)));
        assert!(it.batches.is_empty());
        it.wait(1200);
    }
    it.end(Reply::Answer(replies(&["-OOM full\r\n"], false)));
    it.wait(9000);
    it.end(Reply::Answer(replies(&["-OOM full\r\n"], false)));
    it.wait(3000);
    it.end(Reply::Answer(replies(&["-OOM full\r\n"], false)));
    it.wait(3000);
    assert!(it.batches.is_empty() && it.heard().is_empty());
}

#[test]
fn a_client_is_asked_for_the_script_before_this_server_takes_its_renewal_over() {
    let mut it = Outsider::new();
    renew(&mut it, "seat");
    it.wait(900);
    assert_eq!(it.heard(), "");
    it.wait(300);
    assert!(it.heard().starts_with("-NOSCRIPT"));
}

#[test]
fn a_renewal_that_there_is_no_room_to_keep_gets_its_groups_refusal() {
    let (mut it, holder) = (Outsider::new(), "x".repeat(10_000));
    let is_refused = |it: &mut Outsider| {
        it.say(&format!("{RENEW} 1 seat 30000 {holder}:1\n"));
        it.end(Reply::Answer(replies(&["-OOM full\r\n"], false)));
        it.heard() == "-OOM full\r\n"
    };
    let kept = (0..4000).position(|_| is_refused(&mut it)).expect("there is a limit");
    assert!(kept * holder.len() > 28 << 20, "{kept}");
}

#[test]
fn a_scripts_own_error_is_passed_on() {
    let mut it = Outsider::new();
    renew(&mut it, "seat");
    it.end(Reply::Answer(replies(&["-WRONGTYPE no hash\r\n"], false)));
    assert_eq!(it.heard(), "-WRONGTYPE no hash\r\n");
}
