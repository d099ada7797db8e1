# A dead path was never named

**Found by** CI. `a_dead_path_to_an_owner_is_gone_around` failed, and then did in 16 runs of 16. Requests went around the path, but `viewsync_peer_undeliverable` stayed 0.

**Cause,** by reading. A path is named once it has been silent for a second, and a server forgets a peer that it has not called for 5 s. The router tried the dead path every 5 s, so the two raced. Which change tipped the race was not traced.

**Fix.** It tries every 3 s. No request waits for that. The test is unchanged.
