# Revoking a key by a list that the authority signs (S302)

## The problem

A key was shut out by deleting its server from every fleet file. A server that was away kept its old file, and so [trusted the thief](bugs/2027-01-09-s300-limits-of-security.md). It could not take a peer's word instead, since one stolen key could then shut out every other.

## The rule

A server refuses any certificate on a list that a trusted authority has signed. It keeps such lists in its data directory, and gives them to each peer with which it shakes hands. It works in fixed fleets too, and sends nothing until a list exists.

| Question | Options | Choice, and why |
| --- | --- | --- |
| What carries the list? | The managed fleet's record. Peers' connections. | The connections. The record reaches only managed fleets, only through the directory, and whoever has the operator token can edit it. The thief has that. |
| Which list counts? | The newest, by its number. All of them. | All. Two operators with different copies of `ca.crl` would otherwise undo each other, and so would two authorities during a change. |
| What is revoked? | One certificate, by its serial number. The server's name. | Both. The authority keeps no record of what it has issued, so a certificate from before a renewal would survive. A name is listed as a serial number made from its hash, so the file stays a standard CRL. |
| Who checks? | rustls, with the lists in its verifier. One test after the handshake. | The latter. rustls knows nothing of names, looks at only one list for each issuer, and cannot end a connection that is open. |

A server's calls to operator ports make the same test, or one with an old copy of the record could take the thief for the controller.

## What remains

A server that meets only the thief cannot learn. Only the certificate's expiry bounds that, and the manual says so. A server that restarts may let the thief in for the moment before it meets another peer. Lists from an intermediate authority are refused.

The test that was expected to fail gave a `Node` a standing without the key, and asked it to shut the key out. That must not happen, as above. `a_server_that_missed_a_keys_revocation_shuts_it_out` replaces it, on real sockets, with the key still in every file and on the roster.
