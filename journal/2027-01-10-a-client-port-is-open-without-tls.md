# S610. A client port opened to the network with no TLS

**Found by** a model tester. With its peers on the loopback address and a client token, a server took that token in plain text from the network, and `check` found no fault.

**Cause.** The client port asked only for a token. It relied on the peer port to ask for TLS, which one on the loopback address does not.

**Fix.** One test, for the start and for each reload, requires both off the loopback address, as the operator port's does. `check` says the same. The manual now says what each port needs, since an operator token was never required of a server with no open operator port.

**Cost.** Such a fleet no longer starts until it has `[tls]` or `insecure = true`.

**Test.** `a-client-port-is-open-without-tls`.
