//! The first transaction of an ioredis that has connected again.

use super::*;

const GREETING: &str = "CLIENT SETINFO LIB-NAME ioredis\n";

/// One connection watches the seat, says `last`, and ends. Another comes so much later, and says `next`.
fn is_refused(last: &str, pause_ms: u64, next: &str) -> bool {
    let mut it = Outsider::new();
    it.say("GET seat\n");
    it.serve();
    it.wait(20_000);
    it.say(&format!("{GREETING}WATCH seat\n{last}"));
    it.router.close(1);
    it.wait(pause_ms);
    it.router.open(it.now, Handshake::unguarded(2, Router::commands()));
    it.router.handle_input(it.now, 2, next.as_bytes(), false);
    it.poll();
    let heard = Vec::from_iter(std::iter::from_fn(|| it.router.poll_output(2))).concat();
    String::from_utf8(heard).unwrap().contains("-EXECABORT")
}

#[test]
fn only_what_looks_like_the_rest_of_a_lost_watch_is_refused() {
    let buy = |key| format!("MULTI\nSET {key} ann\nEXEC\n");
    let sale = format!("{GREETING}{}", buy("seat"));
    assert!(is_refused("", 50, &sale));
    assert!(!is_refused("", 11_000, &sale));
    assert!(!is_refused("QUIT\n", 50, &sale));
    assert!(!is_refused("", 50, &buy("seat")), "it is another library");
    assert!(!is_refused("", 50, &format!("{GREETING}{}", buy("other"))));
    assert!(!is_refused("", 50, &format!("{GREETING}UNWATCH\n{}", buy("seat"))));
}
