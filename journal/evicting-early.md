# Evict a paused member after half a second

**The problem.** A send is stable only when every member has it, so one paused member stalls the whole group. Evicting
it ends the stall, but costs two view changes and a snapshot, and leaves the group smaller meanwhile. Both choices are one
setting, so both were run: `evict_after_ms` of 100 (early), 500 (the default) and 5000 (wait).

**Measured** at 79da6d2, at 80,000 msg/s with 8 MiB of state, on 16 cores of a shared and noisy machine. Each cell has three
runs with fresh seeds, taken in turn. No promise was broken, and no healthy member was evicted.

| members | pause | `evict_after_ms` | longest stall, ms | views | rejoin, ms | peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 150 ms | 100 | 111 / 110 / 110 | 2 | 51 / 54 / 48 | 20 |
| | | 500 | 156 / 157 / 158 | 0 | | 21 |
| | | 5000 | 157 / 157 / 158 | 0 | | 21 |
| | 3 s | 100 | 112 / 111 / 110 | 2 | 33 / 30 / 33 | 20 |
| | | 500 | 534 / 535 / 538 | 2 | 216 / 216 / 214 | 25 |
| | | 5000 | 3,008 / 3,020 / 3,013 | 0 | | 34 |
| 40 | 150 ms | 100 | 136 / 125 / 134 | 2 | 65 / 63 / 65 | 19 |
| | | 500 | 158 / 156 / 153 | 0 | | 20 |
| | | 5000 | 153 / 153 / 154 | 0 | | 20 |
| | 3 s | 100 | 154 / 129 / 129 | 2 | 53 / 124 / 40 | 19 |
| | | 500 | 712 / 680 / 651 | 2 | 237 / 222 / 228 | 29 |
| | | 5000 | 3,328 / 3,044 / 3,055 | 0 | | 40 |

**The slack that a small group loses.** In a group of three, one member pauses for 1 s, and 0.8 s into that another is
killed and stays down.

| `evict_after_ms` | what happened, in all three runs |
| --- | --- |
| 500 | The paused member was already out. The survivor was one of a view of two, so **the group stopped**, and stayed stopped with two of its three servers running. It needs the dead server back, or an operator's word. |
| 5000 | The paused member woke, still a member, and made a majority. The new view came 212 to 220 ms after the kill. Nothing was refused. |

**Chosen: 500 ms.** Waiting makes everyone's stall as long as the pause, with no bound. Evicting at 100 ms saves only 20 to
50 ms on a pause of 150 ms, which is an ordinary garbage collection, and pays for it with a snapshot and, in a group of three,
with all of its slack. It also shortens the beat, so an idle group pings five times as often. A large group on quiet machines can
afford 100. A group of three that would rather stall than stop should raise the setting, or be a group of five.

**Wrong guess.** The stall was expected to be `evict_after` plus a flush. In the busy group of 40 it was 150 to 210 ms
longer: see [heartbeats](heartbeats.md).

```sh
bench/compare bench/trial.toml --set duration_s=5 --set 'fault=[{at_s=0.5,do="pause",group=0,for_s=3}]' \
    --columns longest_stall_ms,views.installed,views.slowest_rejoin_ms,rss_mib.max \
    'early=--set evict_after_ms=100' default= 'wait=--set evict_after_ms=5000'
# For a group of 3, add: --set fleet.servers=3 --set 'fleet.groups=[{count=1,size=3}]'
# For the slack: --set 'fault=[{at_s=0.5,do="pause",group=0,for_s=1},{at_s=1.3,do="kill",group=0}]'
```
