# S609. A removed authority kept its open connections

**Found by** a model tester. 30 s after the manual's three steps, a server with only the old authority's certificate still voted and sold seats.

**Cause.** An open connection was watched for revocation alone. Authorities and dates counted only at a handshake.

**Fix.** One watch on each peer's connection ends it at a revocation, at the certificate's expiry, or when a reload leaves no authority for it. The watch begins before the handshake, so that a reload during one is not missed, and no chain is verified twice otherwise. To close every connection at each reload would have been simpler, but would make 600 servers shake hands again for a new token.

**Cost.** A connection that is older than a renewal is made again once, when the old certificate expires or its authority is removed. A fleet whose certificates all expire now stops at once, where it used to run until its connections broke.

**A regression.** A model tester found that the first fix failed sales 120 ms apart, since every connection of a fleet that had renewed in time was closed in the same second. Such a connection now stays for up to five seconds, while the node dials its replacement. To stagger the closes would still have cut each path for three round trips. A revocation waits for nothing. The test is `renewed-certificates-fail-sales-when-the-old-ones-expire`.

**Tests.** `a-removed-authority-keeps-its-open-connections`, and `a_certificate_that_expires_loses_its_connections_unless_it_has_been_renewed`.
