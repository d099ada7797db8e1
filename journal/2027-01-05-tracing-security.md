# Tracing what the security review only suspected

Each of these ended as a bug with a test, or with the evidence that it is none.

| suspicion | outcome |
| --- | --- |
| Relay passes can be predicted. | **A bug**, [now fixed](bugs/2027-01-05-n-predictable-relay-passes.md). |
| A correct flush may hold two largest chunks for each sender. | **A bug**, which `a_true_cut_of_two_large_chunks_from_each_sender_is_fetched_within_a_small_budget` shows. [The first of the two is now freed](bugs/2027-01-05-p12-offered-chunks.md). |
| `PassOn` to made-up names leaves an entry in `Problems` for each. | **No longer**: a question is passed on only to a member, and 100,000 such names took a real server from 11 to 12 MiB. But answers to lookups could do the same, [which is now bounded](bugs/2027-01-05-n-made-up-names.md). |
| A sidecar's client that pipelines over 4 MiB of `NEXT` and goes away is not noticed. | **It was [H7](bugs/2027-01-05-h7-close-is-not-seen-while-a-command-waits.md).** With real processes, its seat was free after 0.03 s. With three times as many commands, which fill the server's socket, it was still held after 45 s until H7's remainder was fixed, and is now free after 7 s. |
| The client port counts strangers by whole IPv6 address. | **A bug.** One host could displace every other caller before it had authenticated. It now counts by /64, as the other ports do. `a_storm_from_the_addresses_of_one_ipv6_host_displaces_only_itself` fails without that. It costs nothing. |

## docs/security.md, sentence by sentence

An independent reviewer read it against the code. These were also tried on three cache servers with TLS, and held: a dry run whose paths are all named pipes opens none; a peer that offers only TLS 1.2 is refused; plain text from another
address runs no command at the client port, and gets 403 at the operator's; a made-up pass is hung up on; an unfinished handshake is closed after 16 s; and the checksum of a token is not taken for the token.

Three sentences were not true.

- A stranger at the operator port had [ten seconds, and not five](bugs/2027-01-05-s8-stranger-closes-operators-connections.md). The code was mended.
- A cache that could not read a snapshot did not always halt: [it could serve with no keys](bugs/2027-01-05-n-snapshot-without-logs.md). The code was mended.
- The steps for revoking a key left a thief's open connections at the client port working, the operator's among them, after both tokens had been changed. That clients stay in through a change of token is promised in
  docs/sidecar.md, and a sidecar's client would lose its place otherwise. So the steps now end with a restart of each server.

The sentences on servers on no roster, and the limits of channels, were at first only read. A later reviewer tried them on four cache servers with TLS.

- A server on no roster sent each member `Learn`, `Relearn`, `Fetch`, `Superseded`, `Gone`, `Behind`, a flush's `Prepare`, `Check`, `Wish`, a forged `Decided`, word of a later view, a rival's `Claim`, `Split` and `Seek`. The connection stayed open, so all were understood. It got no data, and the view did not change.
- 300 MiB of one-way messages, to each of the cache's channel, that of `Owners` and one that nobody had opened, left the server at 14 MiB. A peer that asked and never read lost its connection after 224,000 questions, with the server at 37 MiB.
- What a caller can do to a server with no primary was [worse than the document said](bugs/2027-01-05-s4-outsider-stops-a-group.md#a-server-that-remembers-the-group-follows-no-caller), and [an answer to a lookup](bugs/2027-01-05-n-made-up-names.md) could keep a cache busy. Both were mended.

## Attempts to break it

An independent reviewer reran the review's fifteen scripts. Only the [forged sender](../docs/known-issues.md) showed. The rest was only read.

- **The restart in the steps for revoking a key weakens no promise.** What was promised is that connections made with the *key* are closed, and they still are without a restart. That clients which have shown a *token* stay in was already promised in docs/sidecar.md.
- Counting by /64 does not merge IPv4 callers on a socket for both families, since their addresses are made canonical first.
- The one deadline at the operator port, and keeping one rival claim for each server, showed no fault. Two primaries still prove a split with one exchange between two of their servers.
