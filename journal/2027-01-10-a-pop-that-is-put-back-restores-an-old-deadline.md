# A pop that is put back restores an old deadline

**Found by** a model tester, by reading, and shown on the unchanged programs by `tests/bugs/expiry/a-pop-that-is-put-back-restores-an-old-deadline`.

**How it showed.** A worker popped from a queue with a deadline, and hung up while its server was paused. Another client's `PERSIST`, or `EXPIRE` of an hour, was confirmed, and the last job was popped.
The put-back made the key again with the old deadline. Five later pushes were confirmed, and expired with it. No order of the commands gives that key a deadline, so this breaks the cache's first and ninth promises.
With `CASE=expired`, a job came back after its key's deadline, and with no deadline, since a producer had made the key afresh. In these scenes 0.4.0 puts nothing back, so it loses only the worker's job.

**Cause.** The receipt has the deadline as of the pop. `Loans::note_command` takes `EXPIRE` and `PERSIST` of an existing key for harmless, and `restore` (`putting_back.rs`) gives any key that it creates the receipt's deadline.
It ignores that deadline if the key exists, and a key that the pop emptied makes no `Edit::Expire` to end the loan.

**Fix.** The loan has the key's latest deadline, and a key that is made again gets that. An element whose deadline has passed does not go back, even into a key that has been made afresh, and no later `EXPIRE` saves it. To end the loan at each new deadline would be simpler, but loses the job beside any producer that refreshes one.

**Tests.** That script, and the engine's `what_goes_back_has_its_keys_latest_deadline…`, which has nine orders.
