# A split answered one `BRPOP` twice, and confirmed a sold seat (W602)

**Found by** a model tester who ran workers and buyers through an operator's moves.

**How it showed.** A `split` parted the two queues of a waiting `BRPOP`. The connection got two errors for it, and from then on the
reply of the command before. Its claim of a sold seat got `OK`, at 40 of 40 connections.

**Cause.** A waiter looks at its keys with `EXISTS`, which a move may divide between groups. The waiter took one part's reply for the
whole, and withheld it. The join of the parts then failed, its error went to the client, and the wait went on.

**Fix.** A probe stands for its command, so it is not divided, and the command ends with one `CROSSSLOT`.

The kind is closed in the outbox, which every reply passes. A command that starts is owed one reply. An answer or a reserved slot pays
that, and a slot whose reply is withheld owes it again. A payment with no debt, or a new command with the last unpaid, ends all output
and closes the connection with an error in the log. `SUBSCRIBE` and its kin say that their pushes are their answer.

**Options.** Joining the parts before the waiter sees them would also work, but the next try could only get `CROSSSLOT`. Counting
replies at the socket would need a parser for pushes, and would notice an extra reply only after it had been written.

**Cost.** Two flags for each connection.

**Tests.** `tests/bugs/answers/a-split-answers-one-brpop-twice-and-confirms-a-sold-seat`, the router's
`a_waiter_whose_keys_are_parted_while_it_probes_is_answered_once`, and the outbox's own.
