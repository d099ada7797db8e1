# A Sentinel client stayed at an owner that was cut off

**How it showed.** A model tester found it. redis-py failed every request for 30 s beside a serving majority.

**Cause.** The old owner answered `CLUSTERDOWN` and kept the connection. Libraries ask the sentinels again only when it ends.

**Fix.** A server cannot tell which connections came by Sentinel, but each of those uses one group. So it closes a connection that has used only one group, and has been refused for 5 s. Commands that have started are answered first. Closing at the first refusal could make a library resend a pipeline whose start had taken effect, and closing every connection would disturb healthy groups.

**Test.** `tests/bugs/clients/sentinel-client-stays-at-a-cut-off-owner` is served after 6.2 s. `a_server_without_a_majority_lets_go_of_a_client_that_uses_only_that_group` also checks that other connections stay.

**Cost.** Any client of one group must reconnect every 5 s while that group is down.

**That was undone.** A server cannot tell a Sentinel client from any other, so this closed plain buyers too. `--cache` seeds 6, 8, 15 and 16 failed with "a buyer is disconnected", and that check is right: a program for 0.2.0 may count on its connection outlasting an outage.

## The second cure

A server that is asked `SENTINEL` for a group tells its owner so, once for each term. Only a server that has been told closes connections, as Redis closes every client of a master that Sentinel deposes. A fleet with no Sentinel clients keeps its connections.

Two narrower rules were rejected on paper. "Has used only one group" strands a Sentinel client after a `SCRIPT LOAD`. "Was opened at an owner" strands one that a slow sentinel sends there just afterwards.

**Test.** The same script is served after 6.4 s. `an_owner_without_a_majority_closes_connections_only_if_a_sentinel_has_named_it` also checks that another group's client stays.

**Cost.** At such a server, a plain client that gets only `CLUSTERDOWN` must reconnect every 5 s too. The sentinel and the owner both need this build.

## The second cure was undone too

A model tester showed that the close still cut a plain client's pipeline to a healthy group half way, and redis-py resent it: 2,000 `INCR`s counted up to 3,168. It ignored requests in flight to other groups, and counted idle time. `tests/bugs/clients/a-stranded-close-cuts-a-pipeline-to-a-healthy-group` guards any third attempt.

## The third cure

It is the second, with one rule for the moment: a connection is closed only while nothing of it is under way, to any group, and long after anything that can have had an effect.
So every request has been answered, no input waits in the server or the socket, and it has no subscription. A pause between two refusals counts as at most one of the five seconds, since a client can be paused in the middle of a pipeline.
Whatever crosses the close is never started, so a resend runs it once.

Its first form looked only at each refusal. A model tester showed that a pipeline with `WAIT` or `WATCH` is then never at rest: `recovery/a-pipeline-with-wait-or-watch-stays-at-a-cut-off-owner`. It now looks at every change.

**Tests.** The script, and the guard above. `a_stranded_connection_is_not_closed_with_a_request_under_way` and `a_stranded_connection_is_closed_after_six_refusals_however_long_it_pauses` have the two faults of the second cure.

**Cost.** That of the second. A client that asks less than once a second loses six requests before it moves. One that trickles a single pipeline for 5 s into the outage loses its connection, as it would at a crash.
