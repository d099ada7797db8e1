# One `PermissionError` in `apply` destroyed a group

**How it showed.** A model tester found it. Every Python replica dropped its state. A durable group replayed the command for ever.

**Cause.** Any `OSError` or `MemoryError` was taken for a local fault, and the member left to get another's state. All did so at once.

**Fix.** Every exception is a rejection. One that can come from the machine is also a doubt in the ledger: the replica answers nothing until the other members, asked by `CALL`, say that they rejected it too. If one applied it, the replica stops, and rejoins only if a majority has a sound copy. Plain rejection was considered and dropped, since a replica that alone ran out of memory would differ in silence.

**Test.** `test_any_error_that_every_member_meets_is_a_rejection` and `test_a_member_that_alone_fails_takes_the_state_of_the_others` failed with the old client.

**Cost.** A round trip after such an error. A client of 0.2.0 does not reply, so the doubt stays while one is a member. If the only member that applied a command dies before it is asked, the others take the command for rejected.
