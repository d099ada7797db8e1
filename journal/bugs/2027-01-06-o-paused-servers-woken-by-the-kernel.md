# Two tests failed when the shell that had started them ended

**How it showed.** Two of the cache's tests, `overlaps::force_of_a_remembered_group_is_refused_if_…`, failed once in a developer's run in the background. Each had paused a server with SIGSTOP, and each got an answer from it.

**Cause.** The logs of the two paused servers show a reload in the same millisecond, which neither test had asked for. The shell had ended and left the tests' process group an orphan. The kernel sends SIGHUP and SIGCONT to such a group if any of it is stopped.
Starting the tests from a parent that ends after 1.5 s gives the same two failures, and the same reloads.

**Remedy.** Neither the product nor the tests are at fault, and neither has changed. Under `setsid` the tests passed 20 times of 20, and again on one core beside three busy loops. [The guide](../../docs/testing.md) now says how to run tests in the background.
A process group for each server would also prevent it, but then Ctrl-C would leave the servers running.
