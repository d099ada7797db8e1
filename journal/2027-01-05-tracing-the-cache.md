# Tracing the review's suspicions about the cache and `owners`

| suspicion | outcome | evidence |
| --- | --- | --- |
| A write that was given up on lands after the next write of its key | A bug, fixed as [W16](bugs/2027-01-05-w16-doubtful-write-overtakes.md) | |
| `RESUME ... EPOCH` at an idle outsider goes by a stale route | **A bug, fixed** | below |
| `Ledger::enter` forgets everything when it is full | A bug, fixed as [P4](bugs/2027-01-05-p4-ledger-forgets.md) | |
| `Log::insert` searches a long backlog for each entry | A bug, [fixed](bugs/2027-01-05-n-early-terms-freeze-a-member.md) | |
| An owner whose application is only behind keeps its keys | **A bug, fixed** | below |
| Large values in 150 groups close the members' connections | Gone since [P9](bugs/2027-01-05-p9-large-messages-close-a-connection.md) | Three servers, 18 pipelines of 120 KB values, twice for 17 s: 334,000 answers, no error, no view change, and no connection closed for its queue |
| An installer that loses hope causes a loss with no crash | Not reproduced, and only read | A member accepts only once it holds the cut, so with no crash every majority has a holder to fetch from. A holder that passes no large packets was not tried |
| Seed 306 of the random driver | The driver's own race, as the review found | Not run again |
| `keys-move` broke once, with seed 66194059 | Not reproduced | below |

## `RESUME` refused the right epoch

A server outside the group, idle since before a loss, compared the operator's epoch with its old route. It answered that the group may have lost data again, and told the operator to start over. That was false, and only a second try worked.
It now asks a member for the route first, which costs a round trip. `an_outsider_that_was_idle_through_the_loss_resumes_the_group_at_the_first_try` fails without that.

## A slow owner keeps its keys

`Stage::Committed` says that a slow owner loses its keys. One whose application has a long backlog answers pings between its updates, so it keeps them, while its own decisions wait behind that backlog. That lasts until it catches up or is evicted for lagging.

An owner that has not come to the end of its events for 100 ms now answers a ping with `Behind`. Its successor takes that for silence, unless it is behind itself. A member that is behind does not take its keys back.
One that is merely busy keeps them, since each of its decisions clears it of suspicion. Only the moment of a takeover changes, which is safe at any moment. It costs one more kind of note.
`an_owner_whose_application_is_far_behind_loses_its_keys` was the expected failure, and has the same steps. It passed 48 of 48 runs, eight at a time on two busy cores.

## `keys-move`

With that seed and its budget of 1 MiB, 90 s of stragglers and brief pauses at `"committed"` held in all 26 cases. A seed does not fix the timing, and the failing run's logs were not at hand.
Its report, one member stalled and requests at every other server held up, is what [a stall inside a takeover](bugs/2027-01-05-p8-one-slow-member-delays-others.md) gives. So is a full share of so small a budget, which the manual excepts. Which it was is not known.
