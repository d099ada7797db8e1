# P277 to S281: five limits of the cache that had no test (open)

All were known from reading. Each now has an expected failure. The cures below were judged on paper, and none was built.

## P277: requests fail while a server of a group of two restarts

The other server has no majority, and refuses at once. To go on alone it would need a change of roster for each restart, and its one disk would then hold the only copy of each sale. Holding requests instead would cover only a restart of under 10 s.
`operator/requests-fail-while-a-group-of-two-restarts` shows it, and passes with a third server.

## P278: writes fail while a large group is made durable

A durable view confirms nothing until its first checkpoint is on disk, and a request is held for 10 s. With 30 MB at 2 MB a second, a write got `INDOUBT`. With 3 MB, the slowest took 2.5 s.
The cure is a step in which members write their logs before the view says `durable`, which is a new state for recovery to judge. The test is `disks/writes-fail-while-a-large-group-is-made-durable`.

## P279: keys expire late in a fleet of two

No cure is possible. If one clock is an hour behind the other, the readings are the same whichever is right, and to go by the faster could end a hold early.
The test is `keys_expire_on_time_beside_a_slow_clock_in_a_fleet_of_two`.

## P280: one comparison in a script cannot be interrupted

Lua compares two strings with one call of `strcoll` for each zero byte, inside one instruction. For 16 MB that took 128 ms, in `cache/one-comparison-in-a-script-outlasts-its-limit`.
A limit on `string.rep` would not do, since `..` builds the same string and has no hook either. A limit on the heap that is low enough would refuse scripts that 0.2.0 runs. What is left is a patched Lua.

## S281: any server's word makes a request the operator's

Only the client's own server checks the token. A proof of it in each batch would not stop a faulty server, since each has the token. It would not stop a stolen key while routers of 0.2.0, which send none, are served. And such a liar can flush any open group as an ordinary client.
The test is `an_order_needs_more_than_a_servers_word`.

## A second look, for small rules

These were judged by reading too, with the known issues of a key's owner. None was built.

| bug | the smallest rule | why not |
| --- | --- | --- |
| P277 | A group of two holds requests for 3 s, as one that shrinks to one does | That would pass the script, whose restart takes 2 s, and fail a slower one. Every refusal in a real outage would come 3 s late |
| P279 | Go by the owner's clock, or by the mean | Either ends holds early when the faster clock is the wrong one |
| P280 | Limit the length of a string | `..` has no hook, so that needs a patched Lua too |
| A stall in a takeover | Skip the stalled member's term | It may have confirmed a write |
| Displaced replies | Keep more than 256 MiB | Any bound can be passed, and none would let clients exhaust a member |
| A write just after a silent loss | Ask the owner before each write | It doubles an outsider's messages, and leaves a round trip open |
| A link that is always reset | Hold the write until a reply gets through | Every request must be answered in bounded time, and `INDOUBT` is true |

**Since then.** S281 was cured [in 0.4.0](../2027-01-09-the-clients-and-the-caches-wrong-answers.md).
