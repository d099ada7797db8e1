# A member that loses packets leaves once

## The problem

One member of 40 that lost a fifth of its packets stalled every stable send for as long as that lasted: 14.4, 15.1 and 15.4 s in three runs of
`deployed-lossy-member`, whose loss lasts 15 s. It answered every probe, a little late, so it was never silent. Its application kept up with what
reached it, so it never lagged. It acknowledged something every few hundred milliseconds, so the ten-second rule missed it too.

## Options

| option | result |
| --- | --- |
| Evict a member whose chunks are 500 ms behind | Tried before this work. The stall fell to 0.6–1.0 s, but a starved run had 15 evictions. Being behind does not say why |
| Let each member judge its own loss, as it does its lag | Not built. Its word would have to cross the lossy paths, it cannot tell its own bad cable from a bad network, and a server of 0.3.0 would never say it |
| Count time in retransmission timeouts | Not built. A cut or a frozen machine looks the same, and it gives `status` no figure |
| **Count retransmissions for each path, compare paths, and take a majority's word** | Chosen |

## The rules, and why each is there

- **The input** is `TCP_INFO`: data segments sent, and retransmissions less those that the peer reported as duplicates. A machine that stalls causes only
  needless ones. Those are seen before their reports, so only a new high of the total counts.
- **A sample is taken only when bytes arrive**, at most every 10 ms. So a dead path and a paused peer give none, and stay cases for the probes.
- **One sample counts for 16 segments and 4 losses at most.** A cut of a few milliseconds loses a whole window, and would otherwise be a verdict.
- **The peer tells of the other direction**, in a new optional field of its pong. With loss one way only, one end sees nothing but duplicates.
- **A path is compared with the median of the others.** Uniform loss then blames nobody, and the lossy member, all of whose paths are bad, hardly accuses.
- **A path that stands out is tested**, with pings of eight packets, and so is one that another member accuses. In a view of 40, only a root or a relay
  sends the lossy member enough to notice.
- **A relayed or silent path counts towards the majority**, if anyone finds loss. The old rules move many of the paths onto relays within 100 ms.
- **Donors refuse a server whose path is not sound**, unless the view needs another member. The gap between 4% (no return) and 8% (eviction) stops it flapping.

## What went wrong on the way

| found by | fault | cure |
| --- | --- | --- |
| Uniform loss of 6%, in the simulator | A lone sender was evicted, since the path between the two others was idle, and so looked perfect | The best path is tested while another is in doubt. My first form sent that ping only with the suspect's, which a clogged path seldom allows |
| Loss one way, in a view of five | The first donor to find the path well readmitted the member, and the rest, 200 ms behind, evicted it again | A path is lossy only while it is over 8%, and only if it has lost a packet in this view |
| One story seed in 24 | A donor whose path had been relayed throughout had no evidence, and readmitted it | A donor first finishes any test that it owes |
| Another | The lossy server came back to relieve a leaver, and was evicted in the flush that was to drop the leaver | It is spared if the next view would need a leaver |
| The scripts of joins over 1 and 2 Mbit/s | A snapshot overfilled the link's queue, the donor dismissed the learner as lossy, and the join took up to 44 attempts and 74 s, against 2 and 35 s | A feed that has begun goes on, and only the admission waits for the path. A new feed waits only while packets are still being lost |

## Results

Three runs each, in turn with acb43d2d, on 32 cores. These are of the first working form, with the broadcast of 0.3.0.

| `deployed-lossy-member` | before | after | target |
| --- | --- | --- | --- |
| Longest stall, ms | 14,432–15,352 | 545–582 | 750 |
| p99, ms | 14,287–14,942 | 250–315 | 600 |
| Views | 0 | 2 | 2 |

It was back about half a second after the loss ended. In groups of 3 and 5 at 20,000 messages a second, the stall was 116 to 193 ms in four runs. There
every member notices by itself. In the group of 40, the first finding and the others' tests come one after the other.

With 30% loss at one cache server of three, a buyer at another spent 0.0 s of 40 in waits over 0.1 s, and 0.1 s if the lossy one was the owner.

## Five faults that a tester found, and how the rules changed

The figures above are from before these changes. Each fault has a script in `tests/bugs/progress`. None was in 0.3.0.

| fault | cause | cure |
| --- | --- | --- |
| One lossy link kept a restarted server out for good | Its donor fed it for ever, and never proposed it | Donors mind the path only of a server that they saw evicted as lossy or silent. Silent counts, since heavy loss often ends that way, and format 7 has no other word |
| A donor with a relayed path never admitted a server that had been lossy | It owed a test that it could not make | The wait for a path ends 10 s after the learner is level. It is then sent to another donor if the path is lossy, and otherwise admitted |
| A server behind 1 Mbit/s never returned | A ping of 12 KB overfills the queue, so the test caused the loss | A path that stands out gets large pings for 2 s, and then only bare ones for 30 s |
| 3 s of loss left the links between zones 70% full for good | The same, with 25 paths on each link | The same. A server also has a budget of 96 large pings and two more a second, and its watched paths share one pace |
| A lossy member that the group needed came and went twice a second | It was admitted by the roster's majority, and spared only by the view's | One test for both |

Tried, and dropped:

- **Watching with one full packet, and a rest that halves while nothing is lost**, with no budget. The links between zones were 97% full, since each path that crossed 4% began a new large test.
- **The same with the budget.** That cured the zones. But halving in 400 ms was too slow for a return within 5 s at 1% loss, and halving in 200 ms kept a server out on 1 Mbit/s.
- **Bare pings without the 30 s.** On 1 Mbit/s, a server that had been cut off took 12 and 38 s to return, and once was evicted again. Watching stops just under 4%, so the next loss began a large test.
- **Counting the 30 s from when the path comes right.** One that hovers at 4% never finished a test, and the server was out after 45 s in both runs. With the 2 s it took 6.7, 9.3 and 10.3 s.
- **Dismissing every learner whose path stays in doubt.** Not built: on a thin link each new snapshot would renew the doubt.

## Left

- Bare pings miss loss that strikes only large packets. Such a server is readmitted and evicted again, with a probation that doubles. No test plays it.
- A first large test can still overfill a thin link, and cost its server one eviction. At 256 kbit/s the script's own load was too much in most runs, so that is unproven.
- A member that loses less than about 8% stays, and still slows the tail.
- One lossy path between two healthy members is relayed only while its pings are overdue, and is tried again each second.
- A sustained loss that the group causes itself, as behind a policer, counts like any other. The member returns once its path is idle, and its probation doubles each time.
- Servers of 0.3.0 accuse nobody, so during a roll the rule needs a majority of new ones. They do answer the tests.
- Off Linux there are no counts, and nothing changes.

To tell a dead machine from a starved process, `TcpCounts` needs one more field: how long bytes have gone unacknowledged. That sample must be taken on a timer, since nothing arrives.
