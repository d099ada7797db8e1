# P224: on very slow disks, a view takes over five seconds

**Found by** a model tester, in the cure for [W110](2027-01-09-w110-one-write-damaged-on-two-disks.md). [The ring](../2027-01-09-one-ring-for-a-server.md) cures it in format 8, where the view takes 3.0 s.

**How it shows.** With syncs of 1 s and a light load, the view after a crash came in 6.1, 7.1 and 7.1 s. The build before took 3 to 4.

**Cause.** A view takes three appends after the one under way, and each is now two syncs.

**Failed attempt.** An append with no chunk in it left the mark where it was. That gave 4.0, 5.0 and 5.1 s, which is still too slow, and damage to a last vote would again pass for a tear. It was not kept.
Moving the mark while the next append is written was not built. The node would need one answer for votes and a later one for acknowledgements.

**Options that were worked out on paper.** The four appends are the one under way, the promise, the acceptance and the view. They take six to eight syncs, and 5 s allows four.

| option | syncs | why not |
| --- | --- | --- |
| Move the mark beside the next append | 7 | Too slow |
| Also hand out a view before its mark | 6 | Too slow |
| Also vote before the mark | 4 | A power cut and damage on one disk would undo an acceptance in silence, so two views could get one number |
| Sync the mark and the batch side by side | 4 | A plain power cut could leave most logs short of their marks, and need `force` |

It takes two syncs in series to tell damage from a tear. So a cure needs fewer durable steps in a flush, such as a first ballot with no promise. That changes the protocol and its models.

**Test.** `tests/bugs/progress/a-view-takes-over-five-seconds-on-slow-disks`.
