# S601. The steps for a stolen key sent the new operator token to that key

**Found by** a model tester. Each managed server, as it started, called the revoked server's old address with the new token. So did any command on a machine with only `ca.pem`, and any new or erased server.

**Cause.** A caller sent its token to any key that its own `ca.crl` did not list. The start did not even read the lists in the data directory.

**Fix.** See [the design](2027-01-10-proving-the-token.md). A server proves that it has the token before it is sent it. `read_revocations` is the one reader for servers and commands. A starting server also asks up to 15 others before it opens any port. `restore` sends the token to a client port only if that has the certificate of the proven operator port. `revoke` looks for the fleet again once it has signed, since its first record may be the thief's.

**Cost.** One more round trip for each request to an operator port with TLS. A start with TLS waits up to half a second if a server that it asks is silent.

**Tests.** `a-restart-hands-the-new-token-to-a-revoked-key` in both cases, and `a-stolen-key-gets-no-token-and-no-write`, which plays the whole procedure.
