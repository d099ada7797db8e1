# W62: in a script, `KEYS` and `FLUSHDB` covered one group

**Found by** a model tester, on 0.2.0.

**How it showed.** With two groups, a script that deleted by `KEYS`, or called `FLUSHDB`, answered `OK` and left half of the keys.

**Cause.** A script's commands were checked by their keys, and these have none.

**Fix.** A command for every group runs in a script only if no other group can hold a key that it concerns. Otherwise the script gets `CROSSSLOT`, and has no effect. Refusing all such commands was rejected: `KEYS gala:*` is right in the group with that prefix, as is `KEYS {gala}*`, and anything in a fleet of one group.

**Test.** `a_script_lists_counts_or_flushes_keys_only_if_its_group_has_them_all`, and the script in `tests/bugs/cache`. Both failed before the fix.

**Cost.** A script that meant to flush or count only its own group must now list by that group's prefix.

An owner that had missed the reload which added a second group still let such a script through. [W59's cure](2027-01-09-w59-missed-reload.md#its-corners) covers that.
