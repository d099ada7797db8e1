# H221: a full disk could not rename the end mark

**Found by** a model tester, in the cure for [W110](2027-01-09-w110-one-write-damaged-on-two-disks.md).

**How it showed.** On full XFS and ext4 disks, at some sizes of the directory, every log failed and reads stopped.

**Cause.** A rename adds the new name before it removes the old, so the directory may have to grow. I had guessed that names of one length would always fit.

**Fix.** The mark holds 512 KiB, which it lends to a rename that finds no room. It first only freed them. XFS needed room again a few renames later, when the script had taken it.

**Test.** `tests/bugs/disks/a-full-disk-cannot-rename-the-end-mark`, also with `CASE=ext4`.

**That was not enough.** A model tester showed that a program which retries every 0.2 ms takes the lent room first.

**Second fix.** Each log has an empty file with a long name, which is removed when a rename finds no room, and made again after the next plain rename. That frees a place in the directory, which no program outside it can take. A large directory files names by their hash, so the mark also tries eight other spellings of its number. The ballast is the last resort.
Writing the reach into the mark's contents was rejected on paper, since a copy can be written over those, and a sale would then be lost in silence.

**Test.** `tests/bugs/disks/another-program-takes-the-end-marks-ballast`, which showed the bug before.

**Cost.** 512 KiB and one more file for each log.

**Left open.** Nothing reserves a place for certain: if all nine names find none and another program takes the ballast, the log still fails until there is room. `tests/bugs/disks/a-crowded-directory-has-no-place-for-the-end-mark` shows that on ext4, with 8,000 names in each directory. The least number that is enough was not measured.
