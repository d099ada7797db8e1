# Retiring a server that still runs

**The problem.** A group's three servers were cut off. `remove` said that its keys would be free once they were retired, and `retire` took 10 s of silence for death.
That ended the tombstone, so the servers were never offered it when the cut healed. A new group took the prefix, both sold 100 of 100 seats, and `status` exited with 0.
`tests/bugs/managed/retire-frees-the-keys-of-a-running-group` plays it.

**The rule.** Silence does not end a tombstone. The controller refuses to retire a server that one awaits, unless the operator adds `--erased`, the word that `force` takes for servers that cannot be fenced.
The check is in the controller, and not in the command, because a removal can arrive while `retire` waits. `--yes` does not imply it.

**Other options.**

- A retired server stops when it hears of it. That is no cure alone: while the cut lasts, it hears nothing and sells. It limits the harm of a false `--erased`, and was built afterwards. A server that no controller will hear asks its peers for a newer copy, syncs that, and exits if it is retired there. A flag in the controller's refusal would have been shorter, but a supervisor would restart the server, which would sell until it heard again. Nor would it hear at all once the directory had moved. `a-retired-server-goes-on-selling` plays it.
- Keep the tombstone until the server itself answers. Then a dead server holds a name and its keys for good.
- A sharper prompt. Scripts pass `--yes`, and would never see it.

**What remains.** A false `--erased` still sells seats twice, unreported, while the cut lasts. docs/promises.md lists it among the assumptions.
