# W48: a paused server confirmed a sale after a loss, a `RESUME` and a second sale

**Found by** a model tester. A forwarder was paused with the owner's answer in its socket. The group lost every disk, was resumed, and sold the seat again. The forwarder woke and said `OK`.

**Cause.** Nothing limited the age of a confirmation.

**Fix.** No confirmation of a write is passed on by a server that was paused for over 300 ms while it waited for it. The batch is asked again, and the reply cache gives the same replies or, after a loss, `INDOUBT`.
The same mistake was in a paused relay and a paused owner, which now answer `InDoubt` to the forwarder. A paused owner also repeats no reply from its cache until a new round has been settled.
A client's own server does not ask again for reads, since one that spans the loss is linearizable before it.

**What is left.** A reply that is already in a connection's output cannot be recalled, and a freeze that stops the steady clock cannot be seen. So the refill steps still say to kill silent servers first.

**Tests:** `a_confirmation_that_has_waited_out_a_pause_is_not_passed_on_after_a_loss` and `nor_does_a_relay_or_an_owner_pass_one_on`.
`a_pause_of_this_server_fails_no_request` demands the same `OK`, but its owner now has to answer twice.

**Cost.** A round trip after a pause. A member that was evicted in its pause must rejoin before it can ask, so it may answer `INDOUBT` where it said `OK`.
