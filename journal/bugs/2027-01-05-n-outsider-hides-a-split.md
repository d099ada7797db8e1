# An outsider's claims could hide a split

**How it showed.** A reviewer of S4 suspected it. In a test, a server of the roster proved a second primary, and an outsider then claimed a few made-up epochs. The member did not stop.
If the outsider claimed the true rival's epoch instead, it took that rival's place in the record of the split, and so became a server that recovery heeds and waits for.

**Cause.** A member kept rival claims by epoch, with room for four, and dropped the lowest. Each held the name of the last server to claim it.

**Fix.** It keeps one claim for each server (`outreach.rs`), so a server can displace only its own. Only admitted servers can send one, and each is dropped once it has been answered.

**Test.** `an_outsiders_claims_neither_hide_a_real_split_nor_put_the_outsider_in_it` failed before the fix.

**Cost.** In a real split each claimant is answered, where one for each epoch was. No format has changed.
