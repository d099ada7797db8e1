# The cache's tail on 100 machines

## The question, written before any machine was borrowed

[The last run](2027-01-08-the-peak-on-100-machines.md) had a p99.9 of 4.3 times that of bare servers, and evicted healthy members. Since then the ring, overlapping waves, datagrams and marks have been built, and all were tuned on one machine.
That machine cannot say what they do where packets are dear, where each machine stalls by itself, or where a loss of power is real.

**Is the tail now within twice that of bare servers on the same machines, with no healthy member evicted?** If not, where does the slowest requests' time go?
The run is the same: 600 durable servers on 100 machines of two cores, and 80,000 requests a second from eight more. A group of 40 needs 40 machines, and the density is six servers to each, so no smaller cluster answers it.
Packets are of 1,500 bytes this time. Then 5% of the machines lose power, and then all.

The earlier runs recorded only totals. This time every machine records its own stalls, its packets and each thread's CPU, and the buyers record when each slow request was due.

Triples are p50, p99 and p99.9 in ms, of single runs of 20 or 30 s, in the order in which they ran. [The knobs and counters](results/2027-01-10-machines-knobs.patch) are kept.

## First: 029d0193, which missed by far

The worst machines lost half to two thirds of their time to their hosts, and that grew during the runs. Packets are all that the servers' machines sent in a second.

| run | all requests | p99.9 in groups of 3, and of 40 | packets | cores | evicted |
| --- | --- | --- | --- | --- | --- |
| bare servers | 41, 149, 202 | 129, 214 | 168,000 | 8.7 | |
| default settings | 96, 2,217, 10,360 | 606, 10,456 | 326,000 | 33 | 6 |
| 0.3.0 | 192, 1,992, 3,250 | 1,397, 3,298 | 290,000 | 30 | 8 |
| default settings, with traces | 151, 1,887, 5,684 | 1,412, 7,370 | 365,000 | 32 | 3 |
| A: no datagrams, and the kernel's own TCP settings | 183, 3,543, 7,543 | 786, 10,291 | 356,000 | 32 | 1 |
| B: A, and every probe, alarm, relay and detour put off to 100 ms or more | 120, 637, 1,538 | 583, 1,655 | 217,000 | 29 | 0 |
| B, and small groups have one round at a time | 128, 923, 1,741 | 1,351, 1,823 | 218,000 | 29 | 4 |
| C: B, and the owner writes to everyone itself | 100, 640, 912 | 644, 969 | 210,000 | 30 | 3 |
| bare servers | 56, 222, 317 | 171, 326 | 138,000 | 8.1 | |
| C, and rounds at least 30 ms apart | 83, 474, 635 | 452, 655 | 171,000 | 25 | 1 |

- **It is packets that stall, and not cores.** A real-time thread was hardly ever 100 ms late. A bare UDP echo took over 200 ms a hundred times in 30 s beside the cache, and once in both runs of the bare servers. The cache had filled the slowest machines' tunnels.
  The first run's six evictions were all for silence, and five were on the slowest machines.
- **Over a third of the packets were reactions to lateness**, which they made worse. In 20 s there were 2,420 alarms and 599 offers of a relay. Datagrams began 1,512 times although nothing was lost, since the word that a retransmission was needless came late too.
- Disks were no part of it: 99% of syncs took under 32 ms.

At 40,000 requests a second, five machines were cut off and lost power, and then all 100 lost it. **No sale was lost or made twice**, of 453,780. Every event sold within 0.6 and 3.1 s of its last server's start.

## Second: which rule earns that gain?

Fixed delays cannot be defaults, so these runs try rules that follow the load. They had no link-time optimisation, and an early form of the rules for starved members. Frames are those of a second.

- **Patience**: each wait for a member is a fraction of that member's own timeout, by the worst lateness that it has told in ten seconds, or twice its last answer to a wave.
- **Star**: a lone root that is late writes to everyone itself.
- **Rest**: an owner's rounds are apart by 1.5 times what they take beyond twice the quickest.

| run | all requests | p99.9 in groups of 3, 5, 9 and 20 | probes, and alarms' frames | evicted |
| --- | --- | --- | --- | --- |
| bare servers | 31, 131, 174 | 102, 121, 166, 169 | | |
| all three, while the hosts took more | 116, 24,827, 24,930 | 491, 361, 497, 792 | 4,252, 390 | 1 |
| none | 78, 14,164, 20,186 | 385, 225, 469, 310 | 5,792, 361 | 2 |
| patience and star | 67, 24,829, 24,843 | 204, 155, 243, 280 | 2,591, 40 | 0 |
| all three, with twice the rest and a lower threshold | 67, 964, 2,070 | 215, 251, 331, 433 | 2,082, 61 | 0 |
| bare servers | 26, 118, 284 | 74, 95, 154, 161 | | |

