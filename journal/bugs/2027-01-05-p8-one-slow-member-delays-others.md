# P8: one slow member does delay others (open)

**A slow hub (fixed).** In a view of twelve whose oldest member was 40 ms away, every commit took about four times that. A sender takes its round trip from its own hub, so its patience grew to fit, and it never called for the rows.
Now any member calls for them while its pings to its hub take 8 ms more than four times as long as those to half of its neighbours (`spread/far_hub.rs`). It first pings them all for 300 ms, which tells a far hub from one that has paused, and from a view that has become slow all over.
It goes by pings and not by commits, since those would have the view try the hubs again and again.

`a_slow_hub_delays_no_commit` was the expected failure, and has only moved to the stories' `far_hubs.rs`. The others there play other ranks, distances and sparse senders, the return to the hubs, and the two cases that must cause no call.

The cost is that such a view stays on the rows, at about five times the frames, and that the hub's children ping their neighbours once a second. Finding the hub takes up to 1.4 s after it becomes slow, and 300 ms in each new view. A hub that is under 4 ms away is left alone. No format changed.

**A stall inside a takeover.** A cache member that stalls between its fence and its opening has already stopped the partition's healthy owner, and those keys waited until it woke or was evicted.
The fenced owner now pings its successor, and if that is silent and the witness is not, [skips its term](../../docs/protocol.md#owning-keys).
It opens the term after that just behind its last *settled* decision. Every opening of the skipped term lies beyond that, so no log has to keep what an opening has dropped, and decisions in flight do not matter.

The model came first. It holds with skips for three members and three takeovers, for four or five members and two, with four decisions, and with a refusal. Each of the five new rules gives a counterexample when it is taken out:
the witness must not have reached the term, the skipper's own opening must be settled, it must stop settling, the skip must follow the last settled decision, and an opening needs a deputy's confirmation.
The search with three takeovers and three decisions no longer fits in 12 GB. It met no violation in 44 million states, and is now listed without skips.

The seeded test of the code now makes skips, and passed 1.3 million fresh seeds. It fails with each of four of those rules taken out of the code; the rule about the skipper's own opening was taken out of the model only. Three and five real caches were paused in pairs for 90 s, which gave 846 moves and 44 skips. All 21,838 increments were counted once, and no read was stale.
The review's reproduction gives 0.1 s, where it gave 3. `a_successor_that_stalls_after_its_fence_is_skipped_and_catches_up_when_it_wakes` and the two stories after it are the tests.

It costs a new kind of entry, which an older build cannot read. In a view of five or more, an opening now waits for a deputy, as the first decision after it did. A skip drops the owner's unsettled decisions, whose senders learn that and send them again.

**What is left.** An owner whose own opening is not settled cannot skip, so a stall in a takeover that overtakes another still holds keys up: `known_issue_a_stall_in_a_takeover_that_overtakes_another_holds_keys_up`.
The model shows a settled decision being lost without that rule. And if the opening has reached the witness but not the old owner, that waits until it arrives.

## Attempts to break it

An independent reviewer tried to make a busy hub pass for a far one. Sixteen real sidecars shared two busy cores with their clients for 50 s, with sends of 100 and 8,000 bytes, up to 128 in flight at each, and for 20 s six busy loops as well.
No member called for the rows on account of its hub, while there were 84 calls for stalls. Of 6,000 fresh seeds, five made such a call, once each. By reading, a call that stands is tested again every second, so it ends with its cause and cannot flap faster than that.
