# A disk from before the adoption hides a move

Found by a model tester of the fixes. It is another way to W619.

**How it shows.** Every copy of the record is silent, and one server returns with a disk from before `adopt`. `force --absent` is accepted, the source restarts with its first share, and 100 seats are sold twice.

The roll call mends that at the next `recover`, so the tester's script stopped showing it. The `force` is still accepted, so the script now also buys before that.

**Cause.** `may_hide_a_record` needs `managed = true` in the operator's file, or every answering disk to be empty. `adopt` leaves no mark in that file, so this breaks the roll call's fourth assumption without the operator's knowing.

**Fix.** [The roll's rule](2027-01-10-who-is-on-the-roll.md): `adopt`, and any later command, leaves that mark in `FILE.roll`. An `init` of a whole new fleet takes it back.

**Test.** `one-disk-from-before-the-adoption-lets-a-source-restart`.
