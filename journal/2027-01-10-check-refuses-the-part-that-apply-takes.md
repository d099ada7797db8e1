# P619: `check` refused the part that `apply` takes

Found by a model tester of use in the field, on 73ef9f96.

**How it showed.** `check` of a part said "missing field `cluster`", so a part had no dry run.

**Cause.** It loaded its argument as the fleet file.

**Fix.** An argument with no `cluster` or no servers is a part. The fleet is reached by the usual file, and what is examined is the record with the edit made. Trying it as a part only after it fails to load was rejected, since a typing mistake in a whole file would get the wrong error.

**Cost.** None.

**Tests.** `check-refuses-the-part-that-apply-takes`, which also has a part refused.
