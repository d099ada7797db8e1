# A relay was sent its own post

**Found by** the simulator: seed 1664 at b9f4f057, and two durable seeds in 100,000 at f113a0c0, such as 933000044753.

**How it showed.** A member closed a healthy connection, for a chunk that named itself as the sender. No message was lost.

**Cause.** A member that finds a gap tells whoever brought the wave, and that frame also carried the posts that it held for the root. If the two had just swapped places as relay and leaf, some of those posts were the recipient's own. The code is as in 0.4.0, but relays are now replaced from their own branch, which is what swaps them.

**Fix.** Posts go only to the root, or to the relay that gathers this member's answers.

**Test.** `a_relay_that_was_a_leaf_is_told_of_a_gap_and_not_sent_its_own_post` fails without it. Seed 1664 had meanwhile begun to pass by chance, which nearly hid the bug.
