# P443: a restart needs `force` after an order that its founder has forgotten (open)

The simulator found it, in seed 150036964 and in `--durable --cache` 150039320. In both, a server recorded a `force`, and its founder then came back with an empty or an old disk. At the next restart that server withholds its consent, and the others say that they need `force`.

**Why it stays.** Only the founder knew whether that order began an epoch, and when. To disregard the record would let servers that were called gone resume. No cure was tried.

**Test.** `known_issue_a_restart_needs_no_force_after_an_order_that_its_founder_has_forgotten`.

**The other failures of `--durable --cache`** in that campaign match rows of the README, by their traces. In 150028808 and 150028947 a new epoch was still copying its state to a second server after 5 s. In 150029755 a joiner with no disk held up the senders while it slowly loaded its snapshot.
