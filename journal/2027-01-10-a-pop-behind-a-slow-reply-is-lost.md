# A pop behind a slow reply is lost

Found by a model tester of the fixes. 0.4.0 has it too. Open.

**How it shows.** A worker pipelines a write to one group and a `BLPOP` to another. The first group's owner pauses for 2 s. The job is lost if the worker hangs up meanwhile, or if its server is stopped, although no byte of the reply has been written.

**Cause.** `Connection::wait` hands the reply to the outbox once the client has been seen, and forgets the debt. There it is held behind the earlier slot. `end_pops` asks only `awaits_client`, which leaves out held replies, so a stop does not wait either.

**To try.** Start a pop, or hand its reply over, only once the outbox is settled.

**Test.** The script of this name, which is expected to fail.
