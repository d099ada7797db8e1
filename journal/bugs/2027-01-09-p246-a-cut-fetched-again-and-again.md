# P246: on a thin link a flush fetched its cut four times (partly open)

A model tester found it, in 0.2.0 too. The link needed 2.1 s for the cut, and the view took 7.4 to 9.6 s.

**Cause.** A fetcher searched for another holder every 100 ms until a whole frame had come, and each search was answered with a full copy. Votes waited behind those.

**Fix.** A holder already remembered how far it had served a long fetch. That now covers searches, and any answer of over 48 KiB, and lasts while the frame moves. A fetcher does not search while its sources' frames are moving.

**Tests.** `a_large_chunk_is_not_sent_again_for_each_search`. `core/a-flush-fetches-its-cut-again-and-again` took 2.4 to 4.9 s in 18 runs.

**Cost.** A large answer that the fetcher has dropped is sent again after half a second, and not 100 ms. If other slow frames keep moving, that is up to 10 s.

**Left.** The link still carries 1.3 to 2.3 times the cut. In a traced run the holder had begun to repair the broadcast before the flush began, and a wedged member throws those frames away. So a link that needs over 2 s can still miss the five.
