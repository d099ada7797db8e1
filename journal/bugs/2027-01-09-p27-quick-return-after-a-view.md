# P27: a quick return failed after any other view change

A model tester found it. An application stalled in view N, its server installed N+1, and was evicted from that.

**Cause.** The server forgot view N as it closed N+1, and with it the application's position. Its donors had retained both views.

**Fix.** An evicted server keeps the view before, if its application is still there. One that gives up its place has always kept both.

**Tests.** `an_application_that_stalls_through_another_view_change_returns_without_a_snapshot` fails without it, and the script passes.

**Left.** A member holds two views, by promise 6. So an application that is two views behind at its eviction still needs a snapshot, and the manual now says so.

`known_issue_an_application_that_stalls_through_two_view_changes_returns_without_a_snapshot` shows it.
