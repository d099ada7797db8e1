# A server proves the operator token before it is sent it

## The problem

The rule was to be that no token goes to a key before the revocations are known. But a caller cannot know that it knows them. An operator's machine, a new server and one that was away all have the new token and no list, and the thief may be the only one that answers.

| Option | Why not, or why |
| --- | --- |
| Read the data directory too | Cures only the restart. |
| Have the manual copy `ca.crl` everywhere | One forgotten machine gives the fleet away. |
| Ask the others for lists first, and go on whatever they say | Fails when only the thief answers, as after a power cut. |
| The same, and require a majority | `status` and `force` would fail at a lone survivor, which is when they are needed. |
| Put the list in the token's file | Tokens are made by hand, or by a secret store. |
| **Have the server prove the token** | Needs no list and no quorum, since the thief has only the old token. |

## The rule

After the handshake the caller sends an HMAC of a value exported from the TLS session, under its token. The server answers with another, and with its signed lists. Only then does the request follow, with the token as before, so `curl` and browsers are not affected. The caller goes first, so that a stranger gets nothing to test guesses against. ALPN says whether both ends can do this.

A server of 0.4.0 cannot, and a rolling upgrade must reach it. A thief can pose as one. So for such a key the fourth option applies: it and the servers that answer must be a majority of those asked, and two at least if they are seeds. The caller is no witness for itself, or a server that was away would vouch for the thief.

A model tester found that one crash during an upgrade then kept a new server of three from its old controller. So a server keeps the answers for as long as its token is the same: a key that is revoked later was stolen with that token. The test is `one-crash-in-an-upgrade-locks-a-managed-fleet-of-three`.

## What remains

- A server of three that starts on this release while another is down cannot call the third, until that is upgraded too. It serves its groups meanwhile.
- While 0.4.0 is supported, a thief who poses as it gets the token from a caller with no list, if a majority answers and none of those gives it the list. Servers of 0.4.0 give none, so a fleet that is wholly on that release is as exposed as it was. The fallback can go with the next release.
- A new command cannot reach a lone survivor of a 0.4.0 fleet with TLS, or such a fleet by one seed. It says so.
- Applications' Redis libraries prove nothing. The manual has the operator take the address from them first, and no server names a revoked one to them. Writing the test of the whole procedure showed that `SENTINEL SENTINELS` did, for as long as it was on a roster. The test is `sentinel-sends-clients-to-a-revoked-key`.
