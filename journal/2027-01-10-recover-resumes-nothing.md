# `recover` resumes nothing

## The problem

As [first built](2027-01-10-placement.md), `recover` sent `RESUME` itself if only an old disk or an unseen order could have lost anything. 0.3.0's manual had allowed that to an operator who *knew* that there was neither, and the command took a typed word, or `--yes`, for that knowledge. It was never released. Two runs with real processes each sold 100 of 100 seats twice, and `recover` opened the group both times.

| Script, in `tests/bugs/managed` | What happens | Why no server could tell |
| --- | --- | --- |
| `recover-opens-a-group-that-a-restore-halted` (a tester's) | The power fails while a restore has an empty group halted, and one server of three is gone. | A restarted server applies only the released part of its log. The `HALT` was the last message, so the applications said that they were open. |
| `recover-opens-a-group-beside-an-old-disk` | a dies, and b and c sell. The power fails, c is gone, and b's volume is rolled back. | Both disks end in the view of three, as after a plain power cut. |

The second is within the promises, which allow one old disk. It is also the very reason that two disks of three report a possible loss, so the command undid the protocol's own rule.

## Options

| Option | Verdict |
| --- | --- |
| Ask the replica, after its replay, whether it was open before this loss | Cures only the first. |
| Resume only when the servers can prove that nothing was lost | Then the group does not halt, and there is nothing to resume. |
| Make it a switch, `--resume` | It would still need the first cure, and saves only a command that `recover` already prints. |
| **Never resume** | Chosen. A possible loss always ends in a halt that an operator ends. |

`--no-resume` went with it, and so did the matching of an epoch to the order's mark, and the tool's use of the client port.

The plan of a `force` has the same blind spot: it tells of an earlier halt only if an application reports one. Where it says that the disks have every stable message, it now also says that it cannot see a halt at the end of their logs. The manual no longer offers `RESUME` without a refill.

## What it costs

A group of three that loses power and one server for good now stays halted until it is refilled, although it has usually lost nothing. A group of five resumes by itself with four.
