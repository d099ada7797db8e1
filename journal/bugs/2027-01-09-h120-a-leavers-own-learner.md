# H120: a leaver did not admit its own slow learner

A model tester of H61's cure found it. The stop took 20 s, and then left two servers of three with no primary.

**Cause.** Only the member that stayed admitted a learner however slow it was. This learner had chosen the leaver as its donor before the signal.

**Fix.** The leaver does so too.

**Test.** `tests/bugs/slow/a-leaver-does-not-admit-its-own-slow-learner`, which failed six runs of six.
