# P2, in part: a long cut took more than five seconds to fetch

**How it showed.** With a budget of 1,024 MiB and a member 40 ms away that was 43 MiB behind, the first view after a crash took 10 s, although the path carries that much in under 4 s.

**The cause.** A holder answered each request with one frame of 256 KiB, so a fetch moved one frame for each round trip.

**The fix.** If a request is for more than a frame, the holder remembers how far it has got, and answers each further request with twice as many frames, up to 16 (`flush/long_fetches.rs`).
It forgets a fetcher that reconnects, or to which it has sent nothing for half a second, so a lost frame is sent again. Short cuts, and searches for a holder, are served as before.

**Designs that were passed over.** A fetcher that asks for several ranges at once has to guess how many chunks fill a frame. A holder that streams the whole range unasked goes on after the fetcher has turned to another,
so on a thin link a large view would send the cut many times over.

**The test.** The story `a_long_cut_is_fetched_as_fast_as_the_path_carries_it`, which fails without the fix. The review's reproduction now has its view after 4.1 s.

**The cost.** A holder that is no longer wanted may send up to 4 MiB for nothing. No format changed.

**Still open, and no fix is possible.** If the path cannot carry a sender's share in five seconds, no fetch is quick enough. To limit shares by what the slowest member takes would break another promise, and would still not be enough:

- Take a view of three in which one member falls behind. No one slow member may delay a commit until the sender has used its share, so that whole share is committed by the other two. Its equal part alone is 10.7 MiB in the story below.
- One of those two then crashes. The next view needs a majority, so it must keep the slow member, and by promise 2 that member must deliver all that was committed before it installs the view.
- At 1.6 MB a second that takes 7 s, whatever the protocol does.

Nor can a sender foresee it. The path may be wide for as long as the share is being sent to a member that is only paused, and become thin afterwards. So only a smaller `group_budget_mib` bounds the time.
`known_issue_a_view_comes_in_time_however_thin_the_path_to_a_survivor` shows it, with a budget of 256 MiB and 1.6 MB a second.

## Attempts to break it

An independent reviewer broke the fetcher's connection, paused it, or killed a holder in the middle of a long fetch, in twelve simulated cases. Each had a stable send within two seconds, and kept the fetcher. The story fails without the fix.
The review's reproduction was not run again.
