# A halted group is not ok

**The problem.** After two of three cache servers restarted, the group halted and refused every key. `viewsync status` said `ok` and exited 0, and `/readyz`
answered 200. Only `INFO` and one log line knew.

**The options.**

- Work it out from the view's origin. But "may have lost" is true for a whole epoch, long after `RESUME`, and a group that is set to carry on never halts.
- Have `status` ask the cache's client port. That needs the client token, and helps no other application.
- Let the application report a state for each group, which the server passes on with its status. We built this one.

There are three states with fixed meanings and a free reason, because `/readyz`, the exit code and alerts have to act on a state without knowing the application. The
report is local to a server and is not sent through the group, so it works in a minority too. Only the primary's members count towards the group's state.

**Should a halted server be ready?** If it is not, a load balancer drops it, and the operator cannot send `RESUME` through that balancer. It also stops getting requests
for its other groups, as it already did when one group had no primary. We still chose 503: a server that refuses its keys should get no buyers, and a rolling restart should
stop rather than go on through a loss. The Kubernetes file's Service is headless and publishes pods that are not ready, and liveness uses `/healthz`, so each pod stays up and
keeps its name. That is from reading the file: it has not been tried on a cluster.

**What it broke.** The outside check waited for every `/readyz` before it sent `RESUME`, which would now never happen. It now sends `RESUME` once a halt is the only reason
that any server gives, and still needs every `/readyz` to say yes within the same 60 s.
