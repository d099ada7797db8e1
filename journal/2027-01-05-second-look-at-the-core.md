# A second look at the core and the sidecar

An independent reviewer looked for survivors that disagree, a message that comes twice, out of order or in another view, `stable` or `committed` said too early, and a joiner whose state differs from the members'. **None was found.**
Four lesser faults were, and are fixed, but for a remainder of the last:

- [A server that was taken off the roster left its sends in doubt](bugs/2027-01-05-n-retiring-drops-sends.md).
- [A long leave ended like a crash](bugs/2027-01-05-n-long-leave-ends-like-a-crash.md), which could cost a group its majority.
- [Three terms out of order still froze a member](bugs/2027-01-05-n-early-terms-freeze-a-member.md#attempts-to-break-it).
- [A small window kept a learner out, or made a storm of views](bugs/2027-01-05-n-small-windows-keep-a-learner-out.md).

## What was read

The change since 20d61ca in `flush/`, `stream/`, `spread/`, `app/`, the installer, the membership, dispatch and departure; in `link/`, only `mod.rs`, `connection.rs` and `direct.rs`; the donor; the library's `Group`, `Events` and resolver;
and the sidecar but for its parser. The handshake, relays, heartbeats and the failure detector were not read.

Most attention went to `streams/room.rs`, which infers that a chunk is stable from its sender's next. It holds: a sender never uses more than any one member has granted, a request for a smaller share covers what is in use,
both sides count a chunk at the same cost, and the inference stops at what this member has delivered.

One suspicion was not played. A joiner's limit in `Inbox::is_beyond_the_budget` goes by the size of the new view, though its cut comes from the old one. With a small budget, the largest messages and a view that halves, it might give up its place and join again.

## Large snapshots through real sidecars

Five sidecars each had a client in a process of its own, with a state of 111 MB that every message changed. Clients used `NEXT` or `READ` and `ACK`, and five senders pipelined `SEND` with every mix of `COMMITTED` and `RESOLVE`.
Faults were kills, graceful stops and pauses of sidecars, kills and pauses of clients, and the loss of two servers, of a majority, or of a majority's clients. Donors' clients were slow, aborted, closed between parts or in the middle of one, or went on over another connection.
Joiners' clients were slow, or closed part-way, which they did 37 times. Both kinds of delivery were used, with budgets of 2, 8 and 64 MiB.

Seven runs had 75 faults, 247 views, 16 new epochs and 133 whole snapshots, with 591,091 sends answered `STABLE` and 399,179 `COMMITTED`. The last two runs had the fixes above. In all of them:

- Every member had the same state at the start of each view.
- No message came twice, out of its connection's order, or in two views.
- Every survivor of a view had applied a send before it was answered `STABLE`, and had it if it was `COMMITTED`.
- The final state had every such send, and no refused one.

The script is not in the repository, and was not itself tried against a planted mistake.

**One run failed** its own limit of 90 s for all five to be back, and four others took 52 to 236 s. In the two that were traced, that one among them, a donor's client had closed part-way without `ABORT`.
The joiner then waits 600 beats for the next part, which was 60 or 240 s. That is by design, since another connection may go on with a snapshot, but [the manual](../docs/sidecar.md) did not say so, and now does. The last two runs allowed for that wait.

## In the simulator

| what | runs | failed |
| --- | --- | --- |
| fresh seeds, after the fixes to leaving and again after the donor's | 5,000 and 6,000 | 0, with one of the first excused |
| seeds with a first group of 40 | 75 | 0 |
| five seconds of churn among 3 to 12 members, with faults aimed into flushes, mixed budgets and messages up to the largest | 551, with 6,443 views | 0 |
| the same among 40 | 5, with 121 views | 0 |
| P13: one or two of the coordinator's paths cut, rejected or slowed at three moments of a flush, under load, among 5 and 12 | 234 | 0 |

Views of 40 are slow to simulate, so they had few runs, and none at 80,000 messages a second. A first batch of 250 such seeds was stopped before it had reported.

## The fixes that had only been read

P14, P7's rejoining and H14 gave the faults above. P13 held. H10 held when each name stood for all three servers' addresses, with its own last: the group was whole within a second, and after each of six restarts.
P7's relay held at round trips of 200, 300 and 400 ms, where the member rejoined in 4, 6 and 8 s. P1 had only the churn, which has leaves and slow paths. W12 had only the runs above, in which snapshots outlived their connections and sidecars were restarted.
