# A server set its own log aside if that outgrew its budget

**Found by** a model that read the code. Its tests were not run without the fix.

**How it showed.** A server that restarted with a lower `group_budget_mib` set a good log aside, if that held more unsettled decisions than the new budget and 32 MiB.

**Cause.** The audit that guards against a faulty sender or donor also judged a load. It resigned, and a resignation during a load counts as a refusal of the file.

**Fix.** From a load until the next view, nothing is audited. What a server stored had passed the audit when it arrived.

**Tests.** `a_server_loads_its_own_unsettled_decisions_although_its_budget_has_been_lowered` in `crates/viewsync/tests/sockets/owners.rs`, and `logs_that_outgrow_the_budget_are_taken_only_from_the_servers_own_disk` in viewsync-owners.

**Cost, and what is left.** Such a load takes the memory that the old budget allowed.
