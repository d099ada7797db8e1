# Tests on a busy machine

**The problem.** One run of CI failed parts 1, 3, 7 and 9 of `tests/bugs.sh`, which had passed twice before on the same commit. Only the end of its output was kept, and that named no script.
The runner's last lines now give each failed test or script with its reason.

**The method.** All twelve parts were played two to each four cores, beside compilers, with about a tenth of the CPU stolen by the host. Seven of 425 scripts failed, and five of them were in those four parts, at least one in each.
That they are the ones that failed in CI is likely, and cannot be shown. Three were faults of the product that only a busy machine brings out.

| part | script | cause | change | before and after |
| --- | --- | --- | --- | --- |
| 3 | `a-server-that-missed-a-flush-keeps-its-disk` | A member wrote a checkpoint of the state before a flush, but had reported the smaller size by the time of the log's mark. That forgot the peak, so an empty group kept 350 MiB. | A checkpoint counts as large until another is begun, up to the peak before it. | 11 of 18 runs failed, and then 0 of 6 |
| 9 | `a-slow-moment-leaves-its-threads-behind` | Tokio wakes idle threads by turns, so each append kept another alive. No thread ever ended: the script passed only if the start had needed fewer than 24. | The ring's writer keeps its thread for 200 ms, and idle threads last 1 s. | Eight runs on one core: 40 to 54 threads, and 12 |
| 7 | `large-forwarded-writes-get-clusterdown-from-a-healthy-group` | An owner declines a request only once it has all of it, and was asked again within 25 ms. Forty writes of 10 MiB were delivered about 750 times. | The asker pauses for 10 to 30 ms for each 256 KiB. | The slowest took 7.3 s with 96 s of CPU, and 3.6 and 4.9 s with 42 and 48. Sent straight to the owner, they take 22 s of CPU |
| 1 | `timeouts-on-a-stalled-group-delay-everybodys-dials` | The script. Its 300 clients connected in 0.1 s, and then read one after another, which timed the scheduler: its control took up to 2.0 s too. | They read side by side, under the same limit, and no dial may be ignored. The buyers have a process of their own. | 19 of 20 runs failed, and then 0 of 20, at 0.3 s or less. With the bug put back, 3 of 3 fail |
| 9 | `equally-slow-disks-make-owners-take-turns` | Probably starvation: an owner that is 100 ms behind gives way. | Four cores. | |
| 4 | `a-large-write-on-a-long-path-makes-a-minority` | Probably starvation: a member heard nothing for a moment. | Spare cores. | |
| 4 | `one-hung-disk-stops-writes-at-committed` | The group passed to the member whose disk was hung, just as that disk came back, after writes had waited 2.1 s. **A successor with a hung disk may block a takeover that a late owner sets off.** That is a lead, from one log. | Spare cores. | |

**Spare cores.** Each part now has eight cores and fills four, so four parts run at once and the machine is half idle. That should add five minutes to CI. The runner also syncs the builds' output before the first lane.
To replay a script that shows its bug was ruled out, since three of these seven were real.

**Wrong guesses.**

- That the environment differed: limits on files, the checkout's path, history, or cold caches. None of those matched the four parts, and a fresh clone with empty caches for Go, pip and Maven passes.
- That the 300 clients waited for Python's lock. With only that changed, the script failed again. It was the one failure in a second play of all twelve parts, three at a time on eight busy cores.
- That large writes were refused part by part, in the 128 MiB for partly received requests. Offering the parts again after a pause gained nothing. Counting the bytes at each call of `memcpy` found the real cause in one run.
- That bounding each burst of blocking jobs would bound the threads. It was not built: a starved thread is slow to call itself idle, so the next job starts another all the same.

**What is left.** An owner should decline a large request before it has been sent, which takes a new frame. A declined write of 10 MiB now waits up to 1.2 s, even if room comes sooner.

## The sidecar's slow reader

`a_client_that_is_slow_to_read_a_channels_snapshot_does_not_take_it_once_the_edit_is_undone` once waited in vain for an event. A sleep before its last read made that happen in two runs of eight.
A learner that loses its donor withdraws the parts that its client has not read, and waits for the group. That is safe, but leaves nothing to read, so the test now stages its scene again in that one case. Any event but `left` still fails it.

## Tests that changed after the last review

A model that wrote none of them read every change to an existing test from a2958820 to e7bb5cb2 that [the review](2027-01-09-the-changed-tests.md) had not made itself. The verdicts are model-labelled.

| test | verdict |
| --- | --- |
| `every-server-of-an-old-file-was-absent` | **Weaker.** Once `init` refused, it gave `b` the new file, which is its own control, so it no longer played its story. [It is a known issue again.](2027-01-10-the-wholly-absent-fleet.md) |
| `a-slow-moment-leaves-its-threads-behind` | Its limit is unchanged, but the four cores **hid the fault above**. It counts the threads that are left, and does not show that any ends. |
| The three scripts of listings on the cluster port, and `port.py` | As strict. A refusal was always a right answer, and `port.py` demands its exact text at every server. The libraries' tests lost their counts with the feature. |
| `it_takes_in_only_what_a_full_disk_can_drain_and_replay` | As strict. Its assertions are unchanged, and a full ring's refusal has a new test. |
| `a_side_that_was_only_paused_stops_although_an_empty_server_has_joined_it` | Narrower: the forced side never runs. The assertion is the same, and `a-false-side-that-empty-servers-joined-is-never-stopped` plays the whole story. |
| `a-server-that-left-its-groups-refuses-the-upgrade`, deleted | As strict in CI, where it was always skipped. Its case in `tests/stored-formats.sh` runs, and has a control. |
| `many-groups-take-long-to-restart`, deleted | **A gap.** No test now bounds the restart of 400 groups. It was a timing, and belongs in a benchmark. |
| `a-pipeline-that-is-closed-for-overload-hangs` | Stricter: any of four exports may hang. Only the first one's replies are read. |
| The directory's reserved names | Narrower with the rule, and the other side has a new test. |
| The rest | Only additions, or changes for the compiler and the lints. |
