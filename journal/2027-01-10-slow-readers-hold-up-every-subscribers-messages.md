# Slow readers hold up every subscriber's messages

Found by a model tester of 03ef348a. 0.4.0 passes.

**How it shows.** 148 clients each read a reply of 2 MB at 16 KB/s. A subscriber that has read everything waits 12 s for one short message, although `PUBLISH` is answered at once. Readers that go in step leave gaps, and hold it up for only a second.

**Cause.** `Clients::are_catching_up` stopped all messages while 256 MiB is unread and any of it was read in the last 0.2 s, whoever left it. Only 16 MiB of waiting messages ended that.

**Fix.** Messages wait for half a second at most, counted from when the limit was passed. Prompt subscribers read the excess in that time, and slow ones are not worth waiting for. To wait only for unread messages would still let slow subscribers hold up prompt ones.

**Test.** `slow-readers-hold-up-every-subscribers-messages`.
