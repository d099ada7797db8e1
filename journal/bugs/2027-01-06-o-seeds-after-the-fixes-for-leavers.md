# Five seeds that failed after the fixes for leavers

**How it showed.** The maintainer's run of fresh seeds found 5 failures in 100,000 after the fixes for [leavers that go too soon](2027-01-06-o-leavers-go-too-soon.md) and for [a leaver in a minority](2027-01-06-o-leaver-in-a-minority.md). None of them failed before. The oracle is unchanged.

| seeds | cause | fix | story in `retiring.rs` |
| --- | --- | --- | --- |
| 10200063795 (`epoch-keeps-applied`) | A leaver and the founder had states of the same view. The leaver had all of that view, and had let go of its chunks. Such a server is normally the founder, but one that is going is not, and since leavers confirm it no longer held the epoch up. | A server of the roster that has the whole of the founder's view, when the founder has not, counts as holding a better state. | `no_epoch_begins_beside_a_leaver_that_has_more_of_the_view_than_the_founder_can_fetch` |
| 10200022293 (`wait-has-a-reason`) | A leaver that was alone in its view waited for its slow application to take that view, and turned learners away meanwhile. | That wait is for the sake of the other member, so one that is alone resigns at once, as it used to. | `a_leaver_that_is_alone_in_its_view_does_not_wait_for_its_application_to_take_it` |
| 10200003868, 10200020494 and 10200093700 (`recovery`) | A leaver founded an epoch, and then waited for a server that had been evicted for lagging, which may be kept out for 15 s. | It waits for such a server only until it is in a primary with another member (`Departure::pass_over_laggards`). | `a_leaver_that_has_handed_its_state_on_does_not_wait_for_a_laggard` |

Each story fails without the fixes. No model has a leaver in a recovery, so none was changed.

**Cost.** In the first case `force` is refused until the leaver has gone, which took 3 s, and the status names it with `holds_state`. The fix does not save that leaver's extra messages: they go with it, and the new epoch says that data may have been lost.
In the third, the leaver resigns from a view of two, so the group stops until that server is back. No format changes.

**What was not covered.** Two leavers in a view of two, with slow applications, can still turn a learner away for up to 3 s while its status names nobody. No seed has shown that.

**Who tried to break it.** It passed the five seeds, and 50,000 from 10200000000. A later seed showed that the second fix [kept a leaver from going](2027-01-06-o-two-faults-in-a-leavers-wait.md).
