# Dead, lossy and starved

A member can be late for three reasons, and one timeout served them all. [Lossy members](2027-01-09-a-lossy-member.md) came first. This entry has the other two.

## Starved members

**The problem.** Six members of 40 share one core, of which another program takes 80%, in slices of up to 150 ms. The group sends 48,000 messages a second. It collapsed in five runs of six, and evicted 1 to 5 members, all for lagging.
Those members can just carry the load. Counters showed that they also received half of it twice, wrote a quarter of it again as relays and roots, and met 100 to 170 relayed links in a run.

Each repair fed the next. A root wrote to a late member by a new way, which left a gap, which it filled with chunks that were only waiting in a socket. Senders built up a backlog, took themselves for heavy, and became their own roots.

| rule | what it does |
| --- | --- |
| Direct | A root writes directly to a member whose pings say that it is starved, uses it as no relay, and tries no other way for 500 ms |
| Paced | It writes to such a member only every 8 ms |
| Senders | A starved sender does not become its own root for a backlog, and waits longer before it leaves a root |
| Links | A relay is sought later for a peer that says it is starved |
| Own | A late pong that its author explains does not raise this server's own lateness |
| Lag | A starved member may lag for two seconds more |

These are six runs of 15 s each, three at a time on 32 cores, with [a patch of knobs](results/2027-01-10-starved-knobs.patch). The host was short of CPU in the first two. "Never" means that over 0.1% of sends were refused or in doubt.

| rules | p99.9 to stable, ms | evicted | received twice, in the last four runs |
| --- | --- | --- | --- |
| none | never, never, never, never, never, 541 | 5, 2, 2, 1, 4, 0 | 9–55% |
| Direct | never, never, never, 1,425, never, never | 6, 2, 3, 0, 1, 1 | 9–24% |
| and Paced | never, never, never, 438, never, 795 | 2, 6, 2, 0, 5, 0 | 2–33% |
| and Senders | never, never, 2,261, 582, 770, 934 | 2, 6, 0, 0, 0, 0 | 2–9% |
| and Links | 606, never, 582, 248, 836, 258 | 0, 3, 0, 0, 0, 0 | 1–4% |
| and Own | 1,262, 4,915, 500, 836, never, 1,343 | 0, 1, 0, 0, 1, 0 | 3–14% |
| and Lag | never, 795, 319, 221, 623, 487 | 1, 0, 0, 0, 0, 0 | 2–5% |
| all but Direct and Paced | 1,704, 2,392, 1,130, 2,064, never, 647 | 0, 1, 0, 0, 1, 0 | 13–40% |
| **all but Paced** | never, never, **217, 274, 307, 178** | 3, 1, 0, 0, 0, 0 | 1–2% |

No rule holds alone. Own shows no gain here. It is kept because two starved peers otherwise give every healthy member the longest timeout.
The runs that still collapsed had three roots, so one more rule followed: no sender becomes its own root for a backlog while any member is starved.

**Wrong guesses.**

- **Fewer frames.** Pacing cut a starved member's frames from 620 a second to 180, and made the tail worse. What waits in a socket is read in one go anyway. To send less means to send nothing twice.
- **The root can tell by itself.** Timing answers found nobody, since a member that wakes answers only the latest wave. Counting the waves that it skipped found one of six, since a leaf is as late as its relay. A member's own word was already in its pings.
- **The kernel's acknowledgements show starvation.** Not built. A proxy acknowledges too, and its slow link must still be relayed.

**Machines whose packets queue.** On 100 small machines, members were evicted as silent although their timers were on time. Their packets waited for up to 940 ms, for about a second at a time.
So four pongs that are each 50 ms later than the one before now count as lateness too, and such a peer is probed, pinged and alarmed over in proportion. Measured from the fastest pong instead, a member that had moved far away was never evicted.
There, 1,512 starts of datagrams in 20 s were all false, since the peer's word that a retransmission was needless came late. One now counts only when later data has been acknowledged. Neither rule was timed by itself.

