# S1: one TLS handshake froze a server for 20 s

**How it showed.** A caller with no credential showed the port for peers a made-up chain: six layers of eight intermediates, and one certificate that is slow to parse. The server answered nothing for 20 s.

**Cause.** Any chain went to webpki, whose search takes up to 200,000 steps and parses the whole chain at each. It runs on the groups' thread.

**Fix.** `tls/short_chains.rs` refuses more than three intermediates before the verifier looks, which leaves at most 15 paths. It wraps all three verifiers: of a caller at the port for peers,
of whoever answers a peer's dial, and of whoever answers at a client or operator port (`tls::client_config`). The client and operator ports ask callers for no certificate. A server's own chain is held to the
limit when it is loaded.

That bounds one step, but 256 strangers could still have their steps fall due together, each with up to 16 signatures to check. So in `tls/turns.rs` all of a thread's handshakes with peers, in both directions,
share 10 ms, and then wait until the other tasks have run.

**Tests.** `a_long_chain_is_refused_from_a_caller_and_from_whoever_answers_a_dial` in `tls/credentials.rs`, and `other_tasks_run_between_steps_that_are_all_due_at_once` in `tls/turns.rs`. Each fails without its part of the fix.

**Cost.** A certificate with more than three intermediates can no longer be used. A server that is busy connects to a whole fleet a little more slowly.

## Attempts to break it

An independent reviewer kept one cache server's thread fully busy for 8 s from the port for peers, in two ways: 1,680 handshakes with three intermediates of 20 kB that name each other, finished 120 at a time; and
15,000 greetings cut into records of one byte. Its longest wait for `PING` was 0.03 s, and the view did not change. Forty servers with TLS on six cores formed their group in 2.0 s, against 1.9 s before the fix, and 19 that were
restarted together were back in 0.7 s, against 1.0 s. The review's reproduction passes. The tests were not run without the fix.
