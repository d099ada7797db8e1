# One rig for the bugs' scripts, and playing them side by side

**The problem.** Ten testers had each left a `rig.py`: 3,089 lines, with nine Redis clients, ten fleets and ten ways into a namespace. The scripts ran one at a time, in ten lanes of four cores,
and CI took 28 minutes. Ten such lanes do not fit on 32 cores, so two ran in a second wave, and the first eight began by waiting for an older release to compile on four cores.

**What the scripts need.** Each was measured once, with its children. That needed a change: when a PID namespace's first process exits, the kernel discards the others, and their CPU time with them.
The rig now kills and reaps them itself. The 388 scripts take about 6,500 s in all, and 2,900 s of CPU, on a machine whose host stole up to a third of its time. So a script used a ninth of its four cores.

## Scheduling

| way | core-minutes | result |
| --- | --- | --- |
| One at a time on four cores | 435 | What we had |
| Twelve at a time on six cores, whatever they are | 60 | The old rigs: six of 369 failed for lack of CPU. The new one: three of 387 |
| **Three times a script's average CPU, from half a core to four** | 180 | None of 379 failed, in one run on six cores |

The first and last costs are computed from the measured times. The scripts that failed in a crowd judge a delay: a write's wait beside a hung disk, a script's 80 ms, a large write on a long path.
Their averages say nothing of that, so thirty scripts name their cores themselves. The lints, the fuzzers' build and the older release's build now run beside the main builds, whose last minutes leave most cores idle.

No script moved out of CI. The longest soaks that guard no data would have saved under a minute, and most of them fill disks, where the storage is changing.

pytest with xdist was considered, and not tried. Every script needs to be the first process of its own namespaces, and xdist gives every test the same share, so both parts that matter would still be ours.

## The port

The calls were rewritten by a throwaway program, and about ninety scripts by hand. A ported test that passes proves little, so it was checked four ways.

1. **Replies became text**, where four rigs had bytes. A leftover `reply == b"ann"` would be false for ever, and pass. The rig runs Python with `-bb`, which makes that an error. It caught one.
2. **Each script's constants were compared** before and after. This caught the worst mistake: a pattern for empty f-strings had turned `"abcdef"` into `"abcde"` and `"def"` into `"de"`, in ten scripts. Some might have passed.
3. **The last lines were compared** on 0.3.0, without their numbers. Of 366, 339 were the same. The rest differed in wording or timing, or were mistakes of the port, which were mended.
4. **A sample of 115 was played on 0.2.0**, from every folder. 91 showed their bug, two of them only in a later try, as with the old rigs. The other 24 ended just as they do on the old rigs: presumably their bugs came later than 0.2.0, or they need what it lacks.

**What changed on purpose.** Every script's folder is now in memory, as those of three rigs were, since scripts that share a disk would slow each other's syncs. Four whose window depends on a real disk keep one.
Every cut is made at a router. One script had relied on a dropped packet being reported to its sender, so it now replaces the machine's network instead.

**Wrong guess.** We expected most of the 519 sleeps to stand for a condition. Few do. Most are a fault's duration, or the time that a bug is given to show, where nothing can be waited for.
About thirty became waits: for a start, an exit, a reload, a halted group's owner, and `status` offering a `force`. Some that let a new group settle remain, since no command shows when it has.

`tests/security` and `tests/known-issues` keep their own beds. The first speaks the wire format as a peer, and most of both are played by hand.
