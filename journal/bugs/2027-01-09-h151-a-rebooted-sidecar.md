# H151. A replica took 30 s to notice that its sidecar's machine had rebooted

**How it showed.** A model tester saw it in Python. Go had it too.

**Cause.** A replica that waits for events sends nothing, and both Redis libraries first probe after 30 s.

**Fix.** An idle connection is probed each second. A silent machine is given up on after 30 probes.

**Test.** `tests/bugs/clients/a-replica-is-slow-to-notice-that-its-sidecars-machine-rebooted`.

**Cost.** Two small packets a second for each idle connection.
