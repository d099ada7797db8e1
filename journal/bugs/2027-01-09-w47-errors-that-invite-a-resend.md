# W47: the cache's own errors made libraries resend a pipeline that partly ran

**Found by** a model tester, and kept as a known issue in 0.2.0. redis-py resends a pipeline with `LOADING` anywhere, and go-redis one whose first reply is `CLUSTERDOWN` with a message. Writes to other groups in it then ran twice.

**Cause.** The cache avoided those words only by guessing, from `CLIENT SETINFO` and from what had arrived. Errors for a key without a group, a subscription or `SENTINEL` were not covered at all.

**Fix.** The guessing is deleted. The cache never says `LOADING`, and every `CLUSTERDOWN` is the bare word. The reason for the latest is in `INFO`.
A new code could have kept the message, but programs that follow the manual of 0.2.0 would not know it. They already have to handle the bare word.

**Test:** `a_late_pipeline_of_a_library_that_hides_its_name_is_not_resent`, which was expected to fail. Tests that demanded `LOADING` or a message now demand `CLUSTERDOWN`, and look for the message in `INFO`.

**Cost.** A less helpful error, and `errors_total` counts under `CLUSTERDOWN` what it counted under `LOADING`. A script's own `CLUSTERDOWN` loses its message too.
