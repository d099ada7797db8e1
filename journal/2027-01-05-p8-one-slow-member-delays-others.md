# P8: one slow member does delay others (open)

**A slow hub.** In a view of twelve whose oldest member is 40 ms away, every commit takes about four times that. A sender takes its round trip from its own hub, so its patience grows to fit, and it never calls for the rows.
The cure would be to compare commits with the round trip to a majority of neighbours. A sender by the hubs does not measure those, and a view that is slow all over must keep to the hubs. It has not been tried yet.
The story `known_issue_a_slow_hub_delays_no_commit` is expected to fail.

**A stall inside a takeover.** A cache member that stalls between its fence and its opening has already stopped the partition's healthy owner, and those keys wait until it wakes or is evicted.
The fenced owner would have to fence the next term in its turn, which needs the owners' model first. It has not been tried yet. `tests/known-issues/owners/one-stall-in-a-takeover-holds-keys-up.py` is expected to fail.
