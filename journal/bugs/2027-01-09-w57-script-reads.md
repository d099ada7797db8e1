# W57: a key that a script read was never invalidated

**Found by** a model tester, at 106a1f9c. A tracking client's script read a seat that was not in `KEYS`, and heard nothing of its sale.

**Cause.** The router tracked only the keys that a request names.

**Fix.** For a tracked request, the owner puts the keys that its scripts touched in front of the reply, and the router takes them off (`touched.rs`). So the reply cache repeats them too.
A change can overtake that reply, so the router keeps the position of the latest change in each of 1,024 buckets of keys, and invalidates at once if the script may have missed it.
Beyond 256 KiB of keys, the client gets a null invalidation.

**Considered and dropped.** Refusing unnamed keys would break scripts that the manual allows. A null invalidation at the group's next change would empty the near cache at every sale.

**Tests:** `a_key_that_a_script_reads_without_naming_it_is_tracked` and `a_change_that_overtakes_a_scripts_reply_invalidates_the_key_unless_the_script_saw_it`.

**Cost.** A needless invalidation when another key of the same bucket changes during the script's round trip. It holds once the owner runs this build too.
