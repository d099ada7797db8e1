# A run of the lab that does not drain

**Found by** a model tester. On a starved host `deployed-churn` fell 30 s behind, and the lab reported `same-deliveries` and `no-lost-sends` for one sender's backlog.

**Cause.** The lab waits 10 s after the traffic, and then judged the last view as if a flush had ended it.

**Fix.** A sender's sends become stable in order. So if one is lost, a later one overtakes it, or none becomes stable. If neither has happened for the last 5 s, the sender is behind. Its backlog is then listed in `unjudged`, and the lab exits with 2.
Members may differ only in how far they have got into that backlog. A gap, a stable send that one lacks, another sender's sends and earlier views are judged as before.

| Option | Verdict |
| --- | --- |
| Wait for as long as sends become stable | Machines of one run must agree on its end beforehand, and a run could last for minutes |
| Judge nothing in any run that does not drain | A lost send is just what keeps a run from draining |

**A hole beside it.** A send was on record only once it had been committed or had an outcome. So a last send that the library dropped altogether broke no promise, and showed only in the count of the unanswered. Each member now notes how many it has made.

**Tests.** `a_backlog_that_is_still_shrinking_is_not_judged`, `a_backlog_excuses_no_send_that_is_lost`, `a_last_send_that_the_library_never_answered_is_open`, and with real servers `a_run_that_ends_with_a_backlog_is_not_judged`.
A cut-down `deployed-churn` on three starved cores now cannot be judged. All five planted mistakes are still caught, in all nine of their runs.

**Cost.** A run that is too slow still fails, with 2 in place of 1.
