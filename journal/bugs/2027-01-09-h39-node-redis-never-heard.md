# node-redis never heard of a new owner

**How it showed.** A model tester found it. The owner hung, and no request was answered in 40 s.

**Cause.** node-redis listens by patterns, none of which fits `+switch-master`.

**Fix.** A change of owner is also announced on `+odown`. Its patterns now belong to the server itself, so they no longer depend on every group.

**Test.** `tests/bugs/clients/node-redis-hears-nothing-from-a-healthy-sentinel`, and `every_server_names_the_owner_and_only_it_passes_the_health_check`.

**Cost.** None.

**Still open.** In the first script, `node-redis-never-hears-of-a-new-owner`, the owner is also the first sentinel, and that still shows after the fix. Both of the client's connections then go to the hung process, and it has no timeouts by default, so no other server can reach it. Having the owner refuse to be a sentinel would not help, since node-redis tries the first one again at each change. Beside real Redis, with the master and the first sentinel paused together, it also got no answer in 40 s; with only the master paused it moved in 4 s. The manual's timeouts do move it.

**No cure is known.** In node-redis 6.4, each search for the owner goes through the configured sentinels in their order, whatever the servers have listed, and has no timeout. So even a client that hears of the change from a healthy server waits at the hung first one. Only that machine could end the wait, and a helper process there would not outlive a hang of the machine.
