# Fresh seeds, after total order and the new waves

## 60,000 durable seeds on 2fdcd870

From 48000000. Five failed.

| seed | check | what it is |
| --- | --- | --- |
| 48044357 | `total-order` | The oracle was wrong. All three members applied the same order. It judges replays at the next view, and a member had been stopped before that, with the first three in its snapshot. So it learnt the rest first, and put those three last. It now passes over such messages |
| 48055547 | `origin` | **A false "nothing lost", outside the assumptions.** Both disks of two lost their logs. `force` began an epoch whose founder crashed before it had a log, and the other server was then given a far older disk. That is an old disk beside a damaged one. The simulator means to avoid it, but counts a disk as sound too early. Not mended |
| 48040367, 48050491 | `wait-has-a-reason` | No server says what the group waits for. In the first, both members of a new view count as learning. Untraced |
| 48009300 | `recovery` | A plan was ready after 5 s, and its founder found everybody silent. Untraced |

## Planted mistakes

With 6,000 seeds each, 125 ran, on two builds. Mistake 1, accepting before holding the data, was **missed**. Mistake 74 no longer compiled, and 210 no longer applied. Both were rewritten.

## On c3368db7

200,000 seeds from 49200000 were clean. Of 100,000 with `--total-order`, from 49000000, four failed, and none for its order. All four are untraced.
49027029, 49053372 and 49063344 took over 5 s to recover. In 49005721 a new epoch was wrong about whether its settings were in doubt.

CI failed once, in `tests/check.sh/1` with seed 52734405: a forced view took 7.3 s. Its servers reported being stalled for 54 to 65% of the time.
Other fault tests were running on the machine in that minute, so starvation is the likely cause. That is not proved.
