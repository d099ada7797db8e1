# Everything that 0.4.0 promises

A model that wrote none of the product made this list, and its verdicts are model-labelled. It continues `../shared/promises/list-106a1f9c.md`, whose 344 rows stand under the same ids unless they are named here.
I read the promises, the pages on the cache, managed fleets and moves, the changelog, and how the operator's, security, sidecar and clients' pages differ from 0.3.0's. I did not reread the rustdoc, the engine's page or `deploy/`, so a weakening that is only there is missed.
[The last check](2027-01-10-the-last-check.md) has the runs.

## Weaker since 0.3.0

| ids | what is weaker | who accepts it |
| --- | --- | --- |
| D7, B10 | A cut that garbles two pages of one write counts as a damaged disk. Two such disks of three need `force`. | Issue 65, "Decided" |
| D7, D18 | Damage to a ring takes the server's vote in all its groups. | Issue 65, by the design's last cost |
| D6, B10, B11 | A copy from the last second before a cut, put back in place, is not noticed. | Issue 65, "Decided" |
| The same | That second is "about thirty syncs, if those take longer". | **Nobody.** Issue 65 accepts one second, and the changelog stated only that. It now has both |
| D8, C3, C30, L12, R19 | In a view of five or more, stable means a majority of disks. A write lasts as long as any member *stays up*, where one disk was enough. | Issue 65, step 4 |
| D19 | Files can take four times the state, where it was 2.6, and a ring takes 8 MiB. | Issue 65, steps 2 and 5, which give no figure |
| D22 | After a crash, one group's files cannot be kept or moved alone. | Issue 65, step 2, by implication |
| F14, F21, C20 | With no deadline, a connection that is far behind gets `BUSY` and is closed. | Issue 68, turns |
| F16 | A client that half-closes at a busy server loses its unread commands. | Issue 68: "no work is done for a client that has gone" |
| L26, L38, L43 | A member that loses packets is evicted. So is a machine that seems dead, in a view of ten or more, before the timeout. | Issue 66, steps 2 and 6. A *process* that pauses for 150 ms still changes no view |
| C8 | A group can choose to evict keys. | Issue 71, step 5 |
| C10, C11, O38 | A refill and `RESUME` work only at a member. | Issue 64, step 4 |
| C35 | Listings fail at a server that has not heard from its whole file, if every group has a prefix. | Issue 64, step 4 |
| O5, O6, D7 | An order that is cut short must be repeated, and `force` can need `--erased`. | Issue 64, steps 1 and 4 |
| L23, L30, L32 | After an unfinished order, a healthy group can be stopped as a second primary, with right clocks too. | **Not in full.** Issue 64 asks that a side which learns of an order stop. The needless stop is now a known issue |
| U1, U2, U6 | 0.2.0 cannot run beside this release, and its directories need `migrate`. | Issue 64 |
| C14, C33, C34 | In a managed fleet keys do change groups. Keys that are used together must be in one *piece*, even inside one group. | Issue 70. A cut is refused if such a request ran in the last day, so a rarer one breaks unwarned |
| F4, F5, F11, E11 | A move disconnects subscribers, empties near caches, and can fail a `WATCH` of a key that did not move. | Issue 70, by its design |
| C31 | At the cluster port, a write that got `INDOUBT` can land after a redirected one. | **No issue says so.** The port is new, and the client port keeps the promise |
| C26 | A durable group keeps up to 4 MiB between ring and log. | **No issue says so**, and L41's table lacked it until now |

Some had weakened by 0.3.0, in cures of lost data: a durable restart needs four fifths of the fleet (D7, D9), two disks of three report a possible loss (D13), and a recovery with no witness needs the whole fleet (L33). `LOADING` became `CLUSTERDOWN` (C7, C19, C39, U5).
Stronger are A6, which became "the fleet remembers an order", L32 (both sides stop), T2, X10 and E2.

### Power cuts

The promise still says that a durable group "loses nothing in a crash or a power cut" and "resumes without an operator". The first half stands. The second now rests on the disks: a cut alone can use up the one bad disk that is tolerated, or two.
The design's harsh tears did that to 2.6% of interrupted writes, and it asked that real power be cut before a release. **That was never done.** The cuts so far were of disk images, which tear as their harness chooses.
The outside check kills processes and drops no write, so it does not judge this either. Only the simulator, the store's tests and the scripts with such images do.

### Blocked clients that hang up

Issue 71 asks that "no element is lost or given twice". The manual excepts four cases, and **no issue accepts them**:

| an element is lost if | is that Redis's behaviour? |
| --- | --- |
| Its reply never arrives | Yes |
| The pop gets `INDOUBT` | Redis has no such answer. The client is told |
| The client hung up while its command was on its way to the owner | Only for a moment. Here that lasts as long as an owner is paused or cut off, so it can take a job that was pushed seconds later |
| The client hung up with over 1 MiB pipelined behind the wait | Not checked |

