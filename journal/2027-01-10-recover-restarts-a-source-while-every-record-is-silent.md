# W619: `recover` restarted a source while every record was silent

Found by a model tester of moving keys, on 73ef9f96.

**How it showed.** A source's servers came back erased, with the fleet's first file, while the servers with the record stayed off. With `--absent` as printed, the source began with its old share, and 100 seats were sold twice.

**Cause.** Nothing that answers shows that the fleet is managed, and the operator cannot know that an absent server holds keys of the group.

**Fix.** If no record is found, and the file says managed or every answering disk is empty, `force` takes silent servers only as gone. `status` prints that command. No narrower rule was found: a fleet that was never managed looks just the same. [The design](2027-01-10-one-way-to-learn-the-record.md) has the options.

**Cost.** It also binds fleets that are not managed. Three tests and one script used `--absent` beside nothing but empty disks, and now have a bystander group.

**Tests.** `recover-restarts-a-source-while-every-record-is-silent`, in both cases.
