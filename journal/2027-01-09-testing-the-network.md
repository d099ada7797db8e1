# Testing the network: lossy members, zones and waves

These runs used the unchanged programs of 4846ba41, on two shared cores, beside 0.3.0 (acb43d2d). None lost data or gave a wrong answer.
Five bugs of progress showed, all in the rules of ba903336. Their scripts are in `tests/bugs/progress`, and each passes with `CONTROL=1`.

## Bugs

| script | result | on 0.3.0 | cause, from reading the code |
| --- | --- | --- | --- |
| `one-lossy-link-keeps-a-restarted-server-out` | Out after 45 s, twice at 10% loss and once at 20%. Back in 0.7 s at 6% | Back in 0.7 s | A donor feeds a learner whose path is not cleared, but neither proposes nor declines it. So no other donor is tried |
| `a-relayed-donor-never-admits-a-server-that-was-lossy` | Out 40 s after the loss, in 3 runs of 3. At 30% loss, 1 of 3 (one without racks showed it) | Not run | `doubt_path` asks for pings that a relayed peer never gets, so `is_cleared` stays false |
| `tests-for-loss-keep-a-server-on-a-thin-link-out` | Out after 45 s, twice at 1 Mbit/s with a queue of 20 ms, and once at 256 kbit/s with 100 ms | Back in 2.7 s and 26 s | A test's ping of 12 KB overfills the queue by itself |
| `tests-for-loss-keep-the-links-between-zones-full` | Links 89% and 69% full 40 s after the loss, from 1%. The second run had a view of 10 of 15, and 70% with no load | 3%, and 15 of 15, twice | Tests have no budget, so paths that share a link keep each other lossy |
| `a-lossy-member-that-is-needed-comes-and-goes-for-ever` | 22 to 36 views in each 15 s, with rosters of four and five | 2 views in 45 s | `takes_anyone` counts the roster, and the verdict spares only a majority of the view |

The thin link's server returned in 18 s with a queue of 50 ms, in 2.6 s at 2 Mbit/s, and in 0.7 s at 10 Mbit/s.
The storm between zones also showed in the lab at 10 and 20 Mbit/s. It ended by itself at 100 Mbit/s (the lab, 15 servers), and at 50 Mbit/s (the script, 27 servers).
The second, third and fifth were first seen on an earlier build, from before the waves changed.

## Random faults

A fuzzer, which is not kept here, runs sidecars in three random racks, all sending, for 50 s of loss, cuts, dead links, pauses, kills and stops.
It checks that members enter a view with the same state, each sender's order, total order, that confirmed sends last and refused ones do not, that every send is answered, and that all return.
No mistake was planted to test it. All eight runs passed.

| seed | members (of 0.3.0) | group | views | confirmed | longest wait, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 11 | default | 29 | 20,876 | 1.8 |
| 2 | 11 (4) | durable | 20 | 20,881 | 1.9 |
| 3 | 5 (1) | total order | 34 | 12,383 | 5.3, while faults went on |
| 4 | 13 | safe | 34 | 28,339 | 2.2 |
| 5 | 4 | durable | 32 | 27,693 | 1.3 |
| 6 | 3 | default | 35 | 11,060 | 3.9 |
| 7 | 11 (6) | durable, total order | 23 | 29,804 | 3.9 |
| 8 | 5 (2) | durable | 31 | 36,321 | 3.7 |

## Single runs

| trial | result |
| --- | --- |
| 25% loss at one of five, with one, two or three servers of 0.3.0 | 13 to 17 views in 30 s, against none on 0.3.0 alone. Old donors readmit it. On the earlier build, with a new donor, it left once |
| A server of 0.3.0 without SACK (the earlier build) | Nobody was taken for lossy |
| 8% loss everywhere, and a restart | No eviction, and it returned |
| 30% loss on one link of five members | No eviction. A buyer at one end stalled for 3 s of 15 |
| A dead link, and 6% loss on one leg of the only relay | The server at the end of both was evicted, as the rules say |
| Graceful restarts while the third server is out for loss | No error in six restarts at 15%. At 25%, 51 and 10 requests failed in two |
| A crash, an empty disk or a power cut while it is out | The group came back each time. Requests failed meanwhile, as in any view of two |
| A move while it is out | It finished |
| The lab, 11 members: plain; server 0 60 ms away; 2% loss in bursts | No violation or eviction. Median to committed 8.4, 8.8 and 8.4 ms |
| The lab: 6 members with 5% loss between zones | No violation or eviction, but 22 copies of each byte crossed zones |
| The lab: 5 durable members whose disks stall in turn for 300 ms | No violation. The longest commit took 22 ms |

## Leads not followed

- The storm of tests in a large fleet, where thousands of paths share a fast link.
- The failed requests in restarts at 25% loss, which were not compared with 0.3.0 at that rate.
- A guest is never tested either, so it may never be cleared.
- Duplicated packets raise the count of needless retransmissions, and may hide real loss.
- `credit_root` and `on_beat` at the full rate, which two cores cannot reach.
- Jumbo frames, TLS, kernels before 6.15, and bad input to the lab's conditions.
