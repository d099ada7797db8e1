# W635: the Java example emptied itself, and forgot a loss

Found by a model tester of the clients, on 73ef9f96.

**How it showed.** One `SEND g hello` made all three members leave unsaved. Separately, a map that had halted after a loss sold A1 again once two programs had restarted.

**Cause.** `receive` threw at a message that it could not read, against the library's own rule. The halt was a field outside the state, and a later epoch says `nothing-lost`.

**Fix.** A stray message is ignored. The halt is the state's last byte, which an older state lacks and an older program does not read. It is also broadcast, because a durable group's log replays messages and not views, so a checkpoint from before the view would lose it.

**Tests.** `one-stray-message-empties-the-java-map`, in both cases, and `the-java-map-forgets-a-loss-at-a-restart-and-sells-again`. No test covers the broadcast.
