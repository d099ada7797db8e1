# H30: runaway scripts in several groups got a server evicted

**Found by** a model tester, on 0.2.0.

**How it showed.** One pipeline had a runaway script for each of seven groups with one owner. That server was evicted from up to all 18 of its groups.

**Cause.** Each group rationed long requests for itself, and one turn of the server polled every group. So the scripts ran back to back, while the server sent nothing.

**Fix.** A server has one line of long requests for all its groups. And a turn polls no more groups after 10 ms, and the next goes on from there, which covers many requests that are each too short for that line.

**Test.** `runaway_scripts_in_many_groups_do_not_run_back_to_back`, and the script in `tests/bugs/recovery`. Both failed before the fix.

**Cost.** A request of a few milliseconds now waits in line behind other groups' runaway scripts, as it did behind its own group's.
