# A `NEXT` after `left` read a channel

**How it showed.** An independent tester of the real programs suspected it. A member read `left` in a group that had become a channel, and its next `NEXT` gave the channel's events, with no `reset` before them.
The sidecar promises that `left` is the last event, and that such a `NEXT` gets `NOTJOINED`. A client that went on reading would have applied the channel's messages to its old state.

**Cause.** A connection forgot that it had been a member as soon as it had read `left`, and any connection that is no member may read a channel.

**Fix.** It remembers those groups (`sidecar/client.rs`). `NEXT` is refused in them until a `JOIN` has answered that the group is a channel.

**Test.** `a_member_that_has_read_left_reads_no_channel_until_it_has_been_told_of_it` fails without the fix.

**Cost.** A former member that means to read the channel sends one `JOIN` first, or connects again.

**Who tried to break it.** An independent tester tried five ways to leave, and found nothing.
