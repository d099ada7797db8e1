# The stall of a power cut

**The problem.** In `deployed-power` the root loses power, and later 13 members of 40 do. The limits are a longest stall of 150 ms and a p99.9 of 130. 0.4.0 stalled for 161 to 353. Times here are in ms, from real processes on 32 cores.

## Where the time went

The steps come from the servers' debug logs, and from [a line for each look at the kernel](patches/parity-under-pressure-knobs.patch). Each column is one run of a scenario that was shortened to 10 s. The lab's own cut takes the first 5 or so.

| from the fault until | the root, before | 13, before | the root, after | 13, after |
| --- | --- | --- | --- | --- |
| the first alarm | 46 | 47 | 42 | 53 |
| the last alarm | 46 | 81 | 42 | 69 |
| half of the members have found a first machine dead | 63 | 82 | 64 | 78 |
| the last finding | 75 | 147 | 66 | 111 |
| the ballot begins | 67 | 145 | 66 | 105 |
| it is decided | 80 | 150 | 86 | 110 |
| the stall ends | 99 | 160 | 107 | 120 |
| the longest stall when they return | 22 | 96 | 29 | 36 |

The machines only wait: for 25 until a member that holds up a chunk is pinged, for 15 until it is in doubt, and for 30 until it is dead. If the root dies, all members wait side by side. Otherwise only the root is waiting, and the rest begin their 30 at its alarm.
With these rules the least is about 75 for the root and 90 for the others. There were two wastes.

**Members took 33 to 80 to confirm a death, and not 30.** A ballot needs a majority's word on each of the 13, so the slow findings decide. The kernel was asked in steps of 15, and an acknowledgement had 25 more until the kernel had retransmitted. Only a timeout counted as that, and on a quiet connection it came after 25 to 60. The kernel's probe for a lost tail came after 18.
Now any retransmission since the ping counts, and the steps are 5.

**The return could stall for longer than the cut.** Thirteen learners became level over 70 ms, and got seven views of 10 ms each, back to back. Nothing was stable for up to 167.
Now a donor asks for no view until the last is 50 old, unless the group needs the learner. It takes two to four views.

## What each gains

| shortened scenario | new view without 13 | stall at their return | longest stall | p99.9 |
| --- | --- | --- | --- | --- |
| before | 159, 162 | 96, 167 | 160, 167 | 145, 162 |
| steps of 3 | 137 | 80 | 138 | 127 |
| steps of 5, and any retransmission counts | 115 | 139 | 139 | 128 |
| and a view lasts 50, with other changes of that day | 128, 118 | 38, 36 | 127, 120 | 116, 110 |

| the whole scenario, after | longest stall | p99.9 | the emulator's own lateness, at p99.9 |
| --- | --- | --- | --- |
| two runs on a calm host | **120, 125** | **95, 90** | 0.7, 0.8 |
| one on a busy host | 866 | 721 | over 20 |

In that third run the cuts stalled for 105 and about 130. The 866 came two seconds after the second, when running members lost touch with each other. Other tests were running at a high priority. No run evicted a healthy member.

## What it costs

- The evidence is still 30 ms without an acknowledgement of a segment that was sent again, from a majority. A paused or starved process has a kernel that acknowledges. But a *machine* that freezes for 90 to 130 is now likelier to be evicted, once in ten minutes at most.
- A learner may wait 50 more.

## Left

- The kernel's word is not trusted for a peer whose pongs have lately been late, or by a server that is chronically late. On a busy host, a cut of the root and 12 more took 674 to its view, since most members found only 9 to 12 of them.
- The root names a machine only once it is in doubt, so the last is named 15 to 30 after the first. To name all who owe an answer might save that, but would shorten a paused member's timeout. It was not tried.
- After the root's death, the flush takes 12 to 20, and the gate 20 more.

**Tests.** `only_an_acknowledgement_of_a_first_copy_is_given_time_to_be_delayed`, and the story `machines_that_return_one_by_one_are_admitted_a_few_at_a_time`, which had six views for six servers.
