# A group that the record never saw cannot be forced

**Found by** a model tester. 0.4.0 rebuilds no record, and its `recover` does not end in this script either.

**How it showed.** A group's table was added to the saved file, for `create gala --from fleet.toml`. Every disk was lost. `recover` rebuilt the record, and then failed every time: "the group would not wait to be told its keys: run the command again, with this release's program". The roll call waited for that group, so no other cache could be resumed. `apply` refused to make it movable, and said that its prefix was empty. Only `remove` ended the wait, and a group that is created again opens empty, before `restore` can halt it.

**Cause.** With no `# for recover` line, the group has an entry and no life. `enrolment_to_force` knows a cache only by the share in its life, and so passes over it. `check_loss` refuses any group that would not wait.

**What to try.** Give such a group a life from the file as the record is rebuilt, or enrol every group of a cache's fleet.

**Test.** `tests/bugs/managed/a-group-that-the-record-never-saw-cannot-be-forced`.
