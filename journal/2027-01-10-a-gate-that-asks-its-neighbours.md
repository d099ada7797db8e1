# A gate that asks its neighbours

**The problem.** The main job's p99.9 is its slowest 75 ms of traffic, and it has four changes of view. Each delays the 10 ms of sends that were under way, and all that are made until sends are stable again. So a millisecond off a change of view is about a millisecond off the figure, until the calm tail takes over.

**How it was measured.** `deployed-churn` with 32 MiB of state, and eight changes of view in 14 s, with [the traces](patches/where-the-time-goes.patch) and [these knobs](patches/gate-knobs.patch), without link-time optimisation. These are single runs on 32 cores that other work shared lightly.
Times are in ms from the first wedge, for the last member at the median view. The flush varied between runs for reasons that no knob touches, so compare the last column.

| | proposal | installed | view on disk | gate open | stable | from installed to stable |
| --- | --- | --- | --- | --- | --- | --- |
| durable, before | 4.4 | 8.5 | 10.1 | 17.5 | 21.8 | 13.3 |
| again, in three runs whose knobs were misspelt | 4.8 | 8.9 to 9.8 | 10.6 to 12.1 | 19.3 to 20.4 | 22.9 to 25.9 | 14.0 to 16.1 |
| **asks 22 neighbours, its own zone first** | 5.9 | 9.8 | 11.6 | 13.3 | 20.5 | **10.7** |
| asks by rank alone, and a wave goes as soon as the view is stable | 7.6 | 11.1 | 13.1 | 15.3 | 21.6 | 10.5 |
| in memory, before | 3.9 | 6.8 | | 13.1 | 16.1 | 9.3 |
| **in memory, asking** | 3.9 | 6.1 | | 10.1 | 12.8 | **6.7** |
| over loopback, before | 1.4 | 2.2 | | 4.0 | 4.7 | 2.5 |
| over loopback, asking after 0.7 | 1.3 | 2.1 | | 4.3 | 5.3 | 3.2 |

The gate's proof was a chunk of its own becoming committed: a post, a wave of 200 KB, a sync, an answer and another wave. Only then could the application begin on the backlog, and a further round made it stable.

**The rule.** A member of a large view also asks a bare majority and two more, once the view is on its disk and they have had time to install it. Either proof opens the gate. The question is the one that small views always ask, so no frame and no argument for safety changes, and 0.4.0 answers it.

It costs 1,760 small frames for a view of 40, which is about twenty waves' worth of answers. So it is not asked where it would not pay:

- if no chunk was on its way as the last view ended;
- under any pressure;
- in memory with round trips under 0.5 ms, where it lost 0.7.

**Options that were not taken**

- *Ask everyone*, as an earlier trial did. That is 3,120 frames for the same proof.
- *Delete the chunk's proof.* One mechanism would be simpler, but a starved fleet would pay n² frames for each view, and a member that had not yet installed the view would have to be asked again.
- *A wave as soon as the view is stable.* It tells only the sends of the old view, which are the slowest either way. No gain showed.
- *Take the proof from the flush*, by delivering the cut before accepting it. A coordinator that pauses with a majority's votes could later announce a view that has long ended, so the decision proves nothing about the present. That was reasoned, and not built.

**Wrong guesses.** I first asked only if the member itself had sends waiting. A quiet member of a busy group then held up everyone, as every follower of a cache would. The story `a_busy_durable_view_is_taken_before_its_first_wave_is_on_disk` found that, at 12.75 ms against its 10.

## What is left of a change of view

- **The flush is near its limit** of three round trips and a sync, which is 4.6, when no packet is lost. The median member installs at 6.5.
- **A joiner installs 2 to 3.5 later**, since the cut reaches it over a cold connection, and the first wave waits for its greeting. Its donor is nearer and warm, but need not hold the cut yet.
- **A new root's first wave takes 4 to 7**, and not 2, for the same reason.
- **About one view in four lost a further 8 to 11** in one step of the flush. That fits a lost packet and TCP's timer, with about 300 packets crossing zones at 0.1%, but other work on the machine could also be the cause.
- The sends that were under way cannot be stable before the next view is. They are half of the 75 ms, whatever the flush costs.
