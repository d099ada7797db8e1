# S3: a key that was revoked as the manual says still read and overwrote seats

**How it showed.** Fifteen seconds after the reload, in three ways. The thief had a cache pass questions on to itself, or kept asking about a group with no primary, and in both cases
a new connection was let in. Or it listened at its old address, where a cache outside the group dialled it from an old route and resold 7 of 40 seats.

**Cause.** The handshake admitted any name in the table of peers, which holds whoever was lately called or asked. Addresses were kept for ever.

**Fix.** `link/admission.rs` now decides, and nothing that a server says of itself keeps it in.

- A name that a reload drops is *barred*: it is not let in, dialled or asked, and `address_of` does not give it. A file lifts that, and so does an agreed roster: one of this server's own, or
  that of a primary as another server of the file reports it. The newcomer of an edit that also deletes a server needs the latter.
- A call is taken from the file's servers and from those that a group needs. That the application has messages for a server no longer counts.
- The survey asks a caller back only if this server's file or rosters list it. It still asks whomever the answers name.
- A reload forgets the addresses that lookups introduced, since it cannot tell whether it is meant to revoke one of them.

The barred names are not written to disk. After a restart the second and third rules, and the lack of an address, keep the key out. What is left is a server whose own note, or whose peer's note or file
during a recovery, still names it. docs/security.md says so.

**Tests.** `viewsync-proto/src/revocation_tests.rs`: four failed before the fix, and the fifth guards the newcomer. `a_reload_that_lacks_a_server_ends_all_messages_to_it_and_hides_its_address` in the library's `channels.rs`.

**Cost.** A cache server outside a group cannot reach an owner that its file has dropped, and goes by way of another member until the group has moved. If its file drops all of them, it cannot serve
those keys. A recovery that an old note leads to a barred server waits for `force --gone`, even if that server is running. After a reload, a cache whose file lacks a group's servers looks them up again.

## Attempts to break it

An independent reviewer reran the review's reproduction, whose three ways all fail, and ran six cache servers with TLS under load. One edit replaced a running server and deleted it, while another member was down.
The move finished, and none of 28,982 sales was lost. The deleted server's key was turned away at every server: after the move, after the absent member had returned with a note that still named it and had caught up,
and at once after each of two restarts. A restart with an old *file* was not run. That file lists the server, so it is let in there.

A second reviewer found that the tokens on a stolen server outlived the manual's steps: a connection at the client port that was already open went on writing after both had been changed. The steps now [end with a restart](../2027-01-05-tracing-security.md).
