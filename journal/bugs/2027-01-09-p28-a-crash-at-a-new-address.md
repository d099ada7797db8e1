# P28: the crash of a server at a new address was not noticed at once

A model tester found it. Writes stopped for 4 s.

**Cause.** The server had called its peers, so none had dialled it or looked it up. At its crash they dialled the old address, which swallowed the dial.

**Fix.** If a server has called from an address that its name did not give, each dial has a lookup beside it, and begins again if the answer has changed. To look up at the call would be too soon, since DNS follows later.

**Tests.** `a_dial_that_an_old_address_swallows_turns_to_the_new_one`, and the script, where writes now stop for 0.01 s.
