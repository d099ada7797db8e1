# `Close` saved nothing after a change of token

**How it showed.** A model tester found it. Every replica closed with nil, and all sales were gone.

**Cause.** Snapshots went over a new connection, and their errors were only logged.

**Fix.** A member opens its connections before it joins, and keeps them. `close` gives `NotSaved` if the last snapshot failed, or the sidecar went without one. Two new tests failed at first, because the end of a `with` block raised it a second time. Python now says it once.

**Test.** `TestAStateIsSavedAfterAChangeOfToken`, its Python twin, and `test_close_says_whether_a_sidecar_that_has_gone_was_given_the_state` failed with the old clients.

**Cost.** Two more connections for each replica. `close` still cannot see a disk that fails after the sidecar has taken the last part.
