# No group holds up Redisson's watchdog (W633)

Model testers found both bugs: W633 on 73ef9f96, and [the loss of many locks](2027-01-10-a-redisson-client-with-many-locks-loses-them.md) in a fix's review.

**How they showed.** While one group had no majority, a held lock in a healthy group was given to another client. With no fault, a client that held 5,000 locks lost thousands, if groups parted its probe.

**One cause.** In Redisson 4.8.0 (`renewal/RenewalTask.java`) a pass sends one script after another, for a slot or for a hundred locks. It stops at the first error, and the next pass starts 10 s after its end. A lock lasts 30 s. So a pass must meet no error, and must take under 20 s.

**What a reply means.** The holder is told nothing either way. A 0 takes the lock off the watchdog's list, a 1 leaves it there, and an error leaves it there and ends the pass. So for a lock with no answer, 1 does what the error did, without the harm.

**Fix** (`client/connection/watchdog.rs`). A renewal waits a second at most, and a client's pass waits for each group for half a second at most, or less with many groups. A group that is known to be down is not waited for. Locks with no answer are then reported as 1, and their requests go on. Three things keep that from losing anything that the error kept:

| Hazard | Rule |
| --- | --- |
| Redisson retried after `CLUSTERDOWN`, and so outlived an outage of up to 28 s. Told 1, it would come back only after 10 s | The server retries for half a lease |
| It renews only for the first thread on a lock's list. If it never heard a 0, a lost lock's old thread would hide the next holder in that JVM | A lock that proves gone after its answer is waited for at the next pass, from a separate allowance |
| A late `NOSCRIPT` would reach nobody | The text goes with each renewal. A server that lacks it says `NOSCRIPT` when a group is in trouble, and `SCRIPT LOAD` no longer waits for a group that is down |

At the cluster port, a group that is down is now shown at the server that is asked, since Redisson's pass also stops at a master that it cannot dial.

| Option | Why not |
| --- | --- |
| Let the probe always pass, and mask errors | It cures nothing at the cluster port, where Redisson never probes. A stalled group still costs 3 s and four retries for each script |
| Answer every renewal at once | Simpler, but untrue for ordinary clients in a healthy fleet, for no gain |
| Skip the groups that are down, and send nothing | An outage that covers two passes, as 12 s can, would lose locks that survive today |
| Only warn in the manual | Redis Cluster has W633 too, by that source, but a server can prevent it |

**Cost.** For these three scripts, 1 no longer proves that the lock was renewed, and Redisson no longer logs an outage. A renewal can reach its group up to 15 s after its answer, which lengthens only a lock that the same holder has. Other releases of Redisson are covered only if their scripts are the same. Redisson's own pass over a dead *server* that it is still dialling cannot be helped.

**Tests.** `another-groups-outage-gives-a-redisson-lock-away` in five cases, `redisson-loses-many-locks-if-groups-part-its-probe` in two, and the router's `tests/watchdog`.
