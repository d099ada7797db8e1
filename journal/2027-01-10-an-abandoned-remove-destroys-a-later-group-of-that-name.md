# An abandoned REMOVE destroys a later group of that name

Found by a model tester. A `REMOVE` at a sidecar that was cut off or frozen outlived its client, and destroyed the next group of that name, with 100 stable sends.

**Cause.** The removal named a mark, but read it only after it had waited for the newest record. Naming the group's basis did not help, for the same reason.

**Fix.** A connection keeps the version that its server had when it opened, or when it last had an answer to `CREATE` or `REMOVE`. A `REMOVE` spares a group that was created after that version, or any created group if the generation differs. Otherwise it names that group's mark, as before. `GroupAdmin::remove_group` uses the version at its call. No message or format changes.

**Options not taken.** The version at the time of reading the command, since a frozen server reads it late. Ending the work at a hang-up, since that may never arrive.

**Cost.** A long-lived connection gets one `ERR` for a group that was created elsewhere meanwhile, and must ask again.

**Left, by reading.** A `REMOVE` that is sent behind an unanswered `CREATE` or `REMOVE`, and read only after that has been answered, is judged by the later version. An abandoned `CREATE` can still take effect late, which destroys nothing.

**Tests.** `tests/bugs/managed/an-abandoned-remove-destroys-a-later-group-of-that-name`, and `the_sidecars_operator_creates_and_removes_groups`.
