# P275: `status` said `ok` while long keys got `OOM`

**Found by** a model tester, in a group of format 6 that had reached its limit on repeated keys.

**Cause.** Health looked only at the limit on data.

**Fix.** The group is `failing` within 128 KiB of either limit, and says how to lift this one.

**Test.** `operator/status-says-ok-while-long-keys-get-oom` failed before. There is no cost.
