# P41: owners took turns on equally slow disks

**Found by** a model tester, in the cure for [P29](2027-01-09-p29-an-owner-whose-disk-hangs.md).

**How it showed.** With every sync taking 120 ms, give or take 30%, the owner changed 4, 4 and 6 times in three runs of 25 s.

**Cause.** A disk was judged against the mean of its last few waits. A record waits for one sync or for two, so a few short waits lowered the mean, and the next long one looked like a hang.

**Fix.** It is judged against its longest recent wait, which fades by a sixteenth with each sync. One wait raises that by 250 ms at most, so that a hang does not excuse the next.

**Test.** `tests/bugs/disks/equally-slow-disks-make-owners-take-turns`, unchanged. In 15 runs on crowded cores the owner changed twice at most. The owner can still change, and change back, in the moment when all disks become slow.

**Cost.** After a hang, a second one within some dozens of syncs takes up to 0.5 s longer to notice. A first hang held writes up for 0.18 s on a busy machine.
