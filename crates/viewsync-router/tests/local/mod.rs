//! A router at a member that answers by marks, with the test in the part of its replica.

use viewsync_replica::{LocalAnswer, Summary};

use super::*;

/// With a read that its replica has been given, and that one's token.
fn member_with_a_read() -> (Outsider, u64) {
    let (mut it, group) = (Outsider::new(), "g".parse().unwrap());
    it.router.handle_summary(&group, Summary { answers_locally: true, ..Summary::default() });
    it.router.handle_replica(&group, Output::Route(Route::Primary(PLACEMENT.clone())));
    it.router.handle_input(it.now, 1, b"GET seat\n", false);
    it.router.poll(it.now);
    let token = std::iter::from_fn(|| it.router.poll_action()).find_map(|action| match action {
        Action::TryLocally(_, token, _) => Some(token),
        _ => None,
    });
    (it, token.expect("a read is tried locally"))
}

#[test]
fn a_local_answer_that_has_waited_out_a_pause_is_asked_of_the_owner() {
    for is_paused in [false, true] {
        let (mut it, token) = member_with_a_read();
        it.now = it.now + Duration::from_millis(if is_paused { 1000 } else { 1 });
        it.poll();
        let replies = minicbor::decode(b"\xa3\x00\x81\x01\x01\x81\x05\x02\x45$-1\r\n").unwrap();
        let answer = LocalAnswer { replies, ..LocalAnswer::default() };
        it.router.handle_replica(&"g".parse().unwrap(), Output::Local(token, Some(answer)));
        it.poll();
        assert_eq!(it.heard(), if is_paused { "" } else { "$-1\r\n" });
        assert_eq!(it.batches.len(), usize::from(is_paused));
    }
}

#[test]
fn what_a_replica_had_when_it_left_its_group_goes_to_the_owner() {
    let (mut it, _) = member_with_a_read();
    it.router.handle_departure(&"g".parse().unwrap());
    it.poll();
    it.serve();
    assert_eq!(it.heard(), "+OK\r\n");
}
