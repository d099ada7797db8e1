# Naming two processes under one name

**The problem.** Every promise assumes that two processes never run under one server's name. A peer took each new hello for a restart, so the two
replaced each other's connection for ever, and nothing said why.

- *Report a process that speaks after it was counted as ended.* Not built. A dead process's hello can wait in a socket until its successor has connected,
  and a firewall's refusal also counts a living process as ended.
- *Report after several alternations.* Not built. It needs a threshold, and a crash loop behind a slow link could still reach it.
- **Report when the two lives are proved to overlap.** Chosen. A hello shows that a process had started. Any byte after it shows that the process had read our
  hello, and so was alive when we sent that. Both times are on our own clock, and nothing new goes on the wire.

The simulator, which restarts servers behind cuts and pauses, fails any run in which the error is logged.
