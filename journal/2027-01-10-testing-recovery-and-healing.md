# Testing the cures for recovery and healing

A model tester read the last ten changes to recovery, backups, tokens and healing, and played about forty scenes with the release programs.

**Found.** A move's target that was added to a saved file by hand stopped every `force`. `status` took an owner with no state for the only copy, and its steps emptied the group. A copy of `ca.key` passed for the list of revocations. And [a rollback of every server stops the directory](2027-01-10-a-rollback-of-every-server-stops-the-directory.md).

**What held.**

- Four runs of four minutes, on eight servers that replace the dead after 10 s: 118 random steps, among them kills, erasures, pauses, crashes of all, and drains, splits and rebalances that a crash cut short. None of 493,000 sales was lost or made twice, and `status` always came back to 0 with no order.
- `recover` with the first file, followed by a crash, a stop or `adopt` before the refill. Also with servers of 0.4.0, and beside frozen newcomers.
- Groups that sold unseen: two that share a prefix, one disk left, an edit while their servers are down, a file saved meanwhile, and gone servers that return.
- A parked server whose address was taken, followed by its return, its retirement, and the loss of the directory or of every disk.
- `backup` after a chain of moves, with a split, or with a new directory at each of three points.

**Changed tests.** `old-servers-vouch-for-a-key-that-they-have-revoked` is weaker, as its journal entry says: its earlier form still leaks. `placing_seeds` lets a second group move beside one that has taken over `replace_after_s`, as the manual now does. The rest are as strict, or demand the opposite by design.

**Leads.**

- After `recover` with the first file, moved keys stay in a group that carries on. If that is not durable, and is adopted and crashes before its refill, the next `recover` opens it, and 100 seats were sold again. That is what its settings say, but the ordered halt is forgotten.
- A backup of 0.4.0 is still replaced after a chain of moves, as the cure's entry says.
- By reading: on an older btrfs, a power cut can garble the birth of a copy too, which then votes.
- Not tried: healing with full disks or cut links, and a fleet that is large enough to follow moves late.
