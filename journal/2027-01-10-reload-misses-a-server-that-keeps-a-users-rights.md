# S607. `reload` succeeded while a server kept a user's old rights

**Found by** a model tester. A user lost `write` and `flush`, one server of a managed fleet missed the file, and the user flushed every seat there.

**Cause.** Users were compared only as part of the whole file, and a managed fleet skips that comparison, since its record has the rest.

**Fix.** Each server also answers with a fingerprint of its users and their rights, which `reload` compares in every fleet. To put the users in the record would end such differences, but it is a new format, and their tokens would still be files.

**What remains.** A server of 0.4.0 gives no such fingerprint, so in a managed fleet it is not checked until it is upgraded.

**Test.** `reload-misses-a-server-that-keeps-a-users-rights`.
