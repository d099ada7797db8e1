# What the cures since 0.2.0 still owe

[The known issues](../README.md#known-issues) have the open bugs. These are the checks that have not been made. Every tester of a fresh cure has found bugs in it, and four cures were undone for that, so assume that an untested cure has some too.

**The records of orders** now follow [one rule](2027-01-09-one-rule-for-consent.md). `bench/fleet-start` has since run [only on a starved host](2027-01-09-what-the-cures-cost.md), where two first starts of three took 19 and 32 s, for an unknown cause.

**No independent tester has tried:**

- the cures of P24 to P26, P28, P34, P36, H120, H121, H170 and H171, and the two rules that were deleted with P24;
- freeing a log's room after a shrink, and the limit on long keys in format 6;
- an owner's slow disk, the epoch of a `HALT` in a mixed fleet, and `deploy/rollout`.

**Tests that are weaker than they should be.** [The first review](2027-01-09-review-of-changed-tests.md) and [the second](2027-01-09-review-of-changed-tests-2.md) list them. Of the second, these stand:

- None of the simulator's old disks takes the last record of an order.
- The short outside check leaves out the bouts that meet P109.

Many Rust tests were not run without their fix. For most, the bug's script was. Each bug's file has the details. The known issues still have a section with no tests.

**Runs.**

- [A tester's verdicts](2027-01-09-every-promise.md) cover 210 of 344 promises, at 228678b9. [The older promise check](2027-01-09-promise-check.md) still has a rule that is too lenient, and cannot judge durable groups.
- About 50,000 fresh seeds ran, on several commits, and not hundreds of thousands. `--durable --cache` 95101197 fails `recovery` at dad2af4a, and is not traced.
- The full models, the full outside check and all the planted mistakes have not run since these cures. Nothing ran on two cores.
- `hot-churn`, `hot-silent` and `hiccups` were compared with 0.2.0 [only in short runs on a starved host](2027-01-09-what-the-cures-cost.md), and a starved fleet under load not at all, so the cost of the new limit on lag is not known.
- The limits of the peer port and the sidecar are untried.

**Leads.**

- A founder of 0.2.0 also refuses `force` for three disks of five.
- `TestAConfirmedCommandThatPanicsAtAReplayHaltsTheGroupAndStaysInItsLog` got `ErrHalted` once, just after the restart that cures the halt, and not in 124 more runs. By reading, the replica had not yet noticed the kill. The test now waits only for that, as a model reviewer advised. Waiting for the halt to end would have hidden a false one.
