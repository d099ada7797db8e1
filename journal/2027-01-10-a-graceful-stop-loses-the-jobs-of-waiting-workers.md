# A graceful stop lost the jobs of waiting workers

**Found by** a model tester of hang-ups. 0.4.0 has it too.

**How it showed.** Twenty workers took jobs with `BLPOP` at a server that was sent SIGTERM five times. 0.4.0 lost 31 jobs, with no error.

**Cause.** The server started pops until it exited, and did not wait for their replies, or for what it was putting back.

**Fix.** Before it leaves its groups, it starts no more blocking pops, and waits until what the others took is written or put back.
Later pops wait until the exit closes their connections. An error instead would have failed requests in every rollout.

**Cost.** A stop takes one round to the owner longer if a pop is under way, and at most 3 s. Workers get no job at a stopping server.

**What is left.** A job is still lost if its owner is silent for those 3 s, which is logged. A plain `LPOP` or `XREADGROUP NOACK`
that is under way at the exit is in doubt, like any write. To finish every request before the exit would cover those too.

**Tests.** The script of this name, `a-stop-does-not-put-back-a-pop`, and the router's `a_stop_waits_for_the_reply_to_a_pop_and_starts_no_other`.
