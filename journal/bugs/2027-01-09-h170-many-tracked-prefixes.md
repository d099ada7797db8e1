# H170, H171. Many tracked prefixes starved listeners, and evicted their server

**Found by** a model tester of H132's cure.

| bug | how it showed | cause | fix | test, in `tests/bugs/cache` |
| --- | --- | --- | --- | --- |
| H170 | Beside 14,400 idle prefixes, invalidations came 6.8 s late | H132's cure charged each decision for every prefix, as if it had made a message | Only a prefix that matches is charged. They now come in 0.01 s | `idle-bcast-prefixes-starve-every-listener` |
| H171 | 1,500 clients with 64 prefixes each left together, and the server was silent for up to 1.5 s | Each departure went through every prefix | It goes through its own. A `PING` now waits 0.1 s | `near-caches-that-leave-together-evict-their-server` |

Both scripts showed their bugs before the fixes. There is no cost, but a decision still takes one lookup for each distinct prefix.
