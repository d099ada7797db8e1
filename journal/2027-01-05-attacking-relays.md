# Three faults found by attacking relays

A reading of committed sends, shares and relays against the promises found no wrong answer, and three faults in going around a dead path.

**The cache did not go around.** It forwards over connections of its own. A dead path no longer ends a view, so the owner stayed and its keys failed for as long as the path was dead
(`a_dead_path_to_an_owner_is_gone_around`). Now a server that cannot connect asks another member to pass the question on. Splicing was the other option, but the cache's dial-back needs the dead path too,
and servers outside a group have no link to seek a relay over. Passing on is safe because a batch's id already makes any route and any repeat harmless.

**A firewall was taken for a crash once its relay died.** The direct redial was refused, and a coordinator drops whoever it believes crashed, so the flush for the relay dropped a healthy member as well.
Now a refusal proves nothing if the latest connection was relayed. The price is that such a peer's real crash is found by silence at this server.
The simulator had hidden it in part: a path that rejected in both directions also swallowed the refusals.

**A splice outlived its callee.** It ended only when both ends had closed, so a caller with a pass and no certificate could keep one of the 256 for ever. It now ends when either does.
