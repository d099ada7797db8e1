# When a Python or Go replica may trust its copy again

A command can fail at one replica for a reason of its machine. The first design asked the others whether they had applied it, and took any other answer for agreement. Model testers broke that in five ways (W72, W90 to W92, H70): the others had inherited the doubt, had forgotten, had failed at another step, were wrong themselves, or were absent.

The rule now asks for evidence. A doubt ends only when a right copy has a record of the same failure, or replaces this one. A copy's word counts up to its own first doubt. If all have failed, a note in the log says so before anybody is answered.

| Option | Outcome |
| --- | --- |
| A copy in doubt never gives a snapshot. | Not built: a founder could then never admit anybody. It gives the snapshot and log that it was made from, so each member runs the command itself. |
| No note: failure at every member is a rejection. | Built, and a script broke it. A lone founder is every member. |
| A doubt is from before a recovery if the epoch has changed. | Built, and the tests failed, since a recovery that loses nothing can keep its epoch. The ledger now marks where a copy came into a view. |
| If all fail differently, the oldest copy is right. | Built, and an existing test hung: that member closed while the others were marked wrong. Now none is right until a majority is alike. |
| Compare digests of the states. | Not built. It costs a pass over the state for each failure, and the languages do not write the same JSON. |

A `PermissionError` with no `errno` needs no note, since only the application raises one.

At first, the same error with the same text at every member was taken to have struck at the same step. [Digests of the states](bugs/2027-01-09-w150-one-text-at-different-steps.md) were built for that after all.

A second gap was left as too narrow to hit, and a model tester hit it at the first try (W95).
