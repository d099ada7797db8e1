# P224: on very slow disks, a view takes over five seconds

**Found by** a model tester, in the cure for [W110](2027-01-09-w110-one-write-damaged-on-two-disks.md). It is open.

**How it shows.** With syncs of 1 s and a light load, the view after a crash came in 6.1, 7.1 and 7.1 s. The build before took 3 to 4.

**Cause.** A view takes three appends after the one under way, and each is now two syncs.

**Failed attempt.** An append with no chunk in it left the mark where it was. That gave 4.0, 5.0 and 5.1 s, which is still too slow, and damage to a last vote would again pass for a tear. It was not kept.
Moving the mark while the next append is written was not built. The node would need one answer for votes and a later one for acknowledgements.

**Test.** `tests/bugs/disks/a-view-takes-over-five-seconds-on-slow-disks`.
