# W30: `reload` succeeded before a group was durable

**Found by** a model tester, on 0.2.0.

**How it showed.** A group of 250 MiB was made durable. `reload` exited with 0, and a crash of all three servers lost it.

**Cause.** `reload` waited for notes, and not for the first checkpoint.

**Fix.** A server reports a group among its `unwritten_notes` until its log has the present view, with the state that leads there.

**Test.** `tests/bugs/operator/known-A3-reload-succeeds-before-a-group-is-durable`.

**Cost.** `reload` takes as long as the slowest checkpoint. [Members that run 0.2.0](2027-01-09-the-operators-commands-beside-0.2.0.md) need another rule.
