# Testing held confirmations, loans and scripts

A model tester tried 29236f51. Two bugs have their own entries: [a keyless script's sale](2027-01-10-a-keyless-script-was-vouched-for-unasked.md), and [a group that has just returned](2027-01-10-a-group-that-has-just-returned-is-not-given-a-script.md).

**What held.**

- Fifteen clients piped scripts, transactions, deletes and pops across groups, in eight runs of about 50 s. Seven had overlapping pauses of up to 1.3 s, and seven had splits and merges. No reply was misplaced, no count was lost or repeated, no job was doubled, and no server exited. Pauses alone and moves alone gave no error.
- Thirty stories of deadlines, in lists and sorted sets, ended as the manual says once their pops went back.

**The changed tests.** The roll call's script demands what it did, and the old script of the held confirmation lives on under a new name, with a stricter control. One story of the engine now expects a job that it expected to expire, which follows a change of the manual.

**Leads.**

- Pauses beside moves lost 3 jobs, in runs in which 6 `BLPOP`s got `INDOUBT`. The manual allows that. Why they did not go back is not known.
- Two of those runs had `CLUSTERDOWN`, one for 270 requests. Two overlapping pauses can leave a group no majority, and that was not ruled out.
- By reading, `stand_in` keeps a member's word for the whole outage, although the group may since have got its majority back beyond a cut.
- By reading, an `EVALSHA` for a stalled group now holds up its connection's commands for healthy groups for a second.
- The libraries' heartbeats were only read.
