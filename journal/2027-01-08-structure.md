# One harness, imports that run one way, and the field's words

**The problem.** Six places started and killed processes, each in its own way. Sixteen import circles tied 156 modules together,
79 of them in the protocol, so that no part could be read first. And the code spoke a dialect that the manual no longer does.
None of the changes here is meant to alter behaviour, and none was timed.

## The harness

`viewsync-harness` has 257 lines: a process that is reaped on drop, signals, `/proc` readings, logs, waiting, namespaces and
firewall rules. The lab, the on-sale and four fixtures lost about 160 lines, so the total grew by about 100. The gain is that each
protection exists once. The sidecar's fixture had lacked the guard against a stray SIGCHLD, which two others had each copied.

| not chosen | why |
| --- | --- |
| one `Cluster` for all fixtures | their fleet files, ports, readiness and commands differ, and it would have been three sets of options |
| the on-sale as a workload of the lab | it needs a namespace for each server, and drives Redis too. The lab tells servers apart on one loopback |
| moving `free_ports` there | `viewsync dev` needs it, and the harness is not published |
| one way to spawn | the guard parks a thread for each process, which suits tests and not a lab of thousands |

The lab now uses rustix in place of nix. That cost two `unsafe` calls, since rustix has neither `raise` nor another process's CPU clock.

**One failure while looping** was the loop's own: its shell ended while a test had a server paused, and
[the kernel woke that server](bugs/2027-01-06-o-paused-servers-woken-by-the-kernel.md). Start such loops with `setsid`.

## Circles

Counted by `.ci/circles.py`, which now runs in CI and takes about a second. It lets a submodule use its parent.

| crate | circles | modules in them | what tied them |
| --- | --- | --- | --- |
| proto | 3 | 86 | stored records lay in one folder with their loader, so streams imported recovery. `store/` now lies below both. Notes, settings and views had each other's types |
| engine | 1 | 26 | commands run scripts, and scripts call commands. **This one stays**: a function pointer would only hide it |
| library | 3 | 11 | `DiskJob`, `Store`, `AskError` and `Seen` lived above their users |
| router | 1 | 10 | parts of one `Connection`, which are now its submodules |
| simulator | 2 | 9 | likewise for `World` and `Drive` |
| five others | 6 | 14 | mostly one misplaced type or function |

Making files submodules, as in the router and the simulator, states their coupling and does not remove it.

`node.rs` went from 777 lines to 548, `membership.rs` from 861 to 734, `wire/recovery.rs` from 596 to 96 and `roll_call.rs` from 578 to 290.
`group/mod.rs` (690) and `timing.rs` each do one job, and were left. Moving code broke rustdoc's links, which clippy does not check.

Little else was duplicated. Runs of six like lines were nearly all derive lists, signatures, table rows and the scenes of tests.
Two were real: the SIGCHLD guard, and the simulator's defaults. The only dead thing was a dependency.

## Words

One script renamed private names and mended comments. "Beat" turned out to mean two things, and became `batch_interval` and `tick`.
The owners' "note" became a notice, since a note is a file. Serialized names and log messages kept their words.

Two risks needed more than the compiler. A new name can silently shadow a variable, so the script compared the names in each function,
and the simulator's traces of 48 runs, of four kinds, were compared before and after. They were identical. And a planted bug's patch cannot be
renamed as text, since lines wrap differently. Each was applied, renamed with the code and formatted, and its difference taken again.

## Proposed, and not done

- **Deleting `far_end.rs`.** A dead local client behind a full socket would be noticed much later, and a live one would be closed.
- **`rcgen` behind a feature.** Both programs' workflows and the documents use it, so it would be on by default and off only in a build that nobody tests.
- **`event-listener` for `answer.rs`.** That is on the hot path, and was not measured.
