# S605. One script of a user who may only read evicted owner after owner

**Found by** a model tester. A script passed a key of 8 KB 4,000 times, each of which was matched against eight patterns. The request was sent to each next owner, and was never answered.

**Causes, and fixes.**

- Matching against a user's rules was free. Now no check can be called without something to pay it: the request's budget in scripts and listings, and the router's steps for commands, subscriptions, messages and invalidations. A command gets at once what plain prefixes could take. Beyond that it takes turns in its user's share of the server's time, and beyond 25 million it is refused.
- Slots were worked out a byte at a time, several times for each key, and before any clock was read. The checksum now takes 16 bytes at a step, and a script pays for each key that it has placed.
- A request was given up on only while its whole group was silent. Now one whose attempts have been lost for 10 s is given up on too. To go by a request's age alone would have failed a long pipeline at any change of owner.

**Cost.** A command with some 100,000 keys, from a user with many patterns that begin with `*`, is refused.

**A regression.** A model tester found that the first fix starved small reads. All users had one share, plain prefixes could need it, and the oldest connections always got it first. Now each user has its own, and a connection waits after its check, which keeps the order fair. The test is `one-users-batches-starve-anothers-small-reads`. Likewise one user's subscribers could use up a message's steps, and so close another's. Each now gets what plain prefixes could take, as `one-users-subscribers-close-anothers` shows. A subscriber whose user has many patterns that begin with `*` can still be closed so.

**Tests.** `one-script-of-a-reader-evicts-owner-after-owner`, `a-users-long-names-evict-a-server` in four cases, of which `pipeline` only shows that turns starve nobody, and `a_request_that_no_owner_answers_is_given_up_on_although_others_are_answered`.
