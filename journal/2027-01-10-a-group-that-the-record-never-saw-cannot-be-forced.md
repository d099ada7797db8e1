# A group that the record never saw cannot be forced

**Found by** a model tester. 0.4.0 rebuilds no record, and its `recover` does not end in this script either.

**How it showed.** A group's table was added to the saved file, for `create gala --from fleet.toml`. Every disk was lost. `recover` rebuilt the record, and then failed every time: "the group would not wait to be told its keys: run the command again, with this release's program". The roll call waited for that group, so no other cache could be resumed. `apply` refused to make it movable, and said that its prefix was empty. Only `remove` ended the wait, and a group that is created again opens empty, before `restore` can halt it.

**Cause.** With no `# for recover` line, the group has an entry and no life. `enrolment_to_force` knows a cache only by the share in its life, and so passes over it. `check_loss` refuses any group that would not wait.

**Fix.** As the record is rebuilt, such a cache group gets a life, with the share that a creation beside the saved groups would have given it. Merely to enrol it would not do, since a movable group with no life begins with no keys. To let it start unenrolled would open it before the roll call has ended.

A model tester then found that a group which had been given a tag of a saved one got a share that overlapped it, so neither could be forced. Such a group is now left out, and the saved one halts with those keys, as with any stale file. That is `CASE=tag`.

**Test.** `tests/bugs/managed/a-group-that-the-record-never-saw-cannot-be-forced`.
