# ioredis 5 hung with the manual's setting

**How it showed.** A model tester found it. A command in flight at a crash never ended.

**Cause.** Version 5 drops such commands in silence, which no server can change.

**Fix.** The manual adds `commandTimeout`.

**Test.** `tests/cache-libraries/node/once.mjs` runs versions 5 and 6. The bug's script passed on a sentence, and now uses the manual's settings.

**Cost.** The error takes two seconds.
