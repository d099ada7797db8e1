# S608. `SCAN` told a user the names of others' keys

**Found by** a model tester, who named 20 of 20 vouchers from the cursors of `SCAN ... COUNT 1`.

**Cause.** A cursor was 40 bits of a public hash of the next key, whoever's that was.

**Fix.** For a user without every key, a page ends at one of its own keys. If too few are among the next 2,000 or so, it ends at a distance that is worked out from the number of keys, rounded to a power of two. `INFO` gives that number anyway.

**Options.** A secret hash would change the order of stored data. To encrypt the cursor needs a key that every server shares, and the empty pages would still locate each key. To stop after a fixed number of keys, and round, leaks those that lie at a boundary.

**Cost.** Such a user's page looks at up to 2,000 keys or so, and its scan needs fewer pages.

**Tests.** `scan-tells-a-user-the-keys-of-others`, and `a_users_scan_gives_each_of_its_keys_once_and_depends_on_no_others_name`.
