# A long pipeline hid a hang-up (W626)

**Found by** a model tester of waits. The manual's limit was then lowered from 1 MiB to 100 KB, and the system left as it was.

**How it showed.** Workers at a paused server sent a `BLPOP` and 500 KB, and hung up. When it woke, it popped 20 of 20 jobs for them.
With the owner paused instead, pops that were on their way lost their jobs too.

**Causes.** A hang-up travels behind the data, so a full socket keeps it out, and the look before a try saw an open connection.
And nothing looked again between the try and its reply.

**Fix.** There are two parts, and one state machine now makes every look (`presence.rs`).

1. If the socket may have been full, and anything follows the command, the server reads on. A look counts once no input has come for
   200 ms, or 1 MiB is behind the command. Input that trickles on for 2 s after a full socket is taken for new.
2. A pop's reply waits for one more look. If the client has gone, the elements are pushed back at the same end, or added with `ZADD NX`.
   A connection that its driver has closed lasts until then.

| option | why not |
| --- | --- |
| A receive buffer of 1 MiB | The kernel's usual limit is 208 KB. |
| Ask the kernel about the far end | It knows only of clients on the same machine. |
| Look only at an empty socket | Across a network it is empty for a round trip after each read. |
| Reserve the element at the owner | It needs a new kind of edit, and a timer for a router that dies. |
| Probe just before each try | It costs every pop a round, and the owner can still stall in between. |

**Cost.** Each blocking pop that gets something pays one more system call, and a trip to its front if it has one. That was lost in the
noise: 0.75 to 0.84 ms a pop, against 0.99 to 1.97 before. A blocking command with 32 KiB behind it waits 0.2 to 0.3 s longer for its first try.

**What is left.** Others see the element go and return, and a list that was emptied has lost its deadline. An element is still lost with
`INDOUBT`, with its server, if the push back is refused, or if the client dies after the last look. Clients acknowledge nothing.

**Tests.** The script of this name, with its cases, the router's `tests/blocking`, and `whatever_a_pop_takes_can_be_put_back_as_it_was`.
