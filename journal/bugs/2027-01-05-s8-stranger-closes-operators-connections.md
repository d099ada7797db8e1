# S8: a stranger's connections closed the operator's

**How it showed.** With 3,000 silent connections a second from one address, 0 of 5 `GET /fleet` and 0 of 5 `POST /reload` were answered.

**Cause.** The operator port closed its oldest connection for each new one, whatever its source or standing.

**Fix.** `viewsync-ops/src/http/callers.rs` displaces the oldest caller that has not been granted access, from the source (for IPv6, the /64) that has most of those. Two more ways for a stranger to take time at this port were
found by reading, and closed with it. TLS records that add up to no request could hold the probes' thread, so a stranger is read 1 KiB in a turn. And each `/readyz` took the lock that the groups work under, so strangers now
share one look in 20 ms (`glance.rs`), which always begins after they asked.

**Tests.** `strangers_cannot_displace_a_request_that_has_shown_the_token` in `viewsync-server/tests/operate/port.rs`; `a_flood_from_one_source_displaces_only_itself` and `other_tasks_run_after_each_kibibyte_from_a_stranger` in `callers.rs`;
and `looks_are_far_apart_and_no_answer_is_older_than_its_question` in `glance.rs`. Each fails without its part of the fix.

**Cost.** A probe of `/readyz` without the token may wait 20 ms. A flood from the operator's own address, or from over a hundred sources, can still displace a request before its head has arrived.

## Attempts to break it

An independent reviewer read the change, and reran the review's reproduction, which passes. A flood of TLS greetings in records of one byte at the operator port delayed no client's `PING` by over 0.01 s. The operator's own requests were not tried during it.

A second reviewer tried the operator's own requests under six floods, each from two processes: `/healthz`, `/readyz`, whole TLS greetings, greetings in records of one byte, silent connections from 60 addresses, and posts with a wrong token from 20.
Under each, all 10 reloads from an operator who was 50 ms away and all 10 probes were answered, and no client's `PING` took over 0.006 s.

**A stranger had ten seconds, where five are promised.** The time for the head of a request began again at the first byte, or after the handshake. It is now one deadline: `a_stranger_gains_no_time_by_holding_back_its_first_byte` failed before that.
The cost is that an operator's handshake and request must fit in five seconds together.
