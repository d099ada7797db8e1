# W34. `force` said that nothing was lost beside one old disk

**Found by** a model tester, on 0.2.0.

**How it showed.** One log was an old copy, one was good but stale, and the third server was gone. `force` said "Nothing is lost", and 100 of 100 seats were sold again.

**Cause.** `force` counted a file as if it were memory, and a bare majority of logs as proof.

**Fix.** `force` excuses the silent, and proves nothing. A member that is still asking the fleet counts as a file only if the order calls nobody gone, and no server has a record of an order that passed it over. If anybody is gone, logs must meet every majority in two. The plan says when only an old disk or an earlier `force` could have lost anything.

A narrower rule that spared graceful stops was considered and rejected. One saved file of a view of one or two looks just like an old copy of it. Two files of three cannot show that the group was not forced onto the third meanwhile, which the model finds as a silent loss.

**Tests.** `force-says-nothing-is-lost-beside-one-old-disk`, `force_reports_a_possible_loss_beside_one_old_log`, and planted mistakes 148, 274 and 275. Two of the model's counterexamples now hold. The simulator's operator no longer erases an old disk before it forces.
Nine stories, one operator test and three bouts of the outside check demanded "nothing lost" where it cannot be known. They still demand every sale, with nothing put back.

**Cost.** Those cases now halt a cache until `RESUME`: two disks of three, a stop and a crash in a view of two, and the stop of a lone founder.
