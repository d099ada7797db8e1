# ioredis 5 hung with the manual's setting

**How it showed.** A model tester found it. A command in flight at a crash never ended.

**Cause.** Version 5 drops such commands in silence, which no server can change.

**Fix.** The manual adds `commandTimeout`.

**Test.** `tests/cache-libraries/node/once.mjs` runs versions 5 and 6. The bug's script passed on a sentence, and now uses the manual's settings.

**Cost.** The error takes two seconds.

**No cure is known** without that setting, and `tests/bugs/clients/ioredis-5-hangs-without-a-timeout` shows it. At a close, the library moves its open commands to a queue that no reply is matched with. Once it is ready again, it discards that queue. A server could fail them only by refusing the new connection, which it cannot tell from any other.
