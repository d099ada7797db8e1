# A retried command was applied twice

**How it showed.** A model tester found it. A counter counted twice after 1,032 other replicas had called, or after a loss and its repair.

**Cause.** A call in doubt was sent again whether or not the ledger could still have its record.

**Fix.** It is sent again only if nothing has been lost since, and too few sessions are newer for its record to be displaced before the view ends. Otherwise it gets `InDoubt`. A watermark that receivers check was considered, but old replicas would apply what new ones refuse.

**Test.** `test_a_call_in_doubt_is_not_sent_again_after_a_loss` failed with the old client. `test_a_call_is_not_sent_again_once_its_record_could_be_displaced` and its Go twin test the bound.

**Cost.** Some calls that would have run once get `InDoubt`.

**The script was replaced.** `known-a11-a-displaced-record-applies-a-command-twice` ran 18 servers through 2,064 view changes, and timed its fault by sleeps, so a crowded machine could not play it. It now sends the other clients' messages through a sidecar, and waits for the command to arrive. It also demands `InDoubt`. It and `known-a14`, which shares the fault, still show their bugs with the client of 0.2.0.
