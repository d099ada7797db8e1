# A pop that is put back undoes a persist

Found by a model tester, by reading. 0.4.0 puts nothing back in this scene, so it loses only the worker's job.

**How it shows.** A pop empties a queue that has a deadline, and its worker hangs up. A producer pushes and sends `PERSIST`, which answers 0. After an `LPOP` the first job is put back, with the old deadline. Five later pushes are confirmed, and expire with it. Neither a pop and a push, nor no pop at all, leaves that key a deadline. This breaks the cache's first and ninth promises.

**Cause.** A loan learns of a deadline only from an `Edit::Deadline`. `Loans::are_ended_by` takes `PERSIST` of an existing key for harmless, but one that finds no deadline makes no edit. By reading, `EXPIRE` with `XX` or `GT` is missed likewise.

**Fix.** This was the third bug in one piece of logic, which weighed the receipt's deadline against the loan's, so as to act as if there had been no pop. But clients have seen the key vanish, and act on that. One rule replaces it: **a loan has the deadline that its key has, or had when it was last emptied, and ends when that passes.** A key that is made afresh has none, so nor has its loan. The receipt's deadline and `is_deadline_given` are gone.

| Option that was not built | Why not |
| --- | --- |
| Let `PERSIST` tell the loan, edit or not | It is one more case. `TTL` also shows a client that there is no deadline. |
| Never give a deadline back | A key that nobody has touched would stay for good. |
| End the loan when the key is made afresh | It loses the job beside any busy producer. |

**Cost.** An element that goes back to a key that was made afresh before its old deadline can outlive that deadline, as any push would. That was already so if it went back in time. One story of `what_goes_back_has_its_keys_latest_deadline…` now expects this. A put-back after the deadline is refused and logged, where it was answered `OK`.

**Tests.** The script of this name. The engine's `a_put_back_changes_no_deadline…` compares 2,000 random stories, of lists and sorted sets, with a plain model.
