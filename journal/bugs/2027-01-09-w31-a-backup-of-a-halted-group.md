# W31: `restore --resume` opened a copy of a halted group

**Found by** a model tester, on 0.2.0.

**How it showed.** A nightly backup of an empty, halted group was restored, and a seat was sold again.

**Cause.** The file did not record the halt.

**Fix.** Format 2 records it, and such a group stays halted. Format 1 cannot tell, and restores as before.

**Test.** `a_backup_of_a_halted_group_opens_nothing`, and the script in `tests/bugs/operator`.

**Cost.** 0.2.0 refuses format 2.
