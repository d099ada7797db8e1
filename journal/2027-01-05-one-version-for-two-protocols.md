# Two protocols under one version number

**How it showed.** A server of 20d61ca that was restarted beside members of this build stayed `loading`, and so did one of this build beside those. Neither logged why. An independent reviewer found that while attacking W2's fix.

**The cause.** The fixes for W4, W10 and W11 added fields to standings, confirmations and views, and others appended kinds of message. The hello still said version 3.

**Fix.** The hello says version 4. That waited until the protocol had stopped changing, since the review's reproductions of the security bugs speak version 3, and prove nothing once they are turned away.
They are now in [`tests/security`](../tests/security/README.md), take the version from the source, and refuse to pass unless their connections were accepted.
The fuzzer's one input with a hello still said version 1, and so never got past it. It is now a hello of version 4.

**Test.** `a_server_of_the_build_before_is_turned_away_for_its_version` is the old expected failure, with the same steps.
With real cache servers of 273bfce beside this build, each side logged both versions, and `status` of either build showed them at every server. The old majority went on serving. Once it was lost, `force` exited with 1, and showed the same notes.
All of `tests/security` was played at version 4. Against servers of version 3, each script that speaks the wire format exited with 2.

**Cost.** This build shares no connection with an earlier one, so a fleet of those must be stopped as a whole to be upgraded. No build has been released.

## Version 5

[`REFILL`](bugs/2027-01-06-o-refill-names-its-halt.md) then changed the cache's messages within version 4. An independent tester upgraded a cache one server at a time across that change, and got `CLUSTERDOWN` while `status` said `ok`.
The hello now says 5, so such builds turn each other away with a clear reason, and the upgrade needs a full stop.
