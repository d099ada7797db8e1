# Two primaries that meet both stop

**The problem.** After a false `force`, two primaries of one group could reach each other and go on for ever. `status` said that all was well, and the cache sold each seat twice.

**Telling.** A claim from another epoch proves nothing, since its author may have been paused until a moment ago. Stopping on a claim would let such a server stop a healthy group, and waiting for
some time would rest on a clock. But an epoch begins only when the one before can pass no more barriers. So we use the barrier: if each epoch passes one after hearing of the other, both are live.

**What to do about it.**

- *The higher epoch wins.* Not built. That is usually the forced side, which has less data, and the other side's sales would vanish without a word.
- *Report it and go on.* Not built. Seats would be sold twice until somebody read the log.
- **Both give up their views and keep their state, until an operator discards one.** Chosen (fed3b62). The next epoch says "may have lost", so the cache halts until it is resumed.

**What it misses.** Members send claims only to servers on their roster or in their file. So two groups of one name on disjoint servers do not meet by themselves. `status` asks every server, and does report them, and
a second cache group [never opens](2027-01-04-cache-shares.md).
