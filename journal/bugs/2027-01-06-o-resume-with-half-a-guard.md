# A `RESUME` with half of its guard opened the group

**How it showed.** An independent tester of the clients sent `RESUME g EPOCH`, as a script does whose variable is empty, and `RESUME g 1-1`. Both opened a halted group with no check of its epoch, and a lost seat was sold again.

**Cause.** The stray word was taken for the operator token, which was not looked at for the user `operator`, or in a fleet that has none.

**Fix.** A word in the token's place must be the token (`resume.rs`).

**Test.** `a_resume_with_half_of_its_guard_opens_nothing` fails without the fix.

**Cost.** A script that gives a needless or outdated token now gets an error.

**Who tried to break it.** An independent tester sent 24 malformed `RESUME`s, and found nothing.