Three more runs are void, since a collapsed run's buyers were still asking when the next began.

**Patience for each peer is the rule**, and the detector now has a form of it. With it, groups of up to 20 were within about twice the bare servers.

**The star was my wrong guess.** It had seemed to help in the first set. Here it raised the packets that the busiest owner's machine sends from 5,400 to 11,900 a second, on the one machine that had no room. Rest showed no gain by itself. Neither was taken.

**Here the busiest event's machine decided the whole tail.** Its buyers send 15,000 to 20,000 packets a second, and the tunnel takes 1.1 of its two cores for them. The bare server takes 0.1 more, and leaves a fifth idle.
Six cache servers take 0.4, of which the owner's own work is about 0.15. They then wait for a core four times as long as they run. Once a round takes a second the buyers ask again, behind their own abandoned requests, and the group stays behind until they stop.

The counters showed one waste with a simple cure. A root announced a commit with a wave to everyone, whenever any member had not delivered within a round. That was meant for slow disks, but a slow machine does it too, and it was a quarter to two fifths of the waves in groups of five or more.
Now only the members that lag are told, by a frame that needs no answer from anyone else. That was not timed by itself.

## Third: does it hold with all of this round's work?

The build had the rules for dead and starved members, the fronts, and the changes to commits and to a view's first waves, with link-time optimisation. The worst machines again lost up to two thirds of their time.
Echoes are the bare UDP pings that took over 200 ms, of about 100,000.

| requests a second | run | all requests | packets | cores | echoes | evicted |
| --- | --- | --- | --- | --- | --- | --- |
| 80,000 | bare servers | 46, 177, 244 | 151,000 | 8.3 | 4 | |
| | the cache | 90, 531, 823 | 248,000 | 30 | 39 | 0 |
| | bare servers | 47, 173, 272 | 150,000 | 8.8 | 0 | |
| | the cache | 72, 1,544, 1,978 | 259,000 | 32 | 61 | 6 |
| 40,000 | bare servers | 40, 143, 215 | 115,000 | 7.2 | 0 | |
| | the cache | 60, 407, 1,341 | 208,000 | 27 | 80 | 0 |
| | 0.3.0 | 101, 667, 1,427 | 235,000 | 27 | 91 | 1 |
| | bare servers | 42, 143, 209 | 110,000 | 6.9 | 6 | |
| | the cache | 61, 324, 763 | 209,000 | 27 | 38 | 4 |
| 80,000 | the cache, with buyers at every member | 158, 2,023, 3,251 | 437,000 | 44 | 215 | 0 |

**The answer is no.** The median is within twice that of bare servers, and p99.9 is 3.4 and 7.3 times theirs. The busiest group no longer collapsed, but this is another set of machines.

Each run's tail is now one episode, in which one machine's packets waited for 400 to 630 ms. Groups with a member there waited for it, the worst for two to four times as long. Nine of the ten evictions with this build came in two such episodes.
Half the load cured nothing, since rounds only become smaller. Nor did spreading the buyers, whose questions for marks add packets everywhere.

At 80,000 a second, five machines were cut off and lost power, and then all 100 lost it. **No sale was lost or made twice**, of 829,774, and every buyer was answered.
After five, every event sold within 0.3 s of its last server's start. After all, the median event took 2.0 s and **the busiest 9.1**, against a target of 5. Its slowest buyer waited 51 s.

## What is left

- **A member's part in a round costs three to four times a bare server's**: about 0.5 ms here, with a flat profile. A slow machine has no room for that, and an owner on a quick one does not slow down for it.
  The one run that came to twice the bare servers' tail had rounds 30 ms apart. So the next thing to try is an owner's gap that follows its *members'* lateness, which their pings now tell.
- An answer at stable waits for the slowest of 40 machines. One at committed, with no change of owner, would not, but it would promise less.
- `keep_in_touch` pings every peer whenever this server's timeout doubles or halves, which was 1,100 padded pings a second. Telling only of rises cut that to 400.
- Peers still send 35,000 to 42,000 bare acknowledgements a second, against the bare servers' 7,000. Nobody has traced why.
- **The density of `tenfold` was not tried**, since it was to follow a pass. The run on 1,000 machines still waits for that.

The three clusters cost 181 core-hours.