The advice to use `BLMOVE` or a consumer group covers all four. But the rule has been hard to keep: testers broke it in three more ways, each of which needed its own cure.

## New

| id | promise | the record that judges it |
| --- | --- | --- |
| N1 | A stable send is on a majority of the view's disks, and on all of four or fewer. | None: no record drops writes. The simulator does |
| N2 | A minority of slow disks delays a send by a few round trips at most. | None for the delay. `zones` judges the other promises beside slow disks |
| N3 | A lossy member leaves once, and returns. Loss everywhere, or on one link, evicts nobody. | None for evictions. `zones` judges the other promises under loss |
| N4 | Datagrams are encrypted, refuse replays, and fall back to TCP. | None |
| N5 | Every member answers reads and losing claims linearizably. | `cache-managed`, and every other cache fleet |
| N6 | Overload ends by itself, every started command is answered, and a client that waits for its answers is never closed. | The last in part, by `connections-last` |
| N7 | Keys take at most 1.5 times their limit. | None |
| N8 | Eviction takes only keys with deadlines, and never one that the write changes. | [A tester's](2027-01-10-testing-streams.md), before the last fixes |
| N9 | Each element goes to one blocked client, and a consumer group misses nothing. | The same |
| N10 | A move fails no request, loses no key and keeps deadlines. | `cache-managed` and `cache-managed-heard` |
| N11 | An interrupted move finishes or is undone by itself. | The same, by the probe `moves-end` |
| N12 | After a loss a group serves nothing until it knows its pieces, and no healthy group halts for another's loss. | None. Testers' scripts [kept breaking it](2027-01-10-the-last-check.md#what-this-does-not-show) |
| N13 | A backup is whole during moves, and restores into any layout. | [A tester's](2027-01-10-testing-moves.md), before the last fixes |
| N14 | Sends, view changes and restarts never wait for the directory. | `cache-managed`, whose cuts hit the directory too |
| N15 | `adopt` fails no request. | In part: the record of `cache-managed` spans it |
| N16 | An edit is applied or refused whole, and a stale file changes nothing. | None |
| N17 | Groups are placed across racks, dead servers are replaced with brakes, and nothing is forced automatically. | None |
| N18 | `recover` shows one plan, does that, and resumes nothing. | None |
| N19 | A removed group's name and keys are free only once its servers have deleted them, and a retired server stays out. | None |
| N20 | At the cluster port, `MOVED` is said only of a request that has not run, and replicas are never stale. | [A tester's](2027-01-10-testing-reads-at-members.md), for the second half |
| N21 | A named user can do only what it is allowed, and two tokens work during a change. | None |
| N22 | A revoked key is shut out, even at a server that was away, once that meets a peer. | None |
| N23 | `import` and `export` verify what they copy, refuse before they write, and can be repeated. | None |
| N24 | The Java library extends the promises to its program, and never resends. | [A tester's](2027-01-10-testing-streams.md), before the last fixes |
| N25 | `migrate` can be interrupted, and a copy gets no vote. | None |
| N26 | `SLOWLOG`, `CLIENT LIST`, `HOTTAGS` and `INFO` say who is hot. | None |

## Which record judges the older rows

A record often judges only some of a row's clauses. "None" means no record of clients under load and faults in this last check. Most of those rows have directed tests, and [the storms of 0.3.0](2027-01-09-every-promise-3.md), which judged more of them, were not repeated.
L36 had no case, since no run was long enough. B6 and B8 are judged far below the brief's rate and size.

| record | rows | ids |
| --- | --- | --- |
| Both | 78 | B1 to B5, B7, B9 to B13, C1 to C9, C15, C17, C21, L1 to L11, L13 to L21, L24 to L26, L28 to L30, L34, L40, O1 to O2, O4 to O7, O9 to O10, O12, O15, S1 to S12, S14 to S15, S17, S22, X5 |
| The outside check | 24 | B17, C31, D1 to D2, D5 to D7, D10 to D11, D13, D18, F4 to F5, F8 to F9, F11, F13, L31 to L32, L41, O13, T1 to T3 |
| The shared check | 31 | B6, B8, C10 to C13, C16, C18 to C20, C22 to C23, C25 to C26, C28 to C29, L12, L22 to L23, L33, L37, O14, O16, O21, S13, S19 to S20, X3 to X4, X6 to X7 |
| **None** | 211 | B14 to B16, C14, C27, C30, C32 to C45, D3 to D4, D8 to D9, D12, D14 to D17, D19 to D24, E1 to E16, F1 to F3, F6 to F7, F10, F12, F14 to F21, G1 to G9, K1 to K14, L27, L35 to L36, L38 to L39, L42 to L53, O3, O11, O17 to O20, O22 to O38, R1 to R30, S18, S21, S23 to S32, T4, U1 to U8, V1 to V9, X1 to X2, X8 to X18, Y1 to Y9 |
