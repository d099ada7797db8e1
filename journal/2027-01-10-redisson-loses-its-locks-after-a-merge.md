# Redisson loses its locks after a merge

Found by a model tester of the fixes. It is [W628](2027-01-10-two-redisson-clients-hold-one-lock.md) again, since [the probe passes](2027-01-10-a-redisson-client-with-many-locks-loses-them.md).

**How it shows.** As on 0.4.0, after a `split` and a `merge`, a client with a lock in each half loses both after 30 s, and is not told. Renewals also fail for as long as a `split` is copying.

**Cause.** The router divides a renewal by group. But the owner refuses any script that spans pieces (`Reach::confine`), and a group has two during a split and after a merge.

**Fix.** An owner lets the two renewal scripts span its pieces, as it does `DEL`, and confines them to the pieces of their keys. To divide by piece would not do, since a router hears of a cut later than the owner makes it.

**Test.** The script of this name.
