# Waits behind other commands

**The problem.** A client that has hung up must take no job. Three testers in turn found workers that did, 20 of 20 each time, with a `BLPOP` in a pipeline behind something that had stalled. Every try but the first already looks at the socket. The first was taken to be fresh.

| What came before it | Why it went out | Cure |
| --- | --- | --- |
| A `SET` for the same group, which was down | Only a backlog's first request was withdrawn | A try is always the last, so that one is looked at. Nor does it follow a run that is under way |
| A wait for another group, which failed after 10 s | The end of a wait makes later commands count as new | Below |
| A `WAIT`, which was held | A connection with a held command is not read, so its end was unseen | Below |
| A pause of the server itself, or fifty stalls of 40 ms | Neither counted as a stall | Below |

**The rule.** Every try that may take something waits for a look at the socket, the first too. No timer is left.

**What failed.** The first cure was too narrow. The second looked only after a stall of 100 ms, so that a client which closes its own side just after sending would still get its reply. Each was got past within a quarter of an hour, and the second also cost such a client its reply after any old wait.

**Not chosen.** To begin such a command as a sleeper that is due a try. A short timeout could then end it with no try at all, which is a wrong `nil`.

**Cost.** Each blocking pop pays one system call, and a trip to its front if it has one. That was not timed. A client that closes only its own side may get no reply, where Redis would give one if the element were there. It then takes nothing. The tester's script that demanded the reply now demands that.
