# What the cures since 0.2.0 still owe

[The known issues](../README.md#known-issues) have the open bugs. These are the checks that have not been made. Every tester of a fresh cure has found bugs in it, and five cures were undone for that, so assume that an untested cure has some too.

**Cures that are left to try:** the rest of [W332](bugs/2027-01-09-w332-a-commands-time-took-the-local-zone.md), H482, H483, and the regressions from 0.2.0: P333, P224 and P202.

**A fleet's first start** was [much slower on a starved host](2027-01-09-what-the-cures-cost.md), and a little on a quiet one. The cause is not traced.

**No independent tester has tried:**

- the last mends of P241, P244, P332, W334 and W336, and of an order for many groups on a slow disk;
- `deploy/rollout`, and warrants under TLS.

**Tests that are weaker than they should be.** [The first review](2027-01-09-review-of-changed-tests.md), [the second](2027-01-09-review-of-changed-tests-2.md) and [the third](2027-01-09-review-of-changed-tests-3.md) list them. Beside the third's, these stand:

- None of the simulator's old disks takes the last record of an order.
- The short outside check still leaves out the bouts that met P109, which is cured.

Many Rust tests were not run without their fix. For most, the bug's script was. Each bug's file has the details.

**Runs.**

- [A tester's verdicts](2027-01-09-every-promise-2.md) cover 253 of 344 promises, at 0dbc9934. [The older promise check](2027-01-09-promise-check.md) cannot judge durable groups.
- Tens of thousands of fresh seeds have run on each of several commits, and not hundreds of thousands on one.
- [The full set of the models](2027-01-09-acceptors-in-every-search.md) ran only in part. No model has the rules of W300, W303 or warrants.
- The full outside check and all the planted mistakes have not run since these cures, nor the original scripts of the first 104 bugs. Nothing ran on two cores.
- `hot-churn`, `hot-silent` and `hiccups` were compared with 0.2.0 only in short runs on a starved host, and a starved fleet under load not at all.
- The peer port's limits on bytes are untried under TLS.

**Leads.**

- `--durable` 120001846 failed `one-epoch` through two rolled-back disks, and was then dealt anew. Plain 130003021 and `--durable` 120001850 also failed on 0dbc9934.
- At 600 servers, every census asks the same half of the fleet at once.
- A Python or Go read can show a later command that is not yet confirmed, and that the group then loses with a halt.
