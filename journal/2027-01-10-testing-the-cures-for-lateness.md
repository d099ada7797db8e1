# Testing the cures for lateness

A model tester ran the real programs against the day's changes to waves, roots, lag, loss and TCP's timers. It found [one bug](2027-01-10-reordered-packets-evict-a-healthy-member.md), and no lost or wrong message.

| what was tried | what happened |
| --- | --- |
| 18 runs of random kills, pauses, cuts, loss, thin links and frozen roots, in views of 1 to 20. Eight had servers of 0.4.0. | Members agreed on every view and its state. No stable send was lost, and no refused one delivered. The slowest send took 4.1 s. |
| Up to five members paused with `evict_after_ms = 20000`, some beside slow machines | No commit took over 130 ms. |
| Pauses of 130 to 140 ms in a view of 12, under 1% loss, and as chronic lateness fades | Nobody was evicted. |
| Links that are slow, thin, or drop large packets | No view changed, and sends were about as quick as in 0.4.0. |
| Slow applications and disks that fill a window | They were evicted within 1.3 s. |
| The first five in rank hung, paused or cut off | They were evicted within 0.6 s. |
| A lossy member that a shrunken view needs, and returns under uniform loss | They were let in. |

## Leads

- If a root pauses just as a group falls idle, slow members can lack its last committed chunks for over 3 s, under a long `evict_after_ms`. With one member paused and four slow, that was 4 of 112 pauses, and none in 0.4.0. With three paused, both releases show it. Probably no wave follows to start the salvage.
- Not tried: a log that grows on a nearly full disk, the excuse for a first checkpoint after a failed write, and TLS.
