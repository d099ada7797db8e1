# Two protocols under one version number (open)

**How it shows.** A server of 20d61ca that is restarted beside members of this build stays `loading`, and so does one of this build beside those. Neither logs why. An independent reviewer found that while attacking W2's fix.

**The cause.** The fixes for W4, W10 and W11 added fields to standings, confirmations and views, and others appended kinds of message. The hello still says version 3.

**Why it is not fixed yet.** The cure is to raise the number, so that each side reports the other's version. But the review's reproductions of the security bugs speak version 3, and would then be turned away
and prove nothing. It should be raised once the protocol has stopped changing and those have been run for the last time. No build has been released.

**The test.** `known_issue_a_server_of_the_build_before_is_turned_away_for_its_version`, which is expected to fail.
