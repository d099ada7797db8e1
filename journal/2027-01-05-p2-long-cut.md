# P2, in part: a long cut takes more than five seconds to fetch (open)

**How it shows.** With a budget of 1,024 MiB and a member 40 ms away that is 43 MiB behind, the first view after a crash takes 10 s.

**The cause.** A holder answers each request with one frame of 256 KiB, so a fetch moves one frame for each round trip.

**Not fixed yet.** Two designs were thought through, and neither was built. If the fetcher asks for several ranges at once, it has to guess how many chunks fill a frame, and a holder drops what its lane has no room for.
If the holder streams the range, it must keep a place for each fetcher, and tell a repeated request (each new ballot makes one, as does each search) from one that follows a lost frame. The second looks right.

**The test.** `known_issue_a_long_cut_is_fetched_as_fast_as_the_path_carries_it`, a story that is expected to fail.
