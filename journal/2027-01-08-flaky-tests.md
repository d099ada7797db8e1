# Flaky tests

**The problem.** CI failed once, in a test that had passed on the same commit. So the tests of real processes were run over and over,
ten at a time on two cores that were also compiling. That is several times more crowded than CI.

## What failed, and why

| test | how often | cause | cure |
| --- | --- | --- | --- |
| `reload_fails_while_most_of_the_old_roster...`, in its move | once in CI, and 0 of 60 here | the product: a lost invitation | below |
| the same, after its restart | 1 of 60 | the test put back the old notes, but left `g.moving`, which can outlive a move by 100 ms. A server then found the new member and learnt of the move | the test deletes that file too |
| `a_reset_link_to_a_live_owner...` | 1 of 17 before, and 1 of 9 here | the product: back-off on a path that works | below |
| `status_blames_the_disk...` | 2 of 3 whole runs | the product: `status` named the broken disk only while a peer happened to call that server silent. The test passed by catching such a moment | `status` takes the server's own word, and the test also demands that it lasts |
| `a_resume_that_may_yet_take_effect...`, once it was durable | 5 of 9 | the test paused two members as soon as there was a view, and got `CLUSTERDOWN`. By reading, the owner had yet to take over, and had not begun the `RESUME` | the test makes one write first |
| `a_server_that_is_restored_from_before_a_move...` | 5 of 200 | the test left `g.moving`, as above | it deletes that too: 0 of 200 |
| `remove_fails_while_the_roster_that_a_group_moved_to...` | once | the test killed the new member before the retired one had heard of the last step, which `reload` does not wait for | the test waits for that note |

### The lost invitation

A newcomer whose file names none of the members finds the group only by their claims. Members claim when they reload, and then every ten beats,
which is 10 s at the test's `evict_after`. In CI's log the members had reloaded 6 ms before the newcomer. Their claims came before it had joined
the group and were dropped, and `reload` gives up on a newcomer that seeks for 3 s.

Looping did not show it. Reloading the members first did, with CI's very message, in 4 runs of 10. In the rest the members' second reload presumably came
late enough to invite it again, so the new test, `a_group_moves_at_once_to_a_stranger...`, reloads only the newcomer.

A server now keeps the invitations to groups that it has not joined, and they count as calls when it does. A story tries every order of the four reloads.
In the other orders a newcomer can ask before the move is approved, and then waited two beats, or 2 of those 3 s. So members now invite again on approval,
and an invitation is answered with an inquiry.

**Wrong guess.** That the newcomer had reloaded first, and that a link had been refused and had backed off. The log has two reloads, and only in the first was the newcomer ahead.

**Not chosen.** A longer wait in `reload` would have left the move 10 s late. More frequent claims would cost every group that has an absent member.

### Resets

A connection that lasted under 500 ms counted as a failed dial. So a path that was reset every 50 ms was soon down for 250 to 500 ms at a time, and
a request that needed two such paths at once could run out its 10 s. The wait now stops at 32 ms if the peer had answered on the connection.
It is not zero, since a peer that hangs up after each first frame would then be dialled without pause.

### The keeper and "Text file busy"

The keeper shares its server's memory, and so holds the program's file until that is freed. No test writes over a program, and `install`, `mv` and
package managers replace the file. After a kill nothing could end the keeper sooner, so this is documented and not changed.

## The cache's tests on durable groups

With the harness's `durable = false` taken out, 35 of 196 failed. None showed a wrong answer or lost data.

| how many | why | now |
| --- | --- | --- |
| 29 | they killed servers so as to lose a state, and nothing was lost | durable, with `destroy_states`, which deletes the logs and keeps the notes |
| 4 | they are about the saved file, which a durable group does not write | in memory |
| 2 | the reset link and the `RESUME`, above | durable |

Tests that had passed, but whose scenes assume a lost state, got `destroy_states` too. The other tests of stops, and the main one of a refill, run on both kinds.

## Fresh seeds in CI

Two scripts draw a new seed in each run: `check.sh`, in each of its six parts, and `cache-like-redis.sh`. The simulator, the fuzz targets' replay,
the on-sale and the comparisons beside Redis have fixed seeds, though real processes still differ in their timing.

The simulator's fixed seeds are not stable across commits, though: any change to the protocol's timing deals all of them anew. That lane was run at three commits, and failed at each.

| seeds | cause | outcome |
| --- | --- | --- |
| 377 without stops, at f741e8f9 | a new excuse for slow frames kept a member that had dropped the group | cured in 5eddd206 |
| 11 and 17 with 16 members | under total order, deliveries wait for a paused sequencer | the check was narrowed in c2bfb5ef |
| 129, durable and with the cache, at 10338122 | a member resumed while it was fetching a cut that it could not get. Asked to leave, it took 3 s, and once back it was still searching 2 s later | **not cured**, and it now passes by chance. No safety check failed. Such a member could stop in place at once, as one that awaits clearance does |

## The count

Whole runs, at eleven builds. The Rust lanes were crowded as above. The scripts had about their usual cores, beside a compiler or the simulator.

| lane | runs | failed |
| --- | --- | --- |
| the cache's, once its tests had been adapted | 11 | 0 |
| `operate` | 10 | 2, both `status_blames_the_disk...` before its cure |
| `sidecar` | 19 | 0 |
| the library's `sockets` | 15 | 1, the restored server before its cure |
| the lab's `faults` | 8 | 0 |
| parts of `check.sh`, each with a fresh seed | 11 | 0 |
| `cache-like-redis.sh`, likewise | 8 | 0 |
| `cache-checkout.sh` (both parts), `cache-fleet.sh`, `cache-onsale.sh`, `cache-refill.sh`, `lab.sh`, `large-packets.sh`, `sidecar-examples.sh` | 1 each | 0 |

So few runs rule out only common failures: none in eleven is still likely at one in ten.
