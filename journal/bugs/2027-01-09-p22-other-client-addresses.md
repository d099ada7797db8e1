# P22: `reload` accepted a file with other client addresses

A model tester found it. The fingerprint of a file had only names and peer addresses.

**Fix.** A second fingerprint covers `client`. The first is unchanged, so that the command and servers of release 0.2.0 still agree with this build. `http` is left out, since an operator may reach those ports through forwarding.

**Test.** `tests/bugs/operator/reload-accepts-a-file-with-other-client-addresses` shows it before the fix and not after.
