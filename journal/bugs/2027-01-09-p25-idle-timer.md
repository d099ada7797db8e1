# P25: an idle timer cut off a request that was in hand

A model tester found it, between two servers that share no group.

**Cause.** A server hung up five seconds after its own last call, whatever the other was waiting for.

**Fix.** The five seconds also begin again whenever the other is heard. An asker pings while it waits. Keepalives are at least 8 s apart, so they keep no connection open.

**Tests.** `a_guest_is_hung_up_on_only_once_it_has_stopped_waiting_for_a_reply`, and the script.

**Left.** A request that crosses the hang-up of a connection which really was idle still gets `NoReply`.
