# W15: off a channel's roster, `NEXT` gave the same messages for ever

**How it showed.** After its server was taken off the roster, a connection read one message 101 times in 101 `NEXT`s.

**Cause.** A connection dropped its cursor once the channel had closed, and was given a new one at the start of that same closed channel.

**Fix.** A closed channel gives out no cursor. A connection keeps its old cursor until it has read it to the end, and then gets `NOGROUP`, or a cursor in the channel's next stay.

**Test.** `off_the_roster_a_channel_is_read_to_its_end_and_no_further`, in `crates/viewsync-server/tests/sidecar/channels.rs`. It fails without the fix.

**Cost.** None.

## Attempts to break it

An independent reviewer took a server off a channel's roster and put it back 20 times under a stream of numbered sends. One connection read a `NEXT` at a time, and another five in a pipeline. Both read the same number of
messages, 1,400, in order and none twice. The review's reproduction passes, and the test fails when a closed channel gives out cursors again.
