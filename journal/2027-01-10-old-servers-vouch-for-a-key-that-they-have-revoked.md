# Old servers vouch for a revoked key

Found by a model tester of the fixes. It is what is left of S601.

**How it shows.** Every server runs 0.4.0 and knows of a revocation. This release's `status`, at a machine with no `ca.crl`, sends the new operator token to a listener that has the revoked key and poses as 0.4.0.

**Cause.** A server of 0.4.0 can neither [prove the token](2027-01-10-proving-the-token.md) nor hand over its list, and still counts as a witness.

**What cannot be done.** 0.4.0 answers only its probes without the token, and checks its lists only after a handshake with the revoked key itself. So to a caller with no list, a true old server and a thief look alike until one has been given the token. The choice is between that risk and a refusal.

**Fix.** A command counts old witnesses only beside one that has proved the token, and so has handed over its lists. A mere greeting is not enough, since the thief can greet on one connection and pose as old on the next. Two callers need no such witness: a command where `ca.key` is, since the lists are made there, and a running server, whose old peers tell it.

| Other option | Why not |
| --- | --- |
| Give the token to one old server at random, and ask it about the rest | The thief is that one, once in as many runs as there are servers. |
| Excuse any caller that has a `ca.crl` | It may lack the latest revocation. |
| Excuse nobody | The first upgraded server could not report to its controller. |

**Cost.** With TLS and a fleet that is wholly on 0.4.0, this release's command works only where `ca.key` is, and a new server cannot join by `--seed`, until one server is upgraded. The refusal says so.

**Left.** A machine that has `ca.key` without its `ca.crl` is still deceived, as a model tester pointed out. It looks like one that has never revoked, and to refuse it would shut this release out of every fleet of 0.4.0 with TLS. The script as it was shows that, as `the-authoritys-key-without-its-list-trusts-old-servers`. A witness that was away at the revocation has no list to give, and an erased server can call before its peers have told it. 0.4.0's own command sends the token to anybody.

**Test.** `old-servers-vouch-for-a-key-that-they-have-revoked`, also with `CASE=greeting`. Its second operator no longer has a copy of `ca.key`, which the manual gives to nobody. It used to demand that old servers answer that operator, which no cure can allow. It now demands the refusal's words, and that both ways out work.
