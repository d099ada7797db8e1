# Clients that never read did harm another, on starved cores

**How it showed.** The cache's test `clients_that_never_read_are_bounded_together_and_harm_no_other` failed beside busy loops: 2 of 2 runs with 20 loops on three cores. The well-behaved client got `CLUSTERDOWN` from an owner that was answering.

**Cause.** Two faults in the queue for one partition. An owner answers only what fits in one message, which here is two values of 120 KiB, but every batch carried as many requests as fit, about 2,000. So the backlog of 7,680 reads was
encoded, sent and decoded again for every two replies. And the well-behaved client's reads waited behind all of it, for longer than the cache's 10 s.

**Fix.** `viewsync-cache/src/backlog.rs`. After a batch that was answered in part, the next carries twice as many as were answered, and the limit doubles with each that is answered whole. In the queue of reads, clients take turns. Writes keep
the order of their arrival, so that a write on a client's new connection does not pass the one that it gave up on.

**Tests.** The test above is unchanged. `a_modest_client_does_not_wait_for_all_of_anothers_backlog` and `a_long_backlog_is_not_sent_again_for_every_two_replies` hold the two parts deterministically.

| busy loops on three cores | passed |
| --- | --- |
| 0 | 16 of 16 |
| 9 | 8 of 8 |
| 14 | 4 of 4 |
| 20 | 2 of 3, before the last change below |

**What is left.** In the failure with 20 loops no client was harmed and memory was bounded. But too few replies arrived in 10 s for any hoarder to be closed, and the test demands that one is. It needs about 430 large replies a second.

**An attempt that failed.** With turns, the test's peak of memory passed its 350 MiB in 2 runs of 5. Replies that were kept for a deaf client were copied into blocks of 16 KiB, which could not reuse the memory of the values that they replaced.
They now go into blocks of the value's size, and the peak is 287 to 318 MiB.

**Cost.** A lookup by client for each request, and a few small batches after one that was cut short. Neither was timed.

## Attempts to break it

An independent reviewer read `backlog.rs` and its use, and ran six clients with long pipelines of `SET`, `GET` and `DEL` on eight keys each, with values of up to 110 kB, so that batches would be answered in part. The third server of the group was
killed or paused every few seconds. All 480,000 replies agreed with each connection's own order.
