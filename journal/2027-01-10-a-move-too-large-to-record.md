# A move too large to record stops every move and resume

H610. Found by a model tester of 0.4.0.

**How it showed.** Beside 149 prefixes, the 46th tag to move never ended. No other move did afterwards, and `RESUME` was refused.

**Cause.** Each piece repeats the prefixes that it leaves out, which take up to 4 KiB. An entry has both groups' whole lists, and must fit in a message of 256 KiB. The mover also put every group's step into one entry, so one that was too large held up the rest, and so would a hundred small ones at once.

**Options.**

| Option | Result |
| --- | --- |
| Refuse a plan by its size | The stated 500 pieces would become about 25 here. A roll call or a stuck fleet gains nothing. Not built. |
| Send an entry in several messages | A member of 0.4.0 halts at such a message. Eight such groups would also outgrow the 16 MiB in which the whole record travels. Not built. |
| **Compress a step that would not fit, and record as many steps as do** | Chosen. Nothing changes for an entry that fitted before, so 0.4.0 reads all that it could have written. |

**Fix.** `viewsync-moves/src/entries.rs`. A server of 0.4.0 cannot read a compressed list, and logs that. Until it is upgraded, its mover moves nothing. That case was not run.

**Measured,** on a busy machine: 300 tags moved beside 149 prefixes, which makes about 300 and 450 pieces. A move took 0.2 s at first and 1.5 s at the end. After the source lost its disk, `RESUME` was refused for over 20 s, and succeeded in a longer run. It must repeat each cut, one at a time.

**Tests.** `a-move-too-large-to-record-stops-every-move-and-resume`, and `viewsync-moves/src/tests/entries.rs`, which has 500 pieces in each group, and 100 moves that end at once.
