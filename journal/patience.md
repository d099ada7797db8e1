# Patience that follows congestion

**The problem.** On 100 saturated one-core machines, `fleet-peak` evicted 26, 103 and 30 healthy members in three runs.

## Why they went

Each member logged its opinions, and a probe on each machine logged its own stalls, UDP round trips and the kernel's counters (`a70bcde`).

| cause | evidence |
| --- | --- |
| A few of one machine's paths stall together for 0.5 to 1 s | Three servers of one machine were dropped for `BrokenLink` within 110 ms, each over one or two peers. |
| One process is starved | It logged "this server was stalled" twice in 300 ms, and was dropped as `Silent`. It happens most while a fleet starts, when six processes on one core shake hands and build their states. |
| A non-neighbour has only 300 ms to answer an alert | Seventeen observers accused one member at once, none of which had heard from it for 32 s. |

TCP was the first suspect, but sampling every connection on all 100 for 30 s found none stuck for 200 ms, while p99 was 254 ms. That run had no eviction for a broken link, so why those paths stall is not known. The cores were 50 to 99% busy,
mostly with packets, and the busiest lost 30% of their time to the hypervisor in slices of 25 ms.

## Options

- *A longer `evict_after`.* Every real pause would stall its group for longer, on quiet machines too.
- *Remember each peer's near misses.* In a small group the first long stall is usually the one that evicts.
- *Each link's own round trip.* Most observers in a large group exchange one ping in 8 s with the accused, which is too few.
- **Each server's lateness over all its links, told to its peers.** Chosen. The first try told only whoever was pinged anyway, and a story showed the others
  still accusing. A change is now told to all.

Lateness is a ping's round trip less the fastest on that connection, so distance earns nothing. Its running mean was 0.3 ms on one busy machine (1 ms at p90), and 2 to 20 ms
on the saturated ones. The first guess, that 50 such delays should be borne, changed nothing for most of them, and machines at 3 to 7 ms were among those that stalled. So it is 150, and at most
three times `evict_after`. An alert is raised later in the same proportion, since it is itself a load.

| `fleet-peak` on the same 100 machines, one run each | seconds | healthy evicted |
| --- | --- | --- |
| `a70bcde` | 60, 25, 120 | 0, 1, 4 |
| 50 delays | 120 | 0 |
| 150 delays | 180 | 1 |

These are too few to rank, and this set of machines was kinder than the first. The longer run with faults fell from 103 to 6, but on other machines and with other changes. Evictions before the warm-up
are not counted, and are not cured: a server that has only just started has measured nothing.

The price: on saturated machines a member that has really gone silent is dropped after up to 3.3 s, where it was 1.9. [The runs](machines-with-trees.md) say what remains.

## An even split that heals

18 of 40 members were dropped when a cut between two sites healed. There were two causes. Only a watched link was redialled, so the rest waited for TCP's
back-off, which is as long as the cut. And the first majority acted at once. Now the silent are watched too, one peer's return has all dialled at once, and a majority that has just come back waits
`evict_after`. Each of the three has a test that fails without it.

## A short cut on an older kernel

Before Linux 6.15, TCP retransmits after 200 and 600 ms, so a cut of 242 ms evicted a member of the seat cache 280 ms after it had healed. A peer that has owed an answer for 30% of its
time is now dialled, again and again, until it answers or its time is up. That share stretches with congestion, and a dial costs a handshake only if it connects. It is tested in the simulator, not on such a kernel.

## A member that is merely far away

A member with a round trip of 300 ms or more was never silent, so never evicted, and a send could take over five seconds to become stable (seed 17618 with `--members 11`, once the changes above had
moved the seeds). To have others accuse it would turn a slow network into a group in which everyone accuses everyone. Instead it reports *itself* as behind when two pings in a row to most of the
view have taken over three beats. The rule for slow applications then applies: it goes only while a majority keeps up.

The first version counted a dead peer's last slow ping for ever, so a lone survivor listed itself among those to wait for, and could not be forced on (3 seeds in 100,000).
