# The baseline

The first code with which `hot-churn` ran from start to finish with no broken promise: commit `5569187`, which added
the lab. The commit whose subject begins `Baseline:` marks it, before any tuning. Every member sends straight to every
other, and seals its next chunk when its last one is stable.

One run on a 32-core machine that was also busy with builds, so the figures are rough. `docs/performance.md` has the
same commit timed on a quiet one.

| all sends, p50 / p99 / p99.9 / max | longest stall | kill to new view | rejoin | cores | RSS, max |
| --- | --- | --- | --- | --- | --- |
| 10.5 / 23.8 / 111.6 / 142 ms | 136 ms | 121 ms | 265 ms | 11.9 | 20 MiB |

Of 5,957,828 sends, 18 were in doubt (their sender was killed), and the rest stable. No healthy member was evicted.

Two things stand out. Every view change stalls for about 120 ms although the first member installs within 20, which
looks like a retry timer. And the median is six times the floor's.
