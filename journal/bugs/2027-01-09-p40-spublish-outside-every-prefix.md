# P40: `SPUBLISH` outside every prefix got `CLUSTERDOWN`

**Found by** a model tester, in a healthy fleet.

**Cause.** The router sent it to a group by its slot, as it does `PUBLISH`. The owner takes a sharded channel for a key, and refused it.

**Fix.** The router places it as a key too. So it gets that key's `ERR`, or finds a group that the file lacks.

**Considered and dropped.** The owner could accept it. But a sharded subscriber follows one group, and the choice by slot depends on each server's file, so two files would lose messages in silence.

**Test.** `operator/spublish-outside-every-prefix-gets-clusterdown`. It demanded no error at all, and now demands that one.
