# Every full run of the on-sale and of Porcupine, including those that went badly

Each run has 100 faults at 8,000 operations a second. All were confined to 16 cores that builds, fuzzers and simulations
were also using, at load averages between 30 and 300, so their times mean little. `docs/cache.md` takes its times from
shorter runs on the whole machine.

| commit | seed | test | result |
| --- | --- | --- | --- |
| 6457bd5 | 2 | sale | **No verdict.** After 94 faults all the harness's probes timed out |
| 6457bd5 | 3 | history | 2,033,581 answered, all keys linearizable |
| 57e9da4 | 2 | sale | 2,016,817 claims, clean |
| 74a342c | 1 | sale | 1,936,054 claims, clean |
| 74a342c | 1 | history | **No verdict.** Given 0.3 s a key, 18,945 were linearizable, none was not, and 1,055 were undecided |
| aa94214 | 1 | sale | **Failed.** No seat sold twice and no sale lost, but 497,345 of 1,844,723 buyers gave up after 60 s |
| aa94214 | 1 | history | 2,022,716 answered, all keys linearizable. One needed more than the checker's minute, and was checked alone |
| aa94214 | 1 | sale | 1,883,524 claims, clean. The same programs as the run that failed |

**The probes** shared threads with up to 100,000 buyers. The servers' logs showed whole groups while the harness still
waited for them. Probes and faults now have a thread of their own (57e9da4).

**The undecided keys** had up to 56 operations overlapping, in a stall of nine seconds, and the search is exponential in
that. A key is now replaced by a fresh one when 16 of its operations are in flight (aa94214). No operation is dropped,
and both sabotaged caches are still caught. Reading the code for a cause of that stall showed that every waiting
request woke 40 times a second, so a backlog slowed its own recovery. That was fixed in the same commit; it was not
shown to be the cause.

**The failure is not fixed.** Views kept forming and probes were answered throughout, while 4.6 million attempts timed
out. It has the look of a retry storm: buyers ask again every second with no back-off, the abandoned requests stay
queued on their connections, and once a queue is a second long nothing in it is of use. The load average was about 250,
and we did not establish whether the servers or the harness ran out of CPU first. Two things in the cache would make it
worse: it sheds no load, and a connection's commands for one hot key take a round trip each, to keep their order.
Sending such a run of commands to the owner together is the thing to try.

**Errors at servers that were not being harmed** were about 13,000 in each clean run with seed 1, and none in the 18-fault
run on the whole machine. Most of the logs' warnings at such servers come just after a cut of 250-550 ms has healed. Our
reading is that TCP's back-off keeps a link silent for longer than the cut, so the last victim is evicted late, into the
next fault, and a group of three is briefly without a majority.
