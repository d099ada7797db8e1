# What the cures since 0.2.0 still owe

[The known issues](../docs/known-issues.md) have the open bugs, and [the last checks](2027-01-09-the-last-checks.md) have what was run. Every tester of a fresh cure has found bugs in it, so assume that an untested cure has some too.

**Cures that are left to try:** the rest of [W332](bugs/2027-01-09-w332-a-commands-time-took-the-local-zone.md), W468 and W502. Then the regressions from 0.2.0: H482, H483, H466, H467, H221 and P224.

**A fleet's first start** was [much slower on a starved host](2027-01-09-what-the-cures-cost.md), and a little on a quiet one. The cause is not traced.

**No independent tester has tried** the last mend of W482, P501, W420 or P442 with real processes, or `deploy/rollout`.

**Tests that are weaker than they should be.** [The first review](2027-01-09-review-of-changed-tests.md), [the second](2027-01-09-review-of-changed-tests-2.md), [the third](2027-01-09-review-of-changed-tests-3.md) and [the last](2027-01-09-the-last-checks.md#changed-tests) list them. Five of the third's nine have been made stricter again. P442, P443 and W502 have only seeds as tests.

Many Rust tests were not run without their fix. For most, the bug's script was. Each bug's file has the details.

**Runs.**

- 134 of 344 promises were not judged after the last fixes. [An earlier tester](2027-01-09-every-promise-2.md) judged 253.
- No model has the rules of W300, W303, W500 or warrants. The model's `votes_name` is slightly stronger than the code.
- The outside check did not run at its full length, and the whole of `./test` never ran on two cores.
- `hot-churn`, `hot-silent` and `hiccups` were compared with 0.2.0 only in short runs on a starved host, and a starved fleet under load not at all.
- The peer port's limits on bytes are untried under TLS.

**Leads.**

- `--durable` 160226002 and 160192344 fail checks of safety at 7148a7b3.
- At 600 servers, every census asks the same half of the fleet at once.
- A Python or Go read can show a later command that is not yet confirmed, and that the group then loses with a halt.
- A lost warning and replies that take over 200 ms may bring back W337. Commands are not checked for W482.
- A server may stall once after an order for many groups, and once at each start (H405).
- Leaving stopped servers out of the file, as `init` advises, may bring back W59 if they return with old files.
- `deploy/rollout` cannot upgrade a halted group of 0.2.0, although `restore` demands that.
- Room for a checkpoint goes by the bytes appended, so a state that outgrows its log may lack it.
- After one edit of every peer address, the first restarted server was not ready in 30 s.
