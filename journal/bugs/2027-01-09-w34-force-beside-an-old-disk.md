# W34. `force` says that nothing is lost beside one old disk

**Open.** A model tester found it, and `force-says-nothing-is-lost-beside-one-old-disk` shows it.

**Cause.** `force` counts a file as if it were memory, and a bare majority of logs as proof.

**An unfinished attempt,** made with that for W19. A member that is still asking the fleet counted as a file only if the order called nobody gone, and logs needed the larger quorum otherwise. That also made a graceful stop report a possible loss in a view of one or two, and with two saved files of three. Existing stories demand no loss there. Whether to change those or narrow the rule was not settled.
