# P440: a starved server never went around a slow link

The outside check's `slow-links` failed now and then in CI, in starved fleets that relayed a link late. A model found this cause by reading, and the simulator confirmed it. Those runs' logs cannot show that it was theirs, and 40 cases on one core did not repeat the failure. Release 0.2.0 has the same rule.

**Cause.** A group of 128 had kept itself starved with its own detours, so a starved server was made to wait sixteen times its lateness before it sought a relay. At 25 ms of lateness, a pong that takes 400 ms was never overdue.

**Fix.** That longer wait does not apply to a path whose last two pongs were both overdue by the usual rule, which allows three times the lateness. To drop it for every server with up to 40 peers passed the same tests, but would have had a large starved fleet of small groups seek relays after each stall.

**Test.** `a_slow_path_is_gone_around_though_every_server_is_starved` fails without it.

**Cost.** A starved server also seeks relays to peers that are merely distant, as any other server does.
