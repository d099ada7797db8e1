# The client port: transactions, servers among clients, and plain text

## MULTI

**The problem.** `MULTI` and `EXEC` were unknown commands, and whatever lay between them ran. Three failed attempts at one `DECR` through
redis-py's default `pipeline()` took 100 to 97.

**The options.** Refuse `MULTI` and then everything until `EXEC`; or accept `MULTI` and refuse each command in it. We chose the second. A
client that waits for the reply to `MULTI` and gets an error has no reason to send `DISCARD`, and would return a connection that refuses
everything to its pool. The second is also what Redis does with commands that cannot be queued, so clients know it. An empty transaction
is aborted too, where Redis answers an empty array: commands that are shed with `BUSY` or are too large never reach the code that would count them.

## Telling servers from clients

**The problem.** Any client could send `PEER`. 65,536 made-up questions, sent in 0.5 s, made writes through both other servers fail
after 10 s. A flood of made-up batches took a bystander's `SET` from 11 ms to 4 s. And with 2,048 idle clients at one server, 10 of 40 claims
through a restarted peer failed, because its connection counted as one more client.

| option | why not, or why |
| --- | --- |
| a third token, or a port for forwarding | every existing fleet file would need a new key |
| client certificates on the client port | does nothing for fleets on loopback or with `insecure = true` |
| a secret sent through the group | a server forwards to groups that it is not in |
| forwarding over the peers' port | the library would need a second kind of connection, to servers that share no group |
| **dial-back**, as in XMPP | one mechanism for every kind of fleet, with nothing to configure |

Only dial-back was built. It costs one more connection for each pair of processes. It also means that a server must be in the fleet files of those that it forwards to.

Clients could crowd servers out in five ways, and each now has its own answer: places (servers take none), memory for large commands and the
budget for unread replies (servers have their own), the queue of connections not yet admitted (the address with most is displaced first), and
descriptors (fewer clients are let in when the limit is low). A storm from a server's own address, as on loopback, can still displace it while it waits for the call back. It then dials again.

## Plain text

With `[tls]`, the client port took `AUTH` and data in the clear from anywhere. It now goes by where the caller is, as the operator port does,
so `kubectl port-forward` and `ssh -L` need no certificate. `insecure = true` does not lift the rule: fleets set that to do without a
token, and would lose encryption without having asked to.
