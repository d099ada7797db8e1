# P8: one slow member does delay others (open)

**A slow hub (fixed).** In a view of twelve whose oldest member was 40 ms away, every commit took about four times that. A sender takes its round trip from its own hub, so its patience grew to fit, and it never called for the rows.
Now any member calls for them while its pings to its hub take 8 ms more than four times as long as those to half of its neighbours (`spread/far_hub.rs`). It first pings them all for 300 ms, which tells a far hub from one that has paused, and from a view that has become slow all over.
It goes by pings and not by commits, since those would have the view try the hubs again and again.

`a_slow_hub_delays_no_commit` was the expected failure, and has only moved to the stories' `far_hubs.rs`. The others there play other ranks, distances and sparse senders, the return to the hubs, and the two cases that must cause no call.

The cost is that such a view stays on the rows, at about five times the frames, and that the hub's children ping their neighbours once a second. Finding the hub takes up to 1.4 s after it becomes slow, and 300 ms in each new view. A hub that is under 4 ms away is left alone. No format changed.

**A stall inside a takeover.** A cache member that stalls between its fence and its opening has already stopped the partition's healthy owner, and those keys wait until it wakes or is evicted.
The fenced owner would have to fence the next term in its turn, which needs the owners' model first. It has not been tried yet. `tests/known-issues/owners/one-stall-in-a-takeover-holds-keys-up.py` is expected to fail.

Two cures were worked out on paper, and neither was built, since each changes the rules that keep a seat from being sold twice, for a delay at a setting that is not the default.

- **Skipping the stalled member's term** needs every log to keep the entries that an opening has dropped, and a deputy's confirmation before an opening is settled.
- **The old owner opens the next term itself**, once all its decisions are settled, since only one index is then possible. That would cover a hand-back, which is the script's case, but not a takeover with decisions in flight.
  It has two traps. A witness that is already in the next term answers a late fence with a length of 0, which would let the successor drop settled decisions. And the successor's entries can arrive before the opening.

## Attempts to break it

An independent reviewer tried to make a busy hub pass for a far one. Sixteen real sidecars shared two busy cores with their clients for 50 s, with sends of 100 and 8,000 bytes, up to 128 in flight at each, and for 20 s six busy loops as well.
No member called for the rows on account of its hub, while there were 84 calls for stalls. Of 6,000 fresh seeds, five made such a call, once each. By reading, a call that stands is tested again every second, so it ends with its cause and cannot flap faster than that.
