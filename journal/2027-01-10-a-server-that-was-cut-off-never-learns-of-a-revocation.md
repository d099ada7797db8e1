# S602. A server that was cut off for two seconds never learnt of a revocation

**Found by** a model tester. The server rejoined its view, and 40 s later the revoked one still sold seats through it.

**Cause.** A peer was told once for each TLS handshake. That is before its hello, so the request could fail at once, and was not repeated.

**Fix.** Each peer has a task that tells it until it answers, with rests that grow to 5 s. A new handshake ends a rest, unless the telling itself caused it, which would spin against a peer that refuses every hello. That replaces the count of failures. A server also tells the 16 that follow it in the fleet, since one that shares no group with it would never be met. To tell all would dial every pair of 600.

**Cost.** None until a key is revoked. After that, each start dials up to 16 more servers, and a dead one is dialled every 5 s.

**Test.** `a-server-that-was-cut-off-never-learns-of-a-revocation`, in both cases.
