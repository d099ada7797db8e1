# Former groups outgrew the dry run, and blocked `reload` and `force`

**How it showed.** An independent tester of the fixes to orders turned over 9,600 cache groups on a server that was then silent. `reload`, and the `force` of an unrelated group, were refused with "length limit exceeded", twice of twice.

**Cause.** Every dry run carried every former group with a silent server, and a request may hold 4 MiB.

**Fix.** Only an order consults them, so other dry runs carry none. An order spreads them over as many dry runs as it takes, and heeds the vetoes of all (`Census::in_parts`). None is left out, since each may be what keeps a seat from being sold twice.

**What is left.** `known-groups.json` still never shrinks, and a server's status carries it. A command takes no answer of over 16 MiB, so at about 30,000 former groups the server seems silent. Forgetting a group takes proof that it runs nowhere, which no server has. That is a known issue.

**Tests.** `an_order_heeds_every_former_group_although_they_are_more_than_one_request_holds`, and `known_issue_a_server_answers_however_many_former_groups_it_remembers`.

**Cost.** An order makes one more request of each server for each MiB of former groups. No format changes.
