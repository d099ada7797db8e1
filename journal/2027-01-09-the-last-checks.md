# The last checks of the cures since 0.2.0

Most of these ran side by side on one busy machine.

## Real processes

| check | commit | result |
| --- | --- | --- |
| [Every promise](2027-01-09-every-promise-3.md) | 5b6c13e9 | 202 held, 8 broken, 134 not judged. K13's two cases have since been mended, and the rest are known issues. At fd0a3a4f it also met P425, which it now avoids |
| [The older promise check](2027-01-09-promise-check.md), seed 791149207 | c4b67351 | check: seed 791149207, 6.5 minutes, 3211222 operations, 176 faults, 79 edits, 153 of 153 doctored histories caught; 113 promises held, 1 not seen, 0 broken |
| The 123 original scripts of the first 104 bugs | 7c64ca34 | H39 and N1 show. H45's cannot be played, and its adapted copy in `tests/bugs` passes |
| The scripts of disks in each variant, every disk call, stored formats, and the README's first command | c4b67351 | All 32 steps pass, H34's on real btrfs |
| The 24 older cases | 7148a7b3 | 22 pass. `stale-address-evicts` cannot be played, and the writers of the joiner's hiccup did not keep up |
| The outside check's nine batches, for 10 minutes on five cores each, and not 30 on eight | 7148a7b3, 7c64ca34 | No wrong answer, but **seven failed** |

| batch | seed | broken |
| --- | --- | --- |
| 1, 2 | 1199534166, 338110761 | `slow-links`, in 3 of 42 cases |
| 3 | 3868556107 | `slow-links` once, and `paths-are-gone-around` for 20 sends |
| 4, 7 | 1987745840, 2398804218 | Nothing |
| 5, 6, 8, 9 | 4054197861, 3247294227, 2889375705, 1816510319 | `no-creep`: six cache servers grew by up to 13 MB |

Batches 1 to 3 began beside a CI run. Two of the six servers were not durable, so P225's disk threads are not the only cause. At fd0a3a4f, nine batches of 270 s broke only `slow-links`, once. Runs of one length were not compared, so a regression is not ruled out.

## Seeds

244,950 ran at fd0a3a4f from 150,000,000, and 234,300 at 7148a7b3 from 160,000,000. Of each 10,650, 4,000 were `--durable`, 3,000 plain, 2,000 `--durable --cache`, 1,000 `--cache`, 500 `--total-order` and 150 `--members 11`.

Of the 47 that failed, 39 were late or waited for `force`. Nine of those were traced, to P441, P442, P443 and the rows on slow joiners. These are the other eight, judged by their traces.

| seed | check | cause |
| --- | --- | --- |
| `--durable --cache` 150040840, `--durable` 150067101 | `origin` | W500, cured |
| `--durable --cache` 150061459 | `one-epoch` | W19: both records of the order were lost |
| 150091255 | `epoch-keeps-stable` | A silent server that the order did not name started while it ran. A possible loss was reported |
| `--durable` 150223803 | `epoch-keeps-stable` | N4: a gone server was forced in turn without calling the other side gone. A last `force` kept that side, and reported a possible loss |
| `--durable --cache` 160083073 | `epoch-keeps-applied` | W502 |
| `--durable` 160192344 | `epoch-keeps-applied` | Not traced |
| `--durable` 160226002 | `one-epoch` | Not traced |

## Models and planted mistakes

All 198 planted mistakes were caught at fd0a3a4f.

Of Spin's 312 searches, 310 end as they should. `forming ABSENT=cautious SPLIT_ONLY=2 RESTARTS=1` first failed, since that rejected rule asked for two witnesses but only one acceptor. Of [the two that are marked](../spec/README.md#results), one ran out of its 16 GB after 146 million states with no violation, so `spec/check full` needs a higher `MEMORY_MB`. The other was stopped after over 80 minutes.

All 157 searches of `restarts` end as they should. `--wipes 1 --heals --asks --notes --epochs 1` first needed an operator, since the model's founder was refused consent for a note that its own proof had judged. The code passes over such a note. Two model testers checked both mends by reading.

## Changed tests

Model testers judged those that changed after fd0a3a4f. These are weaker, and the rest that they judged are as strict.

| test | why |
| --- | --- |
| `status-says-ok-beside-a-side-that-sold-and-restarted`, `slow-clocks-hide-a-side-that-sold-and-restarted`, and their unit test | They accept `contested`, as P333's cure needs |
| `an-error-at-one-of-two-replicas-stops-both` | It no longer demands a recovery once the cause is cured |
| `go-snapshot-moves-a-time-to-the-readers-zone` | It still catches its bug, but sends through 0.2.0, since the new client refuses that command |

A looser [bound on disk room](2027-01-09-two-tests-of-disks-that-failed-rarely.md) was undone. One CI run beside other work failed P30's script, which on one core also fails at fd0a3a4f.
