# Testing large requests, loaded scripts and pops that go back

A model tester read those cures and tried them on the unchanged programs. Reading found four bugs: [slow uploaders](2027-01-10-slow-uploaders-hold-up-everybodys-large-writes.md), two in the deadlines of pops that go back, and a script that is loaded in an outage. Random faults found none.

**What held.** Eleven runs of a minute had six servers and two groups, under pauses, kills or cuts. Seven mixed 0.4.0 with this release. Seven split and merged a group all the while. The checker found no stale or torn value of up to 900 KB, no job popped twice, no half of a transaction with a loaded script, no listing that lacked a key, and no panic. Nine also checked near caches across groups, and channels for gaps. Every server could forward 10 MB afterwards. Eighteen slow readers of 8 MB replies held up no other server.

**Lost jobs.** Workers half-closed at half of their pops. With only this release, pauses and cuts lost none of 8,800 jobs, and a run with four kills lost one. Mixed fleets lost up to 13%, nearly each with a line in the log, as the manual says of an owner of 0.4.0. The few with no line were not traced to a kill or an `INDOUBT`, though each such run had those.

**Leads, from reading only.**

- Large questions that are only passed on share one room at their relay, so one stalled owner may hold up those for other groups.
- Many silent servers in the line for leave are forgotten only a few at a time, a second after each is given it.
- An unanswered `SCRIPT SHOW` counts in `queued_bytes`, so a connection's large scripts for healthy groups may wait for it.
- "No other group had it" is kept for an epoch, even if the groups that have the script were passed over as silent.
- A fleet that is founded with some servers of 0.4.0 refused `split`, with a roll call that waited for those. An upgraded one did not.

Redisson's renewals, Sentinel's announcements, users' keys, clocks, throttled servers and slow subscribers were only read.
