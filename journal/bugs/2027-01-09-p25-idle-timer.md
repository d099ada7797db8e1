# P25: an idle timer cut off a request that was in hand

A model tester found it, between two servers that share no group.

**Cause.** A server hung up five seconds after its own last call, whatever the other was waiting for.

**Fix.** The five seconds also begin again whenever the other is heard. An asker pings while it waits. Keepalives are at least 8 s apart, so they keep no connection open.

**Tests.** `a_guest_is_hung_up_on_only_once_it_has_stopped_waiting_for_a_reply`, and the script.

## A connection that really was idle

A request that crossed its hang-up still got `NoReply`. Now a request waits for a pong if its guest has been quiet for 2.5 s. The ping starts the other side's five seconds again. If the connection ends instead, the request was never sent, and goes on the next.

**Test.** `no_request_crosses_the_closing_of_an_idle_connection` fails without that. It was not staged on real processes.

**Cost.** One round trip, for the first request after such a pause. A server of 0.2.0 hangs up whatever it has heard.
