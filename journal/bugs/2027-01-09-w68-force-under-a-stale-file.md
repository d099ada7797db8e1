# W68: `force` opened a group under a stale survivor's `carry_on`

**Found by** a model tester. A server was down while `on_loss` changed to `halt`. The others were lost, and `force` with the newest file opened the group, which sold 100 of 100 seats again.

**Cause.** Doubt about settings compared the survivors' files and notes, and never the operator's file.

**Fix.** An order is refused if the operator's file has an `app` table that the plan neither follows nor doubts, or a `durable` that no answering server has. After a reload the plan follows the file, or is in doubt and halts.

**Test.** `force_does_not_carry_on_by_the_file_of_a_server_that_missed_a_change_to_halt`, with and without the survivor's disk.

**Cost.** A reload before such a `force`. `status` does not foresee this refusal, since it asks only a few servers to judge the file.

**Failed run.** `force_is_not_refused_for_files_that_its_plan_does_not_use` demanded that `force` ignore another `max_memory_mib` in the operator's file. The `app` table is opaque to the command, so the cure refuses that too. The test now demands the refusal, as `force_is_refused_for_other_settings_only_if_it_would_start_the_group`.
