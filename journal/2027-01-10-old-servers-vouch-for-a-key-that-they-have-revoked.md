# Old servers vouch for a revoked key

Found by a model tester of the fixes. It is what is left of S601. Open.

**How it shows.** Every server runs 0.4.0 and knows of a revocation. This release's `status`, at a machine with no `ca.crl`, sends the new operator token to a listener that has the revoked key and poses as 0.4.0.

**Cause.** A server of 0.4.0 can neither [prove the token](2027-01-10-proving-the-token.md) nor hand over its list, and still counts as a witness. To refuse such servers would break the rolling upgrade, so the cure is to drop that fallback once 0.4.0 need not be reached.

**Test.** `old-servers-vouch-for-a-key-that-they-have-revoked`, which is expected to fail.
