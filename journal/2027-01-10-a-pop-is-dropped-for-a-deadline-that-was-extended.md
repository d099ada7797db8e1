# A pop is dropped for a deadline that was extended

Found by a model tester, by reading. 0.4.0 loses the job too, since it puts nothing back in this scene.

**How it shows.** A worker pops and hangs up while its server is paused. An `EXPIRE` of an hour is confirmed. Another worker empties the queue, and takes one more job by `BLPOP`. After the old deadline the first job is gone, and nothing is logged. [The manual](../docs/cache-clients.md#streams-and-blocking-commands) lists no such exception.

**Cause.** `Loan::extended_to` clears `is_deadline_given` at a pop from a key that was made afresh. `deadline_of` then goes by the receipt's deadline, which had been replaced, and `restore` answers `OK` without pushing.

**Fix.** [One rule for a loan's deadline](2027-01-10-a-pop-that-is-put-back-undoes-a-persist.md), by which a receipt has none. What has expired is refused, which the client's server logs.

**Tests.** The script of this name, and that entry's model.
