# W336. A snapshot parted equal Go times whose offset is no whole hour

**How it showed.** A model tester's `apply` compared two copies of one time at +05:30. After a restart, one replica found them different.

**Cause.** JSON makes a zone object for each such time, and `==` compares those.

**Fix.** All decoded times with one unnamed offset share a zone. This part of [W332's cure](2027-01-09-w332-a-commands-time-took-the-local-zone.md) had been undone with the rest.

**Test.** `clients/go-times-with-a-half-hour-offset-differ-after-a-restart`, which showed it before.

**Cost.** A walk over each decoded value.
