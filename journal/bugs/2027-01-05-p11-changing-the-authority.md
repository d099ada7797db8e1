# P11: changing the authority as documented locked OpenSSL clients out

**How it showed.** With the new authority appended to `ca.pem`, `viewsync certs --renew` made certificates that rustls accepted and OpenSSL did not.

**Cause.** It signed with `ca.key`, but took the issuer's key identifier from the first certificate in `ca.pem`, which was the old authority's.

**Fix.** `Authority::load` takes the certificate whose public key is that of `ca.key`, and refuses if there is none.

**Test.** `certificates_name_the_authority_whose_key_signs_them_wherever_it_is_in_the_file`.

**Cost.** None.

## Attempts to break it

An independent reviewer read the fix, and reran the review's reproduction, which no longer shows the bug. Nothing was found.
