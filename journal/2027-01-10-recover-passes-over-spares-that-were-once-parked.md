# W607: `recover` passed over spares that were once parked

Found by a model tester of the operator's tools, on 73ef9f96.

**How it showed.** Parked spares returned and were given the group. An old copy still had them as parked, so a true `recover --gone` asked no word about them, and started a second primary.

**Cause.** Both the adoption and the commands' list of servers believed any copy about who is parked.

**Fix.** Only a sure record or a quorum of copies excuses a parked server. Any edit that brings one back reaches a majority of that copy's voters, so a quorum has it. [The design](2027-01-10-one-way-to-learn-the-record.md) has the options.

**Cost.** Short of a quorum, each parked server must answer or be named.

**Tests.** `recover-passes-over-spares-that-were-once-parked`, and the story `only_a_quorum_excuses_a_parked_server`, which catches planted mistake 45.
