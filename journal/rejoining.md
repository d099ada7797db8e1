# An excluded member comes back by snapshot, however briefly it was out

**The problem.** A member that was dropped for a pause of 700 ms still has nearly all of the state, and throws it away to fetch
a snapshot. With a large state that looks wasteful.

**Options.**

- *Always a snapshot* (79da6d2).
- *Replay what it missed* (759a049, removed in c2beded). The member notes exactly which chunks its application has taken. When a view
  drops someone whose process may be alive, the youngest survivor keeps that view's unstable chunks and all that follows, up to
  14 MiB or 10 s. The member picks it as its donor, and is fed from there with no `Reset`. That is allowed only if everything it
  has is inside the decided cut, and the donor still keeps all the rest. Otherwise it gets a snapshot.

Replay passed 26,000 seeds of the simulator, in which it was used 6,018 times. With its checks against the cut taken out, 10 of the
first 392 seeds failed, so the simulator does see what they prevent.

**Measured** at 80,000 msg/s with one pause of 700 ms, on 16 cores of a shared and noisy machine. Each cell has three runs with fresh seeds,
taken in turn. No promise was broken. A star marks a run that could not replay and fell back to a snapshot. "Others' p99.9" is for
the second that begins as the member wakes.

| members, state | way | rejoin, ms | peak MiB | others' p99.9, ms |
| --- | --- | --- | --- | --- |
| 3, 8 MiB | snapshot | 212 / 210 / 214 | 23 / 23 / 23 | 4.1 / 2.0 / 2.6 |
| | replay | 216\* / 214\* / 218\* | 29 / 29 / 28 | 3.1 / 2.5 / 3.2 |
| 40, 8 MiB | snapshot | 233 / 230 / 228 | 26 / 26 / 26 | 17 / 23 / 18 |
| | replay | 238\* / 251 / 325\* | 30 / 30 / 30 | 39 / 18 / 99 |
| | snapshot, safe delivery | 223 / 232 / 230 | 26 / 27 / 27 | 17 / 23 / 20 |
| | replay, safe delivery | 251 / 254 / 248 | 29 / 29 / 30 | 24 / 17 / 19 |
| 40, 256 MiB | snapshot | 508 / 459 / 472 | 274 / 274 / 273 | 13 / 16 / 20 |
| | replay | 513\* / 233 / 243 | 278 / 277 / 278 | 26 / 16 / 13 |
| | replay, safe delivery | 238 / 250 / 242 | 278 / 277 / 277 | 14 / 19 / 18 |
| 3, 1 GiB | snapshot | 1,016 / 1,102 / 693 | 1,044 / 1,045 / 1,040 | 6.7 / 1.6 / 2.6 |
| | replay | 809\* / 230 / 861\* | 1,048 / 1,045 / 1,048 | 3.1 / 3.8 / 2.9 |
| | replay, safe delivery | 227 / 219 / 224 | 1,047 / 1,047 / 1,046 | 5.3 / 5.1 / 7.2 |

An earlier set at 256 MiB was cut short, with the machine busier: snapshot 671 / 588, replay 579\* / 479\*, safe replay 288.

**Chosen: always a snapshot.**

- At Tidewell's 8 MiB replay gains nothing. 200 ms of a rejoin is probation, and what was missed is larger than the state: the group sends
  16 MB a second.
- It rarely applies. After a pause of 1.5 s the donor's budget was spent, in three runs of three. With eviction at 0.5 s, that leaves
  pauses of about half a second to one second at the peak. It does nothing for a restart.
- The others gain nothing: their tail is no better, and the keeper holds 3 to 6 MiB more at its peak.
- It is a second way to join, with a new order of events (`Excluded`, then `Replay` with no `Reset`) that every application would have
  to get right and would seldom see.

**Wrong guess.** A short pause was expected to leave a member inside the cut. With delivery on receipt it did so in only 4 runs of 12,
against 9 of 9 with safe delivery. A member delivers its own sends at once, so one that is busy sending tends to have some
that nobody else received in time.

**What that costs.** With a large state, replay is two to five times quicker when it applies, and would gain more on a real network than on
loopback: 1 GiB takes 9 s at 1 Gbit/s. For a group with such a state, safe delivery and little traffic, 759a049 is the place to start.

```sh
bench/compare bench/trial.toml --set 'fault=[{at_s=1.3,do="pause",group=0,for_s=0.7}]' --set warmup_s=4 --set fleet.state_kib=262144 \
    --columns faults.0.rejoin_ms,rss_mib.max,seconds.2.stable_ms.p999 snapshot=LAB_79da6d2 replay=LAB_759a049
```
