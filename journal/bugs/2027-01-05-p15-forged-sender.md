# P15: a member can forge a message's sender

**Still open.**

**How it showed.** With the key of member c, a client at a was handed a message that b had never sent, as b's. docs/security.md said that the holder of a stolen key "cannot speak as another server".

**Cause.** A chunk's sender is one unsigned byte, and TLS says only who passed the chunk on.

**Why no check of the connection can mend it.** Members must pass on each other's chunks. Hubs and rows do so to spread the load, which could be given up. But a flush fetches a *dead* sender's chunks from whoever holds them, and promise 2 needs that.
The receiver then gets the same bytes from c whether b sent them or c made them up. Only a signature by b can tell the two apart. That would cost a signature for every chunk and a check at every receiver, and needs each
member's public key in the view, and keys for fleets without TLS. It is a new protocol, and was not attempted.

**What changed.** docs/security.md now says what is true: a connection cannot pass for another server's, and a member can forge a sender within its own group. That is not a fix.

**Test.** `known_issue_a_member_forges_the_sender_of_a_message` in `viewsync-proto/src/group/flush/tests/repair.rs`.
