# Waits behind other commands

**The problem.** A client that has hung up must take no job. Two testers in turn found workers that did, 20 of 20 each time, with a `BLPOP` in a pipeline behind something that had stalled. Every try but the first already looks at the socket. The first was taken to be fresh.

| What came before it | Why it went out | Cure |
| --- | --- | --- |
| A `SET` for the same group, which was down | Only a backlog's first request was withdrawn | A try is always the last, so that one is looked at. Nor does it follow a run that is under way |
| A wait for another group, which failed after 10 s | The end of a wait makes later commands count as new | Below |
| A `WAIT`, which was held | A connection with a held command is not read, so its end was unseen | Below |

**The rule.** Once a connection's commands have stalled for 100 ms, its next command that may take something is held until the socket has been looked at. The first cure alone was too narrow, and the second tester got past it in a quarter of an hour.

**Not chosen.**

- To look before every first try. That costs each pop a trip to its front, and a client that closes its own side just after sending would get no reply.
- To begin such a command as a sleeper that is due a try. A short timeout could then end it with no try at all, which is a wrong `nil`.

**Cost.** A worker whose last wait was long pays one system call for its next. That was not timed.
