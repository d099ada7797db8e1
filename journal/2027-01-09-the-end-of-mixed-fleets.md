# The end of mixed fleets with 0.2.0

**The problem.** Seventeen known issues needed a running 0.2.0 or its files, and several lost data. Each cure for a mixed fleet was a rule of its own: hidden notes, unmarked fences, a second way to ask a router, a watch for a process that takes no lock. Four could not be cured at all, because a file of 0.2.0 has the same bytes whether it is the original, an old copy, or another cluster's (W39, W110, P220, P201).

**The rule.** Format 6 is stored and never spoken. The hello refuses it, and a server refuses a directory whose note an earlier build wrote in format 6. `migrate` takes the operator's word on what the files are.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Files that were never migrated | Start with no vote, or refuse | Refuse. A start marks the logs as outdated for good, so one forgotten step would cost a halt. Another cluster's note would also still be heard (P220). |
| What says "migrated" | A file for the directory, or a field in each note | The note. A copy that is put back over the directory leaves a marker file in place, but brings back the old note. It is also the last write, which makes the migration repeatable with no state of its own. |
| Raise the stored format to 7 | Rewrite views, read 6 as 7, let the group rise by itself, or leave it | Leave it. Views are in every log, and 0.3.0 would disagree with a reader that changed them. A group that rises by itself wants other settings than the same file at 0.3.0, which `force` reports as differing files. Both gates on format 7 only kept things from 0.2.0, so they were deleted, and a group in format 6 behaves as in 7. That also cured half of P240. |
| The operator's word | Implied by running the command, or a flag | One of `--original` and `--copy` is required. Either default is wrong for somebody: one sells seats twice, and the other halts a healthy fleet. |
| A torn log | Refuse it, or take its vote | Take its vote. A crashed directory must open, and a log of 0.2.0 has no record of a clean stop. |
| A torn log of 0.3.0 | Keep `Doubt::Torn`, which voted beside a second disk | One kind of doubt. With an end mark a real tear leaves none, so the second kind served only 0.2.0. |

## What the design said to delete, and stayed

- **`format_limit`.** It is not about 0.2.0. Without it, an `init` during the trial of 0.4.0 starts a group in format 8, and no server can go back. Three scripts now show that against 0.3.0.
- **The tripwire, `Fence::founder` and `keeps_fences`.** Release 0.3.0 reads them. Without the first it distrusts its record of orders after a rollback, and without the last its `force` records nothing. They can go when 0.3.0 is no longer a way back.
- **The lease that shows a writer**, in `migrate` only. Running it beside a live 0.2.0 is the likeliest mistake. It sees an open log, and not a server that is waiting or is not durable.
- **The clients' patience with a silent replica.** It is a few lines, and errs on the safe side.

## Checks

`tests/stored-formats.sh` has the four issues, from stored samples. With `--copy` in place of `--original`, its case for P201 needs `force`, as it should. `strace` kills the migration at each rename, and the store's test cuts the power at each step.
Unpacking a sample of 0.3.0 makes it a copy, so it cannot show that files keep their votes. `tests/upgrade/from-0.3.0` does that with the real program.

The first test of P201 failed for a wrong guess: `viewsync status` exits with 0 before every member is back, so the survivor had no state yet.

**What is left.** `--original` on a copy is a false statement, like `--gone` on a live server. A last write of 0.2.0 that has vanished without a trace from every disk that had it is not noticed, since those logs have no end mark.
