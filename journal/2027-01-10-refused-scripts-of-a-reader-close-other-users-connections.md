# A reader's refused scripts closed other users' connections

**Found by** a model tester of the change that keeps a connection's scripts. 0.4.0 does not have it.

**How it showed.** A user with only `read` sent 72 MB of `EVAL`, and got `NOPERM` for each. The shop's next `EVALSHA` got `NOSCRIPT`, and was closed.

**Cause.** A text was kept before the check of permissions, so it took a part of the 64 MiB that all connections share.

**Fix.** A text is kept only for a user who may run scripts. It costs nothing. Keeping it only after the whole check would be wrong:
a library counts on a script that was refused for its keys.

**What is left.** A user with `script` can still push out the texts of others. A share for each user would stop that.

**Test.** The script of this name.
