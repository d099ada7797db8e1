# Cures that are written and not merged

Time ran out before these were merged and tested together. Apply each with `git am -3`. Each conflicts in a few places, mostly where both sides added a field. No independent tester has tried any.

| patch | meant to cure |
| --- | --- |
| `2027-01-09-unmerged-cache.patch` | W35, W36 |
| `2027-01-09-unmerged-finds.patch` | W68, W69, W71. It changes two tests' demands. Run `backups::` and `refill::` afterwards |

`2027-01-09-unmerged-client-finds.patch` has a model tester's scripts for W72 to W75 and H48 to H50. Each showed once against the new clients, with no control. Several are regressions from the clients' cures, which are kept because the old bugs were worse.

Still to do: run `tests/bugs` in CI as expected failures, write tests for N2, N3 and N5, merge the two lists of known issues, and have the merged cures of the cache, the operator's tools and view changes tested independently. The tests and scripts whose demands changed need a second check too.