## Dead machines

**The problem.** `deployed-power` stalled for 353 ms, against a limit of 150. A machine without power got the timeout that is meant for a pause.

| option | result |
| --- | --- |
| A timeout of 40 ms, and 200 after any pause | Not built. The first pause of 150 ms would change a view |
| Count the kernel's retransmission timeouts | Not built. Before Linux 6.15 the first comes after 200 ms |
| **How long a ping has gone unacknowledged** | Chosen. 30 ms, or 55 until the kernel has retransmitted, since only a first copy's acknowledgement can be delayed |

The kernel is asked every 15 ms while a ping is late, and only about members of groups of ten or more. After 15 ms the machine is in doubt, which raises the alarm at once. A majority must still agree.

**The price.** A machine that is frozen, cut off or suddenly far away for about 60 ms looks the same, and is evicted. Three stories asserted that it is not, and now run with the rule off. These guards bound that:

- Once such a machine is heard again, nobody is taken for dead for ten minutes.
- Nor is one whose pongs or own word have lately shown it slow, since its acknowledgements wait in the same queues.
- Nor is anybody, if over a third of the view is in doubt. A member that is cut off would otherwise declare a minority after 30 ms.
- Nor in a group whose `evict_after_ms` is above the default.

These are single runs of `deployed-power` on 32 cores, without link-time optimisation. The later ones also have the quicker flush. The limits are 150 for the longest stall and 130 for p99.9, and **it still misses both**.

| build | seconds that the cores waited for their host | new view after 1 and 13 machines, ms | their stalls | longest stall | p99.9 | healthy members evicted |
| --- | --- | --- | --- | --- | --- | --- |
| before | 25 | 258, 363 | 264, 360 | 360 | 307 | 0 |
| after | 12 | 118, 138 | 137, 135 | 194 | 150 | 0 |
| after | 535 | 163, 231 | 215, 232 | 232 | 219 | 0 |
| after | 676 | 269, 212 | 448, 229 | 1,069 | 1,196 | 0 |

In the calm run both cuts are within the limit. Its longest stall came at another moment, and was not traced. In the last, the emulator was 20 ms late, and servers noted 223 freezes and turned the rule off.
The lab takes some time to cut a machine off, which these figures include. `deployed-lossy-member` ran only on the starved host: two views, and a stall of 776 ms against a limit of 750.

## Two known issues

**A dead second address** is cured. A name's addresses are tried side by side, 25 ms apart, and a refusal is believed 25 ms later. The next dial waits for every address, in case the silent one is only far away. A write waited 0.03 s after the crash, against 4.3.

**Parity on a thin link** is only eased. Each trial of datagrams overflowed the link, and was followed by a test of large pings, which made the member lossy. That test is gone, and a failed trial is repeated only after TCP has lost a packet without it.
The script had two evictions and a send of 2.1 s. In three runs it now has 1, 0 and 0, with 0.7, 0.2 and 0.3 s. The first overflow can still make the path doubtful, and its large pings do the rest. They should follow the path's rate.

## Left

- The starved run was not repeated on the final build, and it collapsed twice on a busy host. The target is five runs of five under 350 ms.
- Perfect links were not timed. The datagram parser has still not met libFuzzer.
- Only 1,760 fresh seeds were run, from 93,000,000: 1,000 plain, 600 with `--lossy`, and 100 and 60 of those with `--members 11`. None answered wrongly.
  One failed, `--members 11 --from 93000056`. Six servers crash just after a view is decided. A member that the majority needs then stays silent to the rest for 5 s, and waits only for one of the six. The cause was not found.
- `slow-links` is untouched. [Its record](bugs/2027-01-09-slow-links-behind-a-flood.md) shows a backlog that drains as fast with the slow link as without, so it is the judge that must change.
- `link/health.rs` puts a peer's three reasons in one place, and twelve of `Context`'s methods became one. But only the test after lost datagrams was removed. The other rules were moved, and there are more of them than before.
- A root that is itself starved is not replaced for that.
