# A founder was ready just before it reported a halt

**Found by** reading. `/readyz` could answer 200 between the moment at which the cache took its first view and its report, which follows on the same thread.

**Fix.** `Group::promise_reports` keeps a member out of service from that view until the application's next report. The cache now reports after every view.

**Test.** `a_founder_is_not_ready_until_it_has_reported_on_its_first_view`. It replaces an expected failure in the replica, which demanded a report of the halt before the view that causes it. The window is microseconds, and was never seen in real processes.
