# A view change, step by step, and a process that dies faster

**The problem.** The longest stall in `hot-churn` was 20 to 23 ms, against a limit of 10. With 256 MiB of state and five times the traffic it was 40 to 60, against 25.

**How we knew.** `bench/view-change` turns the lab's logs and tapes into a timeline. Everything here ran with 40 members on 32 quiet vCPUs, three runs of each
build in turn, with thin LTO and 16 codegen units. A run has four kills and four joins at 80,000 msg/s, and two of each at 400,000. The vCPUs waited 0.5 to 5.6 s for the host in a run.
Cells are rough medians, in ms from the kill until the last member took the step. The data path was still that of hubs and rows.

| step | before | with 1 to 3 | with 1 to 5 | a join, from its ballot |
| --- | --- | --- | --- | --- |
| the first redial is refused | 3.5 | 0.5 | 0.6 | |
| the ballot begins | 4.9 | 2.2 | 1.4 | 0 |
| everyone has wedged | 6.0 | 3.3 | 2.6 | 0.9 |
| proposed | 6.9 | 3.9 | 3.0 | 1.2 |
| decided | 10.1 | 5.9 | 4.4 | 2.8 |
| installed | 12.9 | 8.2 | 6.7 | 5.6 |
| the application has taken the view | 16.0 | 11.5 | 10.0 | 8.8 |
| a send is stable again | 19.7 | 15.0 | 13.5 | 12.3 |
| longest stall of each run | 25.0, 22.5, 23.6 | 19.8, 16.3, 23.1; later 16.6, 17.7, 19.7 | 20.8, 16.7, 15.3 | |
| the same at 400,000 msg/s | 62, 61, 51 | 31, 23, 29; later 41, 58, 23 | 24.8, 21.7, 24.4 | |

The coordinator's death costs about as much as another's. No note is written in an ordinary view change.

## What changed

1. **A keeper process** (`viewsync/src/keeper.rs`). Linux frees a dying process's memory before it closes its sockets, unless another process shares that memory.
   In a small C program, the first socket closed 2.5 to 3.5 ms after the kill with 20 MiB, 26 to 38 with 256 MiB, and 115 to 141 with 1 GiB. With a sleeping `CLONE_VM` child it took 0.2 to 0.4 ms at every size.
   It also shortens the accept phase from about 3 ms to 1.5, since less is sealed while the death goes unnoticed. It does nothing against the OOM killer, which ends both processes.
   `serve` and the lab's servers call it. The library does not start a process unasked.
2. **The listener has a high descriptor.** Sockets close from the highest down, so peers' first redials could be accepted and then reset. Not timed apart from 1.
3. **A coordinator asks nobody about a crash for the first 10 ms**, since everyone tells it unasked. That saves up to 19 questions, pings and answers. Not timed apart from 1.
4. **A send that became stable in the last 10 ms shows that everyone is there**, so the ballot begins with a majority's opinions. In one sitting the decision came at 4.4 ms in place of 5.7, and at 8.5 in place of 11.0 under the heavy load.
   That build also had 5 and [the new timer](2027-01-08-wake-ups.md), neither of which is on this path. The rule only chooses when to start a ballot, so no safety argument or model changes.
5. **A lone joiner's last report no longer lowers the base.** The joiner had been fetching again what its feed had brought since. It still holds everything that it or any other member lacks,
   which is what `spec/handover.pml` asks.

**Tried and taken out: sending the cut to joiners with the decision** ([patch](2027-01-08-view-changes-offer-to-joiners.patch)). The last timed build had it. With 5 it removed the joiner's fetch, and the last member installed
0.6 ms sooner, but nothing became stable sooner. It also closed the gap between admission and installing, so planted mistake 134 was no longer caught. Change 5 has not been timed without it.
Try it again if the joiner is the last to install on a faster data path, and give that story a cut of more than a frame.

## What is left

**Nine of the 13.5 ms come after the decision.** They are two rounds on the rows, one for the gate's barrier and one for stability, whose traffic probably also stretches the announcement from 1 ms to 2.3.
With 40 members on four cores, the code that a view change adds to a profile is mostly the encoding and handling of acknowledgements in `spread/`. Three waves with no rest would take about 2.6 ms, for a total of 8.

The flush itself is three rounds of 39 writes at 26 µs each. These were weighed on paper only:

- *Relaying each round through a tree* might save 1.5 ms in all. A paused relay would hold up its part of a flush, and a write is that dear mainly because the receiver is on the same virtual machine.
- *Asking only a majority to accept* might save 0.5 ms. Any one of them that paused would then cost 100.
- *Wedging without being asked*, at the first sign of a crash, might save 1.5 ms. One firewall's refusal would then stop a view.
- *Reporting the old view's sends stable when everyone has reached the gate* would save the slowest sends a round. It needs a second imaginary chunk, since other rules rest on what the first means.

Two of 24 rejoins with 256 MiB took 3.1 and 3.6 s, and the rest 1.0 to 1.2. One was before these changes and one after. The cause was not found.

**Wrong guess.** [An earlier entry](flush-latency.md) took the time that a process needs to die as given.
