# A pop behind a slow reply is lost

Found by a model tester of the fixes. 0.4.0 has it too.

**How it shows.** A worker pipelines a write to one group and a `BLPOP` to another. The first group's owner pauses for 2 s. The job is lost if the worker hangs up meanwhile, or if its server is stopped, although no byte of the reply has been written.

**Cause.** `Connection::wait` hands the reply to the outbox once the client has been seen, and forgets the debt. There it is held behind the earlier slot. `end_pops` asks only `awaits_client`, which leaves out held replies, so a stop does not wait either.

**Fix.** The connection holds the reply, and its debt, until every earlier command is answered. Only then does it look at the socket. To start the pop that late would also cure it, but would cost each such pipeline a round.

**Test.** The script of this name.
