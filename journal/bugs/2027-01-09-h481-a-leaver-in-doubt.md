# H481. A leaver in doubt stopped its group for 20 s

**How it showed.** A model tester closed one replica of a view of two while the third was joining, and `apply` kept raising `PermissionError`.

**Cause.** The leaver waited for the joiner, and its sends were held meanwhile. It was stuck in the send of its note, so its doubts stayed. The other could then settle none of its later ones, and withheld the joiner's snapshot.

**Fix.** That send times out, and the leaver asks again. The other has by then settled those doubts, so the leaver needs no note. The time grows while the same doubt stays, so a slow send still ends. Settling on a note that is only delivered was rejected, since that note may not be in the log.

**Test.** `clients/python-a-leaver-in-doubt-stops-the-group-for-20-s`, which showed it before. Go has the same change, and no script.

**Cost.** Calls still wait for half a second at a time beside such a leaver. A timeout closes that connection, so after a change of token the replica needs its restart before it can settle more.
