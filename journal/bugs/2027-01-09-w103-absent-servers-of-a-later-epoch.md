# W103. `force --absent` says that nothing is lost, beside the stopped servers of a later epoch

**Found by** durable seed 95302032, which failed `origin`.

**First verdict, which was wrong.** The operator's word was called false, and the simulator's operator was changed to say `--gone` there. A model reviewer objected: the promises accept `--absent` for any server that is stopped, and the new rule could hide other losses. That change is undone.

**How it shows.** `tests/bugs/operator/force-absent-passes-over-the-servers-of-a-later-epoch` sells 100 of 100 seats again with real processes. Its control halts.

**Cause.** `--absent` stands in for those servers' consent, however few others answer.

**Open.**
