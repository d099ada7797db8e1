# W605: `merge` removed a group that had just got keys

Found by a model tester of moving keys, on 73ef9f96.

**How it showed.** A paused member made the command's last look take 2 s. Another operator moved keys into the emptied group meanwhile, both commands exited with 0, and 100 sales were deleted.

**Cause.** The removal was not tied to the look. `remove` had the same hole for as long as it waited for its answer.

**Fix.** A removal names what the record had for the group, and the controller refuses it if that has changed. The command then looks again, and goes on only if the pieces are still what it had shown. [The design](2027-01-10-one-way-to-learn-the-record.md) has the options.

**Cost.** None. A controller of 0.4.0 ignores the new field, so the hole closes once the directory is upgraded.

**Tests.** `a-merge-removes-a-group-that-has-just-got-keys`, `a-removal-destroys-keys-that-came-while-it-asked`, and the story `a_removal_is_refused_once_its_group_has_been_given_something`.
