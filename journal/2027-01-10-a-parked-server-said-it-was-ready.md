# A parked or erased server said that it was ready (P607)

Model testers found three ways in which `/readyz` said 200 at a server that failed its clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A spare returned while the directory was down. | Its peers had dropped it from their fleets, and readiness ignored parking. | A server is not ready while its copy has it parked. Nor is one with no group whose token has been refused for half of `replace_after_s`. `status` asks the parked, and exits with 3 if one runs. |
| A member kept both lines of the operator token, and was replaced and parked. | It presented only the first. The controller took a member that did not report for one that was out of the view. | Its reports try the second line too. Members report who is absent from their view, and only that counts. `status` names a server that runs and does not report. |
| An erased server started with a saved file, and was no member of its stopped group. | The file has no rosters, so it guessed its groups, and took the real one for new. | Its first record says which groups it must be back in. |

**Not built.** The spare could serve if its peers took requests from parked servers. But they have one list for who may call and who counts in a restart.

**Cost.** `status` takes up to 0.5 s longer while a parked machine is silent. A member whose operator port is blocked is no longer replaced. A spare that cannot reach any operator port cannot learn that it is parked, and is still ready.

**Tests.** In `tests/bugs/managed`: `a-spare-that-returns-without-the-directory-is-ready-and-fails`, `a-healthy-member-with-both-tokens-is-thrown-out` and `an-erased-server-is-ready-without-its-group`. Also `a_member_that_cannot_report_is_not_replaced_while_its_group_has_it`. The refused token's unreadiness and the new lines of `status` have none.
