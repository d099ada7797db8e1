# W420. A server gave up the last good copy for a damaged log

**Found by** a model, by reading the cure for [P302](2027-01-09-p302-views-that-overflow.md). It was staged in the simulator, and not with real processes.

**How it showed.** The survivors' applications had fallen many views behind, and their logs had been damaged since they were written. Each dropped its state to load its log, and then set the log aside. The group started again without a sale that every survivor had had in memory.

**Cause.** A log was taken to be readable because no write to it had failed.

**Fix.** The server first reads the whole log, and keeps nothing of it. Only then does it drop its state. If the log is damaged, it sets that aside and keeps the state. After any other error it reads again, and `status` names its disk.

**Tests.** `a_state_in_memory_is_not_given_up_for_a_log_that_is_damaged` and `a_state_in_memory_is_kept_until_its_log_can_be_read`. Both failed before.

**Cost.** That recovery reads the log twice. An application holds one state, so damage between the two readings would still cost this copy.
