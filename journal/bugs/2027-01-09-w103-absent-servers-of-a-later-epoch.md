# W103. `force --absent` says that nothing is lost, beside the stopped servers of a later epoch

**Found by** durable seed 95302032, which failed `origin`.

**First verdict, which was wrong.** The operator's word was called false, and the simulator's operator was changed to say `--gone` there. A model reviewer objected: the promises accept `--absent` for any server that is stopped, and the new rule could hide other losses. That change is undone.

**How it shows.** `tests/bugs/operator/force-absent-passes-over-the-servers-of-a-later-epoch` sells 100 of 100 seats again with real processes. Its control halts.

**Cause.** `--absent` stands in for those servers' consent, however few others answer.

**Fix.** An operator's word is no consent. A plan that rests on files reports a possible loss unless a quorum of the fleet answered, since only then must one of them have the record of any earlier order. The script now halts, and sells nothing again.

**Tests that changed.** A story and an operator's test demanded "nothing lost" with three answers of four, which is this bug. They demand the same with four of five, and `a_force_from_files_keeps_them_but_proves_nothing_unless_four_fifths_answer` keeps the old case and its sale. `an-absent-server-that-reaches-nobody-omits-a-group` now resumes its group.

**Cost.** In a fleet of four or fewer, one silent server makes such a `force` halt a cache, although it keeps the data. A founder that runs 0.2.0 refuses that plan, as in P103.

## Servers that the members never ask

**Found by** a model tester, who found those changed tests justified. In a group that is not durable, `tests/bugs/operator/force-counts-servers-that-the-members-never-ask` still sold every seat again.

**Cause.** The command counted servers that the members' old file lacks. Only the members ask for the records of orders, so those servers' records were never read.

**Fix.** Every server that answers the command must have answered the holders of the files too. That was already demanded of one that is silent to them, and now is of one that their file lacks. It implies a quorum of each holder's own file, and also covers a record that lies wholly outside that file. The rule is in `recovery/attendance.rs`. The simulator had a copy of half of it, and now calls the same code.

**Test.** `a_force_from_files_proves_nothing_if_their_holders_never_ask_a_server_that_answers`.

**Cost.** After the fleet has grown, such a `force` halts a cache unless the members have the new file. It keeps the data.
