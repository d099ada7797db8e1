# One group that was not running locked ioredis out of a whole server

**How it showed.** An independent tester of the clients added a group to the file, and did not yet `init` it. A new ioredis client then got no answer for any key of the other group, and no error, for as long as it waited.

**Cause.** `INFO` said `loading:1` if any group was loading, and that client sends nothing until it says 0.

**Fix.** It says 1 only if every group of the fleet is loading at that server, so that no key can be served.

**Test.** `a_group_that_waits_for_init_does_not_have_the_whole_server_say_that_it_is_loading`. Without the fix that fails, and with it the tester's script no longer shows the bug.

**Cost.** A script that waited for `loading:0` must use `/readyz`, or the lines for each group.
