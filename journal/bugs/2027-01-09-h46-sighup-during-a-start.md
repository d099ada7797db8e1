# H46: SIGHUP killed a server that was starting

A model tester found it. The handler was installed after the saved states had been checked.

**Fix.** It is installed before the fleet file is read, and a signal that comes during the start leads to a reload afterwards. It costs nothing.

**Test.** `tests/bugs/operator/sighup-kills-a-server-that-is-starting` shows it before the fix and not after.
