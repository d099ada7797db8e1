# P425. A safe group needs `force` after failed writes and a power cut (open)

**Found by** a model tester, in two runs of random faults with real processes.

**How it showed.** Syncs failed in a durable group of four with safe delivery or total order, and then the power was cut. The group waited for `force`. The manual admitted that cost, but the known issues did not list it.

**Cause.** It is the price of the cure for [W51](2027-01-09-w51-lone-founders-replay.md), which [W303](2027-01-09-w303-a-lone-servers-unlogged-send.md) extended to a roster of one. A founder may replay from memory a send that the logs lack. So a log that has lost records, and has confirmed a founder, proves nothing after a crash, until its next checkpoint. It cannot tell whether any application read such a send.

**Fix.** None was tried. The founder could have its replays synced on two disks before it delivers them, which adds a round to the recovery. Without W51's rule, the group could falsely say that nothing was lost.

**Test.** `known_issue_a_safe_group_resumes_after_failed_writes_and_a_power_cut`. It also checks that `force` keeps the committed sale.
