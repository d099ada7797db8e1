# A new epoch stopped a survivor halfway through loading its snapshot

**How it showed.** In a random run of three real servers, b was evicted, fetched a whole snapshot, and was reset. Its application was slow to load it. Meanwhile c crashed, and a formed the group anew.
b threw the rest of the snapshot away, and began to learn again as a server with no state. Then a and c crashed. The group began with nothing, and said that data may have been lost. 1,883 stable sends were gone that b, which never crashed, had held.

**Cause.** [W3's fix](2027-01-05-w3-survivor-wipes-its-state.md) has a learner finish loading when its donor is lost. But a server that confirms a new epoch, or finds one running, gives up whatever it is doing in the old one, and that emptied the stash.

**Fix.** A learner that is loading has never been ready, so no view of the old epoch can admit it, and it has no place to give up. It now stops following its donor, loads the rest, and only then ends its attempt (`Learner::stop_after_loading`).
It learns from the new epoch as any holder of a state does.

Such a learner must not be in a first view. It answers as not joined, so that could only be if it began to load between a founder's two rounds. A server already refused to confirm if its state had moved, but a new snapshot can be of the same view as the old state.
It now refuses too if it was joined in the first round and is no longer. That case was found by reading. A founder in it would have started its epoch with no state.

**Tests.** `a_snapshot_is_loaded_to_its_end_although_the_group_forms_anew_meanwhile` fails without the fix. `a_learner_has_moved_if_it_has_begun_to_load_another_snapshot_of_the_same_view` holds the second rule.
The Spin models do not describe loading, and were not changed.

**Cost.** Such a server rejoins later, by the time that it takes to load the rest. No format changes.
