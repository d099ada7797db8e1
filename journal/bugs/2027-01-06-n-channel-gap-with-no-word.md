# A channel's reader skipped messages with no `missed`

**How it showed.** An independent tester of the clients took a server off a channel's roster, put it back, and sent 1,501 messages before a reader there read on. It got the last 1,024, and no word of the rest.

**Cause.** [W15's fix](2027-01-05-w15-channel-repeats-itself.md) gives such a connection a new cursor, and a new cursor begins at the oldest event that is kept.

**Fix.** One that replaces an earlier cursor begins at the first event, so that it counts those which are gone.

**Test.** `a_reader_is_told_what_it_missed_after_its_server_was_put_back_on_the_roster` fails without the fix.

**Cost.** None.

**Attempts to break it.** A second independent tester put the server back twice, and the stay in between was skipped with no word. A channel's events are now counted across a server's stays, at the cost of one number for each channel that it has left.
`a_reader_is_told_what_it_missed_of_a_whole_stay_between_two_others` is the test.

**Without the second fix.** With each stay counted from nothing again, that test was seen to fail.
