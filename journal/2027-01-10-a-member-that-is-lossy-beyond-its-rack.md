# A member that is lossy beyond its rack came and went for ever (P601)

**Found by** a model tester, on 0.4.0.

**How it showed.** One server of six lost a fifth of its packets to two racks, and none to the other server of its own. It was evicted and readmitted for as long as that lasted, and each stay held up the group.

**Cause.** A majority's paths evict, and one donor's path readmitted. The donor is chosen from the same rack.

**Fix.** The test is written once, as `PathFault::bar_from_view`: a majority has no sound path to the server, and some member has a lossy one. The verdict applies it to health reports. A seeker applies it to the members' answers to its inquiries, which it needs from all of them anyway, and does not begin to learn while it holds.
Each answer has one new optional field. A member fills it only for a server that it saw evicted as lossy or silent, and only while the view can do without it. A path that is relayed or still owes a test does not pass for sound.

| option | why not |
| --- | --- |
| The seeker judges by its own estimates, as [the plan](2027-01-10-a-plan-for-lateness.md) had it | A path is judged against the server's median path, and the lossy server's median is lossy. So all of its paths look sound to it. Without that comparison, loss that is everywhere would keep servers out. A restart also forgets the estimates |
| The seeker takes its median path's member as the donor | The same after a restart, and the snapshot would cross zones |
| The test for every server that asks | It would keep out one that restarts at 5% loss, which would never have been evicted |
| Remove the donor's own check | A seeker of 0.4.0 ignores the new field. The feed is also the only heavy test of a path |

**Cost.** A few bytes in an answer, and in two runs a return 0.1 and 0.5 s later. Members of 0.4.0 say nothing, so during a roll it takes a majority of new ones.
Members that have restarted since the eviction say nothing either, so the server may get in once more.

**Tests.** `tests/bugs/progress/a-member-that-is-lossy-beyond-its-rack-comes-and-goes-for-ever` now sees one eviction and no return in 80 s. Two stories in `lossy_members.rs` fail with the planted mistake `loss-one-path-readmits`. One of them restarts the server, and then mends two of its four bad paths.
