# P109: a copy from before a `force` passes for a second primary

**Found by** the outside check, in `cache-operated-durable` (seed 1168481547). Release 0.2.0 has it too.

**How it showed.** After eight recoveries, none by a false order, two servers of three restarted on copies of their first directories. The group never mended.
`status` said `two_primaries`, and offered only to discard a side. Nothing was answered wrongly.

**Cause.** An epoch that began from nothing has a new identity, and knows of no epoch before it. A file gave way to a live primary, but in a recovery any state of another identity was a second history.

**Fix.** A file with the lower epoch gives way if a member of its own view has the other state in memory, since a server's memory is its latest state. A file that is recognised as a copy also gives way to such a member's original file. It is set aside, as beside a live primary.

**Not chosen.** To let every lower file give way would let a wrong clock choose between two states. So two original files, or states with no member in common, still take an operator, as the promises say.

**Test.** `tests/bugs/recovery/a-copy-from-before-a-force-passes-for-a-second-primary`. It passes if the copy is from after the order.
Three versions in which the forced founder kept its state did not show it, even after a move.
`a_file_is_no_second_history_only_if_a_member_of_its_view_is_known_to_have_gone_on` has the rule and its limits.
