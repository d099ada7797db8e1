# 200 ms, and more where it is earned

**The problem.** A silent member may stall stable for 300 ms, flush included, and a pause of 150 ms must change no view. Saturated machines go silent for a second while healthy. One default must serve both.

**The sum.** A sender asks after 25 ms without progress, and accuses 200 ms later. Members that are not sending begin 50 ms after that, on its alarm. So the stall is 225 to 275 ms and a flush.
A default of 250, which traces from real machines would favour, does not fit.

**Retries do not follow.** The beat was a fifth of `evict_after`. It is now at least 100 ms, or half of `evict_after` if that is less, and what takes work (a phase of a flush, a lagging application) still gets 500 ms.
Since a send finds a silent member by itself, an idle member asks one other every 300 ms, where it pinged its neighbours every 100.

| more patience when | why | alternative |
| --- | --- | --- |
| a member has come back from a stall: twice that, for ten minutes | the traces' suggestion | One timeout for the group would need agreement. Each observer learns by itself, and the majority's verdict takes the median |
| a process is under 4 s old: 1 s | [most evictions on saturated machines](patience.md) were at the start | Stalls at the start teach nothing, or they would slow the next ten minutes |
| a server is congested | it is the only rule that acts before the first long stall | One late pong used to earn 470 ms, which did not matter beside 500. It now takes two in a row |
| half of the peers are far away: twice their round trip | groups with round trips of 200 to 500 ms worked with the old default | The peer's own distance would keep one far member in for ever |

A member leaves a minority on answers that are no older than its patience, nor than 500 ms. The simulator's check of that stays at 500 ms, where it used to say `evict_after`.

**Measured** at 7f1ea06 or just before, one run each, on 32 cores that other work kept at a load of 30 to 130. So these show that patience grows, and not how quick a quiet machine is.

| scenario | healthy evicted | result |
| --- | --- | --- |
| `small-hiccups`, twice | 0 | longest stall 227 and 258 ms |
| `hiccups` | 0 | no view |
| `slow-member` | 0 | longest stall 1,211 ms, over its limit of 1,000 |
| `hot-silent`, three times | 0 | longest stall 783, 1,634 and 1,003 ms, with a median send of 13 to 17 ms, which earns patience |
| `max-3`, `max-40`, 30 s of `fleet-peak` | 0 | the fleet had 9 cores, and p99 was 713 ms |
| `fleet-idle` | 0 | 1.26 cores |

In the simulator a member that vanishes or freezes stalls a busy group of 3 or 12 for at most 270 ms, and a lone sender for at most 300.
