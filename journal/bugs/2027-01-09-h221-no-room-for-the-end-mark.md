# H221: a full disk could not rename the end mark

**Found by** a model tester, in the cure for [W110](2027-01-09-w110-one-write-damaged-on-two-disks.md).

**How it showed.** On full XFS and ext4 disks, at some sizes of the directory, every log failed and reads stopped.

**Cause.** A rename adds the new name before it removes the old, so the directory may have to grow. I had guessed that names of one length would always fit.

**Fix.** The mark holds 512 KiB, which it lends to a rename that finds no room. It first only freed them. XFS needed room again a few renames later, when the script had taken it.

**Test.** `tests/bugs/disks/a-full-disk-cannot-rename-the-end-mark`, also with `CASE=ext4`.

**Cost, and what is left.** That much for each log. Another program can take the room first, and the log then fails as before.

**Left open.** A model tester showed that a program which retries every 0.2 ms takes the lent room first: `disks/another-program-takes-the-end-marks-ballast`.
